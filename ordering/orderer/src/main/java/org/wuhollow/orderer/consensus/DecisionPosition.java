package org.wuhollow.orderer.consensus;

import com.google.protobuf.ByteString;
import java.util.Locale;

/**
 * Identifies a decision within its epoch. Block headers carry it, so it must be identical on all
 * correct orderers.
 *
 * @param sequence at least 1 and strictly increasing; gaps are allowed, as in a Raft log index
 * @param resumeToken what else the plugin needs to continue after this decision without its log,
 *     such as a Raft term or the hash of a chained proposal; may be empty
 */
public record DecisionPosition(long sequence, ByteString resumeToken) {
  public static final int MAX_TOKEN_BYTES = 64;

  /** The position before an epoch's first decision. */
  public static final DecisionPosition START = new DecisionPosition(0, ByteString.EMPTY);

  public DecisionPosition {
    if (sequence < 0 || resumeToken.size() > MAX_TOKEN_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "sequence %d is negative, or resumeToken of %d bytes exceeds %d",
              sequence,
              resumeToken.size(),
              MAX_TOKEN_BYTES));
    }
  }
}
