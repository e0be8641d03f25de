package org.wuhollow.orderer.consensus;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a plugin calls: the source, validator and consumer of values. */
public interface ConsensusApplication {
  int MAX_VALUE_BYTES = 1 << 20;

  /**
   * Returns the leader's next value, never empty, or null if there is nothing to propose now. After
   * null, {@link Consensus#onWorkPending} announces the next opportunity. A value that is lost or
   * decided twice does no harm.
   *
   * @param undecidedValues the values that precede the new one and have not been passed to {@link
   *     #onDecided}, oldest first; empty values are ignored
   */
  @Nullable ByteString createValue(List<ByteString> undecidedValues);

  /**
   * Checks a proposal at the time of the vote. A plugin that tolerates lying leaders must decide
   * only values that a quorum has accepted.
   *
   * @param undecidedValues as for {@link #createValue}
   */
  ProposalVerdict checkProposal(ByteString value, List<ByteString> undecidedValues);

  /**
   * Runs {@code action} on the event loop, never inside this call, once the batches of {@code
   * value} and of the values of all earlier calls are durable. A plugin that tolerates lying
   * leaders sends its proposal or vote for a created or accepted value only then, and meanwhile
   * syncs its own log.
   */
  void runWhenBatchesDurable(ByteString value, Runnable action);

  /**
   * Applies a decision, which must be durable on a quorum: the application signs headers at once.
   * Decisions come in order and without omission, except that no-ops may be omitted. A position
   * that the application has already passed is ignored.
   */
  void onDecided(DecisionPosition position, ByteString value);

  /** Returns whether a certified batch or a configuration update waits for a decision. */
  boolean hasPendingWork();

  /**
   * Returns for how long the oldest pending item has been overdue, or 0 if none is. The time counts
   * from when this orderer forwarded the item to the leader in {@link Consensus#getStatus},
   * restarts when that leader changes, and excludes the configured block timeout. It grows under a
   * leader that is dead, slow or censoring. The call is cheap, so poll it from a timer.
   */
  long getOldestPendingAgeMs();

  /**
   * Reports that the plugin needs decisions that other orderers have pruned. The application
   * fetches final blocks and then calls {@link Consensus#skipTo}. It also does so unasked whenever
   * it stays behind the others' final blocks.
   */
  void requestCatchUp();

  /** Reports a change of role, leader or rejoin state in {@link Consensus#getStatus}. */
  void onStatusChanged();

  /** Returns whether the leader is much slower than another would be, or helps a flooding lane. */
  default boolean isLeaderUnfit() {
    return false;
  }

  /**
   * Returns whether this orderer lacks so many final blocks that it can neither lead nor judge the
   * leader. It fetches them without the plugin.
   */
  default boolean isFarBehind() {
    return false;
  }

  default DiskAttestor getDiskAttestor() {
    return DiskAttestor.NONE;
  }
}
