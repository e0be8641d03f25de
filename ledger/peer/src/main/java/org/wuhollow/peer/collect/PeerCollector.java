package org.wuhollow.peer.collect;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.internal.grpc.PeerConnector;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.SharedEventLoop;
import org.wuhollow.client.internal.submission.Collector;
import org.wuhollow.client.internal.submission.CollectorSession;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.peer.session.CollectorEndpoint;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.transport.Transport;

/** A peer's collector. It starts with its first client, so other peers load none of the SDK. */
public final class PeerCollector implements CollectorEndpoint, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerCollector.class);

  private final Transport transport;
  private final int organizationId;
  private final Supplier<NetworkConfiguration> configurationSupplier;
  private final AtomicInteger clientCount = new AtomicInteger();

  /** A warm-up's log filter recognizes the creating thread, but not the shared event loops. */
  private final AtomicBoolean shouldLogFirstProposal = new AtomicBoolean(LOG.isInfoEnabled());

  private final Counter proposalCounter;
  private @Nullable Collector collector;

  public PeerCollector(
      NodeContext context,
      int organizationId,
      Supplier<NetworkConfiguration> configurationSupplier) {
    this.transport = context.getTransport();
    this.organizationId = organizationId;
    this.configurationSupplier = configurationSupplier;
    proposalCounter =
        Counter.builder("wuhollow.collector.proposals")
            .description("Proposals that clients have sent to this peer's collector")
            .register(context.getMeterRegistry());
    Gauge.builder("wuhollow.collector.clients", clientCount::get)
        .description("Clients that use this peer as their collector, or as its standby")
        .register(context.getMeterRegistry());
  }

  @Override
  public synchronized CollectorEndpoint.Stream openStream(
      Consumer<SessionResponse.Builder> sender) {
    if (collector == null) {
      NetworkConfiguration configuration = configurationSupplier.get();
      String name = configuration.getOrganizationName(organizationId);
      EventLoop loop = SharedEventLoop.selectNext();
      // Clients leave a collector that answers their pings late.
      loop.execute(ThreadPriorities::raiseCurrentThread);
      collector =
          new Collector(
              loop,
              new PeerConnector(transport, name),
              configuration,
              name,
              new SplittableRandom());
    }
    CollectorSession session = collector.openSession(sender);
    clientCount.incrementAndGet();
    return new CollectorEndpoint.Stream() {
      @Override
      public void receiveRequest(SessionRequest request, Runnable onHandled) {
        recordProposals(request.getCollect().getEndorse().getProposalsCount());
        session.receiveRequest(request, onHandled);
      }

      @Override
      public void close() {
        clientCount.decrementAndGet();
        session.close();
      }
    };
  }

  private void recordProposals(int proposalCount) {
    proposalCounter.increment(proposalCount);
    if (proposalCount > 0 && shouldLogFirstProposal.getAndSet(false)) {
      LOG.info("Collecting endorsements for the member's clients");
    }
  }

  @Override
  public synchronized void close() {
    if (collector != null) {
      collector.close();
    }
  }
}
