package org.wuhollow.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.ChainHead;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.AnnouncementResponse;
import org.wuhollow.protocol.replication.AnnouncementServiceGrpc;
import org.wuhollow.protocol.replication.UpdateAnnouncement;
import org.wuhollow.transport.HeaderCertificate;

/**
 * Sends configuration updates to the orderers that lack them. An orderer that is restored from
 * before this peer was added or moved cannot ask it for its head, and would replace its blocks. One
 * from before this peer's organization joined even refuses its certificate, and gets final headers
 * in a {@link HeaderCertificate} instead. So does one from before a change of either's TLS roots.
 */
final class UpdateAnnouncer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UpdateAnnouncer.class);

  /** Below the time for which a starting orderer waits for announcements. */
  private static final long MIN_INTERVAL_MS = 1_000;

  /** Limits the requests of all peers at one orderer to one per millisecond. */
  private static final long INTERVAL_PER_PEER_MS = 1;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final Ledger ledger;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Threads.createFactory("announcer"), new ThreadPoolExecutor.DiscardPolicy());

  /** Belongs to the executor. */
  private final Set<Integer> calledOrdererIds = new HashSet<>();

  private final Set<Integer> handshakeOrdererIds = ConcurrentHashMap.newKeySet();

  /** By configuration number. Belongs to the executor. */
  private final Map<Long, Optional<SignedHeader>> updateHeaders = new HashMap<>();

  UpdateAnnouncer(NodeContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  void start() {
    executor.execute(this::askOrderers);
  }

  private void askOrderers() {
    NetworkConfiguration configuration = ledger.getConfiguration();
    NodeDefinition self = configuration.findPeer(context.getNodeId());
    if (self != null) {
      boolean isSelfUnchanged = isAsInGenesis(self, configuration);
      for (NodeDefinition orderer : configuration.getOrderers()) {
        // The orderer can then ask this peer, whatever the age of its backup.
        if (isSelfUnchanged && isAsInGenesis(orderer, configuration)) {
          continue;
        }
        if (calledOrdererIds.add(orderer.getId())) {
          runStep(
              orderer.getId(),
              () -> callOrderer(orderer.getId(), UpdateAnnouncement.getDefaultInstance()));
        } else {
          probeConnection(orderer.getId());
        }
      }
    }
    long intervalMs =
        Math.max(MIN_INTERVAL_MS, INTERVAL_PER_PEER_MS * configuration.getPeers().size());
    var _ = executor.schedule(this::askOrderers, intervalMs, MILLISECONDS);
  }

  /** Compares the definition of {@code node}, and which certificates its owner may use. */
  private boolean isAsInGenesis(NodeDefinition node, NetworkConfiguration configuration) {
    NetworkConfiguration genesis = context.getGenesisConfiguration();
    Organization owner = configuration.findOrganization(node.getOrganizationId());
    Organization founder = genesis.findOrganization(node.getOrganizationId());
    return (node.equals(genesis.findPeer(node.getId()))
            || node.equals(genesis.findOrderer(node.getId())))
        && owner != null
        && founder != null
        && owner.getTlsRootsList().equals(founder.getTlsRootsList())
        && owner.getRevokedTlsKeysList().equals(founder.getRevokedTlsKeysList());
  }

  /** A call that waits for its connection does not learn why it has none. */
  private void probeConnection(int ordererId) {
    try {
      ManagedChannel channel = context.getTransport().getChannel(ordererId);
      if (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
        var probe =
            AnnouncementServiceGrpc.newFutureStub(channel)
                .withDeadlineAfter(TIMEOUT)
                .announceUpdates(UpdateAnnouncement.getDefaultInstance());
        probe.addListener(
            () -> {
              if (probe.state() == Future.State.FAILED) {
                presentHeadersIfRefused(ordererId, probe.exceptionNow());
              }
            },
            executor);
      }
    } catch (IllegalArgumentException e) {
      LOG.debug("Orderer {} has left the configuration", ordererId, e);
    }
  }

  private void presentHeadersIfRefused(int ordererId, Throwable failure) {
    if (!HeaderCertificate.isRefusal(failure) || !handshakeOrdererIds.add(ordererId)) {
      return;
    }
    List<SignedHeader> headers = listProofHeaders();
    Thread.ofVirtual()
        .name("announcer-handshake")
        .start(
            () -> {
              try {
                context.getTransport().presentHeaders(ordererId, headers);
              } catch (IOException | RuntimeException e) {
                LOG.debug("Cannot present the headers to orderer {}", ordererId, e);
              } finally {
                handshakeOrdererIds.remove(ordererId);
              }
            });
  }

  /** An orderer may know none of the head's signers, but knows those of the next update's block. */
  private List<SignedHeader> listProofHeaders() {
    ChainHead head = ledger.getHead();
    List<SignedHeader> headers = new ArrayList<>(List.of(head.signedHeader()));
    long lastNumber = head.configuration().getNumber();
    long firstNumber = Math.max(1, lastNumber - (HeaderCertificate.MAX_HEADER_COUNT - 2));
    updateHeaders.keySet().removeIf(number -> number < firstNumber);
    for (long number = lastNumber; number >= firstNumber; number--) {
      updateHeaders.computeIfAbsent(number, this::findUpdateHeader).ifPresent(headers::add);
    }
    return headers;
  }

  private Optional<SignedHeader> findUpdateHeader(long number) {
    try {
      return ledger.findConfigurationHeader(number);
    } catch (RuntimeException e) {
      LOG.debug("Cannot read the header of update {}", number, e);
      return Optional.empty();
    }
  }

  /** A removed orderer or an unreadable update must not end the later calls. */
  private void runStep(int ordererId, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      LOG.debug("Cannot announce the updates to orderer {}", ordererId, e);
      calledOrdererIds.remove(ordererId);
    }
  }

  private void callOrderer(int ordererId, UpdateAnnouncement request) {
    var observer =
        new StreamObserver<AnnouncementResponse>() {
          private long knownNumber = Long.MAX_VALUE;

          @Override
          public void onNext(AnnouncementResponse response) {
            knownNumber = response.getKnownConfigurationNumber();
          }

          @Override
          public void onError(Throwable cause) {
            executor.execute(() -> presentHeadersIfRefused(ordererId, cause));
            onCompleted();
          }

          @Override
          public void onCompleted() {
            executor.execute(
                () -> runStep(ordererId, () -> finishCall(ordererId, request, knownNumber)));
          }
        };
    // The call waits for the connection, so that it reaches an orderer as soon as that starts.
    AnnouncementServiceGrpc.newStub(context.getTransport().getChannel(ordererId))
        .withWaitForReady()
        .withDeadlineAfter(TIMEOUT)
        .announceUpdates(request, observer);
  }

  private void finishCall(int ordererId, UpdateAnnouncement request, long knownNumber) {
    ChainHead head = ledger.getHead();
    // An orderer that refuses an announcement gets it again only after the interval.
    long minNumber = request.getUpdatesCount() == 0 ? 0 : request.getBaseConfigurationNumber() + 1;
    if (knownNumber >= minNumber && knownNumber < head.configuration().getNumber()) {
      callOrderer(ordererId, createAnnouncement(head, Math.toIntExact(knownNumber)));
    } else {
      calledOrdererIds.remove(ordererId);
    }
  }

  /** After a snapshot this peer can lack an update's block. A later header then proves it. */
  private UpdateAnnouncement createAnnouncement(ChainHead head, int knownNumber) {
    var announcement = UpdateAnnouncement.newBuilder().setBaseConfigurationNumber(knownNumber);
    for (int number = knownNumber; number < head.configuration().getNumber(); number++) {
      announcement.addAllUpdates(ledger.getConfigurationUpdates(number, 1));
      Optional<SignedHeader> header = ledger.findConfigurationHeader(number + 1);
      if (header.isPresent()) {
        return announcement.setHeader(header.get()).build();
      }
    }
    return announcement.setHeader(head.signedHeader()).build();
  }

  /** Waits for the running task, since an interrupt would close the block log's file. */
  @Override
  public void close() {
    executor.close();
  }
}
