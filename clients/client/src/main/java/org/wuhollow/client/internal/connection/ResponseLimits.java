package org.wuhollow.client.internal.connection;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SessionResponse;

/** Bounds the parts of a node's response that the client copies for each operation, or keeps. */
public final class ResponseLimits {
  private static final int MAX_MESSAGE_LENGTH = 2_500;
  // An endorser queues at most 2,048 operations of one organization.
  private static final int MAX_KEY_TURN_COUNT = 2_048;

  private ResponseLimits() {}

  public static String truncateMessage(String message) {
    return message.length() <= MAX_MESSAGE_LENGTH
        ? message
        : message.substring(0, MAX_MESSAGE_LENGTH) + "...";
  }

  static SessionResponse truncateResponse(SessionResponse response) {
    boolean isWithinLimits =
        response.getKeyTurnsCount() <= MAX_KEY_TURN_COUNT && !isTooLong(response.getFailure());
    for (ProposalOutcome outcome : response.getEndorse().getOutcomesList()) {
      isWithinLimits &= !needsTruncation(outcome.getFailure());
    }
    if (isWithinLimits) {
      return response;
    }
    List<ByteString> turns = response.getKeyTurnsList();
    SessionResponse.Builder builder =
        response.toBuilder()
            .clearKeyTurns()
            .addAllKeyTurns(turns.subList(0, Math.min(turns.size(), MAX_KEY_TURN_COUNT)));
    if (response.hasFailure()) {
      truncateFailure(builder.getFailureBuilder());
    } else if (response.hasEndorse()) {
      builder.getEndorseBuilder().getOutcomesBuilderList().stream()
          .filter(outcome -> needsTruncation(outcome.getFailure()))
          .forEach(outcome -> truncateFailure(outcome.getFailureBuilder()));
    }
    return builder.build();
  }

  /** The message of {@code APPROVAL_REQUIRED} holds the request, which a cut would destroy. */
  private static boolean needsTruncation(Failure proposalFailure) {
    return isTooLong(proposalFailure)
        && proposalFailure.getCode() != Failure.Code.APPROVAL_REQUIRED;
  }

  private static boolean isTooLong(Failure failure) {
    return failure.getMessage().length() > MAX_MESSAGE_LENGTH;
  }

  private static void truncateFailure(Failure.Builder failure) {
    failure.setMessage(truncateMessage(failure.getMessage()));
  }
}
