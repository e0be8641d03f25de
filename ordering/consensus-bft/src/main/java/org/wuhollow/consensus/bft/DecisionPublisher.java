package org.wuhollow.consensus.bft;

import java.util.Map;
import java.util.TreeMap;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.Message.Subscribe;

/**
 * Sends each decision, with its commit certificate, to the replicas that have subscribed. A
 * subscription gets each entry at most once, so a faulty subscriber costs no more than a follower
 * costs the leader.
 */
final class DecisionPublisher {
  private static final class Subscription {
    long sentSequence;
    long remainingMs;
  }

  private final Environment environment;
  private final FetchResponder responder;
  private final Map<Integer, Subscription> subscriptions = new TreeMap<>();

  DecisionPublisher(Environment environment) {
    this.environment = environment;
    this.responder = new FetchResponder(environment);
  }

  void addSubscriber(int ordererId, Subscribe request) {
    Subscription subscription = subscriptions.computeIfAbsent(ordererId, _ -> new Subscription());
    subscription.sentSequence = Math.max(subscription.sentSequence, request.decidedSequence());
    subscription.remainingMs = Timeouts.SUBSCRIPTION_MS;
  }

  void onTick() {
    subscriptions.values().forEach(subscription -> subscription.remainingMs -= Timeouts.TICK_MS);
    subscriptions.values().removeIf(subscription -> subscription.remainingMs <= 0);
  }

  void sendNewDecisions() {
    subscriptions.forEach(this::sendNewDecisionsTo);
  }

  private void sendNewDecisionsTo(int ordererId, Subscription subscription) {
    long decidedSequence = environment.chain().getDecidedSequence();
    if (subscription.sentSequence >= decidedSequence) {
      return;
    }
    // A subscriber that is more than a window behind fetches the rest from one source.
    FetchResponse response =
        responder.createLatestDecisions(
            Math.max(
                subscription.sentSequence, decidedSequence - environment.settings().windowSize()));
    subscription.sentSequence = decidedSequence;
    if (response != null) {
      environment.outbox().send(ordererId, response);
    }
  }
}
