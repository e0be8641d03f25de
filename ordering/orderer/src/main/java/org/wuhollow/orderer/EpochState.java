package org.wuhollow.orderer;

/**
 * Whether the orderer runs an epoch.
 *
 * <pre>
 * Pending   -> Running    the stored configuration lists this orderer
 * Pending   -> NotMember  it does not
 * Running   -> Discarded  all orderers have agreed to give up a lost batch
 * Discarded -> Pending    {@link LostBatchAgreement} allows the restart
 * any       -> Pending    a configuration block is final
 * </pre>
 */
sealed interface EpochState {
  /** The start is scheduled, so that a catch-up through several epochs starts only the last one. */
  record Pending() implements EpochState {}

  record Running(Epoch epoch) implements EpochState {}

  /** The orderer only fetches and serves blocks. */
  record NotMember() implements EpochState {}

  /** The consensus state is deleted. A restart now could get the lost decision from another log. */
  record Discarded() implements EpochState {}

  default boolean canTransitionTo(EpochState next) {
    return switch (next) {
      case Pending _ -> true;
      case Running _, NotMember _ -> this instanceof Pending;
      case Discarded _ -> this instanceof Running;
    };
  }
}
