package org.wuhollow.orderer.runtime;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.orderer.consensus.MessageSigner;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.OrdererMessage;

/** What the components of one epoch share. Closing it ends their timers and messaging. */
public final class EpochContext {
  private static final long MAX_MESSAGE_DEFERRAL_MS = 30;

  /** Above this many transactions a second, CPU time is scarcer than latency. */
  private static final double BUSY_RATE = 15_000;

  private record DeferredMessages(long dueTimeMs, List<OrdererMessage> messages) {}

  private final OrdererEnvironment environment;
  private final NetworkConfiguration configuration;
  private final NetworkClock clock;
  private final List<Integer> ordererIds;
  private final ScopedScheduler scheduler;
  private final DecayingRate orderedTransactions = new DecayingRate(/* timeConstantMs= */ 500);
  private final Map<Integer, DeferredMessages> deferredByRecipient = new TreeMap<>();
  private final CoalescingTimer deferralTimer;

  public EpochContext(
      OrdererEnvironment environment, NetworkConfiguration configuration, NetworkClock clock) {
    this.clock = clock;
    this.environment = environment;
    this.configuration = configuration;
    this.ordererIds =
        configuration.getOrderers().stream().map(NodeDefinition::getId).sorted().toList();
    this.scheduler = new ScopedScheduler(environment.scheduler());
    this.deferralTimer = new CoalescingTimer(scheduler, this::sendOverdueMessages);
  }

  public OrdererEnvironment getEnvironment() {
    return environment;
  }

  public NetworkConfiguration getConfiguration() {
    return configuration;
  }

  public Limits getLimits() {
    return configuration.getLimits();
  }

  public long getEpoch() {
    return configuration.getNumber();
  }

  public int getSelfId() {
    return environment.selfId();
  }

  /** Returns the IDs in ascending order. */
  public List<Integer> getOrdererIds() {
    return ordererIds;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public long getTimeMs() {
    return scheduler.getMonotonicTimeMs();
  }

  public long getNetworkTimeMs() {
    return clock.getTimeMs(configuration);
  }

  /** See {@link NetworkClock#findCertainTimeMs}. */
  public OptionalLong findCertainNetworkTimeMs() {
    return clock.findCertainTimeMs(configuration);
  }

  public OrdererMetrics getMetrics() {
    return environment.metrics();
  }

  public void recordOrderedTransactions(int transactionCount) {
    orderedTransactions.add(transactionCount, getTimeMs());
  }

  /**
   * Returns the factor, from 1 to 2, by which the load lengthens the intervals between batches and
   * between blocks. Most of an orderer's CPU time is a fixed cost of each of them.
   */
  public double getIntervalFactor() {
    return Math.clamp(orderedTransactions.getPerSecond(getTimeMs()) / BUSY_RATE, 1, 2);
  }

  public MessageSigner createSigner(SignatureDomain domain) {
    return new MessageSigner() {
      @Override
      public ByteString sign(ByteString payload) {
        return environment.signer().sign(domain, payload);
      }

      @Override
      public boolean verify(int ordererId, ByteString payload, ByteString signature) {
        getMetrics().countVerification();
        return environment.signer().verify(configuration, ordererId, domain, payload, signature);
      }
    };
  }

  /** Sends {@code message} with this epoch's number, unless the recipient is this orderer. */
  public void send(int ordererId, OrdererMessage.Builder message) {
    if (ordererId != getSelfId() && !scheduler.isClosed()) {
      sendDeferredMessages(ordererId);
      environment.sender().send(ordererId, message.setEpoch(getEpoch()).build());
    }
  }

  /**
   * Like {@link #send}, but waits briefly to share an envelope with the recipient's next message.
   */
  public void sendDeferred(int ordererId, OrdererMessage.Builder message) {
    if (ordererId != getSelfId()) {
      deferredByRecipient
          .computeIfAbsent(
              ordererId,
              _ -> new DeferredMessages(getTimeMs() + MAX_MESSAGE_DEFERRAL_MS, new ArrayList<>()))
          .messages()
          .add(message.setEpoch(getEpoch()).build());
      deferralTimer.scheduleWithin(MAX_MESSAGE_DEFERRAL_MS);
    }
  }

  private void sendOverdueMessages() {
    for (int ordererId : ordererIds) {
      DeferredMessages deferred = deferredByRecipient.get(ordererId);
      if (deferred != null && deferred.dueTimeMs() > getTimeMs()) {
        deferralTimer.scheduleWithin(deferred.dueTimeMs() - getTimeMs());
      } else {
        sendDeferredMessages(ordererId);
      }
    }
  }

  private void sendDeferredMessages(int ordererId) {
    DeferredMessages deferred = deferredByRecipient.remove(ordererId);
    if (deferred != null) {
      deferred.messages().forEach(message -> environment.sender().send(ordererId, message));
    }
  }

  public void broadcast(OrdererMessage.Builder message) {
    ordererIds.forEach(ordererId -> send(ordererId, message));
  }

  public void close() {
    scheduler.close();
  }
}
