package org.wuhollow.core.transaction;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The message of the failure {@code APPROVAL_REQUIRED}.
 *
 * @param encryptedRequest the argument of {@code identity.request_approval}, or empty if the ledger
 *     holds the request already
 */
public record ApprovalNotice(String approvalId, String reason, String encryptedRequest) {
  private static final Pattern MESSAGE =
      Pattern.compile("waits for approval ([0-9a-f]{32}): ([^\\n]*)\\n?(.*)");

  public static Optional<ApprovalNotice> parseMessage(String message) {
    Matcher matcher = MESSAGE.matcher(message);
    return matcher.matches()
        ? Optional.of(new ApprovalNotice(matcher.group(1), matcher.group(2), matcher.group(3)))
        : Optional.empty();
  }

  public ApprovalNotice withoutRequest() {
    return new ApprovalNotice(approvalId, reason, "");
  }

  public String formatMessage() {
    return "waits for approval %s: %s%s"
        .formatted(approvalId, reason, encryptedRequest.isEmpty() ? "" : "\n" + encryptedRequest);
  }
}
