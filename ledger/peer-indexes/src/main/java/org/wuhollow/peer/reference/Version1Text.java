package org.wuhollow.peer.reference;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import org.wuhollow.core.transaction.Proposal;

/**
 * The text that a command of release 0.1.0 stored in an ASCII locale, as under cron: each byte
 * outside ASCII became U+FFFD. The same command line must still find its reference.
 */
final class Version1Text {
  private Version1Text() {}

  static ByteString convertText(ByteString utf8) {
    return ByteString.copyFromUtf8(utf8.toString(US_ASCII));
  }

  static Proposal convertArguments(Proposal proposal) {
    return new Proposal(
        proposal.organizationId(),
        proposal.identity(),
        proposal.contractId(),
        proposal.functionId(),
        proposal.arguments().stream()
            .map(argument -> argument.map(Version1Text::convertText))
            .toList(),
        proposal.reference(),
        proposal.timestampMs(),
        proposal.expiryHeight(),
        proposal.checkedHeight());
  }
}
