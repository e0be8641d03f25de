package org.wuhollow.client.internal.submission;

import java.util.BitSet;
import java.util.List;
import org.wuhollow.core.transaction.Authorization;

/**
 * Receives what a round learns. Each operation leaves a round once, through {@code submitBundle},
 * {@code regroup}, {@code retry} or {@code refuseForFunds}. Only {@code submitBundle} requires that
 * its operations are not done.
 */
interface RoundListener {
  /** The client's own organization has endorsed a result. */
  void onExecuted(Attempt attempt);

  /** Returns how many bytes further results may retain, or 0. */
  long getFreeResultBytes();

  /** Another organization could not verify {@code authorization}. A retry follows. */
  void onDelegationRefused(RoundOperation operation, Authorization authorization);

  /** The operation stays in the round. {@code cause} is what a timeout would report. */
  void onDelay(RoundOperation operation, RetryCause cause);

  /** Discloses the salts of {@code attempts}. */
  void submitBundle(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber);

  /** Runs {@code operations} again at once, in a round whose route starts at {@code peerIndex}. */
  void regroup(List<? extends RoundOperation> operations, int peerIndex);

  void retry(RoundOperation operation, RetryCause cause);

  /** A required organization has answered {@code FUNDS_UNAVAILABLE}. */
  void refuseForFunds(RoundOperation operation, String message);
}
