package org.wuhollow.client.internal.submission;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.wuhollow.client.Outcome;

/**
 * Receives what a round learns. Each operation leaves a round once, through {@code submitBundle},
 * {@code regroup}, {@code retry} or {@code finish}. Only {@code submitBundle} requires that its
 * operations are not done.
 */
interface RoundListener {
  /** The client's own organization has endorsed a result. */
  void onExecuted(OpenOperation operation);

  /** The operation stays in the round. {@code cause} is what a timeout would report. */
  void onDelay(OpenOperation operation, RetryCause cause);

  /** Discloses the salts of {@code attempts}. */
  void submitBundle(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber);

  /** Runs {@code operations} again at once, in a round whose route starts at {@code peerIndex}. */
  void regroup(List<OpenOperation> operations, int peerIndex);

  void retry(OpenOperation operation, RetryCause cause);

  void finish(OpenOperation operation, IntFunction<Outcome> outcomeForAttemptCount);

  /**
   * Asks the peer at {@code peerIndex} for the holder's block, unless all peers have been asked.
   * Returns whether it does.
   */
  boolean tryFindHolderBlock(OpenOperation operation, int peerIndex);
}
