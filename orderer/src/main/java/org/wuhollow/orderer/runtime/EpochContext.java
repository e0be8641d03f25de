package org.wuhollow.orderer.runtime;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.consensus.MessageSigner;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.OrdererMessage;

/** What the components of one epoch share. Closing it ends their timers and messaging. */
public final class EpochContext {
  private final OrdererEnvironment environment;
  private final NetworkConfiguration configuration;
  private final List<Integer> ordererIds;
  private final ScopedScheduler scheduler;

  public EpochContext(OrdererEnvironment environment, NetworkConfiguration configuration) {
    this.environment = environment;
    this.configuration = configuration;
    this.ordererIds =
        configuration.getOrderers().stream().map(NodeDefinition::getId).sorted().toList();
    this.scheduler = new ScopedScheduler(environment.scheduler());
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

  public OrdererMetrics getMetrics() {
    return environment.metrics();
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
      environment.sender().send(ordererId, message.setEpoch(getEpoch()).build());
    }
  }

  public void broadcast(OrdererMessage.Builder message) {
    ordererIds.forEach(ordererId -> send(ordererId, message));
  }

  public void close() {
    scheduler.close();
  }
}
