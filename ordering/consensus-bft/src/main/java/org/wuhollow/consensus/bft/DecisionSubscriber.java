package org.wuhollow.consensus.bft;

import org.wuhollow.consensus.bft.message.Message.Subscribe;

/**
 * Subscribes to the others' decisions while proposals or votes do not reach this replica in time.
 * Up to f such replicas cannot replace the leader. It subscribes to all, so that it decides one
 * message delay after the first correct replica, and no faulty source can cost it a timeout.
 */
final class DecisionSubscriber {
  private static final long RENEWAL_INTERVAL_MS = 1_000;

  private final Environment environment;
  private long renewalDelayMs;
  private long remainingMs;

  DecisionSubscriber(Environment environment) {
    this.environment = environment;
  }

  void onTick() {
    renewalDelayMs -= Timeouts.TICK_MS;
    remainingMs -= Timeouts.TICK_MS;
  }

  void renewSubscription() {
    if (renewalDelayMs <= 0) {
      renewalDelayMs = RENEWAL_INTERVAL_MS;
      remainingMs = Timeouts.SUBSCRIPTION_MS;
      environment.outbox().broadcast(new Subscribe(environment.chain().getDecidedSequence()));
    }
  }

  boolean isSubscribed() {
    return remainingMs > 0;
  }
}
