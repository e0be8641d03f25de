package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The reference setup in simulated time: 14 organizations of four {@link CpuBoundPeer}s at four
 * sites. Only debits can conflict. journal/sdk-load-control.md has the calibration.
 */
final class CpuBoundNetwork {
  static final int ORGANIZATION_COUNT = 14;
  static final NetworkConfiguration CONFIGURATION =
      TestConfigurations.createGenesis(ORGANIZATION_COUNT, 4, 5_000);
  private static final int SITE_COUNT = 4;
  private static final long ORDERING_DELAY_MS = 120;
  private static final long BLOCK_INTERVAL_MS = 50;
  // The lane's backlog and the admission queue of a real orderer.
  private static final long LANE_WAIT_MS = 500;
  private static final long MAX_ADMISSION_WAIT_MS = 400;

  /** Counts are in operations of the real network; {@code counts} is by organization ID. */
  @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
  record Block(long height, int[] counts, int totalCount, int bundleCount, int bareHashCount) {}

  private record OrderedBundle(ByteString bundle, long timeMs) {}

  static final class Transaction {
    final int organizationId;
    final List<Runnable> orderingCallbacks = new ArrayList<>(1);
    long height;
    ValidityFlag flag = ValidityFlag.VALID;
    ModelDebits.Debit debit;

    Transaction(int organizationId) {
      this.organizationId = organizationId;
    }
  }

  final SimulatedEventLoop loop = new SimulatedEventLoop();
  final Map<Integer, CpuBoundPeer> peers = new TreeMap<>();
  final Map<ByteString, Transaction> transactionsById = new HashMap<>();
  final Map<ByteString, Hash> sessionDigestsByLeafHash = new HashMap<>();

  /** The number of real operations that one simulated operation stands for. */
  final int operationWeight;

  final ModelDebits debits = new ModelDebits();
  boolean hasDebits;
  int maxBlockTransactionCount = 8_000;

  /** The copies beyond the first that blocks have held, in operations of the real network. */
  int duplicateCount;

  private final Set<Connector.StreamListener<?>> listeners = new LinkedHashSet<>();
  private boolean hasPower = true;
  private final Queue<OrderedBundle> orderedBundles = new ArrayDeque<>();
  private long height;

  /** The fastest processor has 1.5 times the speed of the slowest. */
  CpuBoundNetwork(int operationWeight, SplittableRandom random) {
    this.operationWeight = operationWeight;
    for (NodeDefinition node : CONFIGURATION.getMessage().getPeersList()) {
      peers.put(
          node.getId(), new CpuBoundPeer(this, node, random.nextDouble(0.8, 1.2), random.split()));
    }
    runPeers();
    cutBlocks();
  }

  Connector createConnector(int organizationId) {
    return new SiteConnector(organizationId);
  }

  /** Ends all streams, and refuses new ones. The bundles that no block holds yet are lost. */
  void cutPower() {
    hasPower = false;
    orderedBundles.clear();
    listeners.forEach(listener -> listener.onClose("connection reset"));
    listeners.clear();
  }

  void restorePower() {
    hasPower = true;
    peers.values().forEach(CpuBoundPeer::restart);
  }

  private <Q> Connector.RequestStream<Q> openStream(
      Connector.StreamListener<?> listener, Supplier<Connector.RequestStream<Q>> streamFactory) {
    if (hasPower) {
      listeners.add(listener);
      return streamFactory.get();
    }
    loop.schedule(10, () -> listener.onClose("connection refused"));
    return createStream(_ -> {});
  }

  private static <Q> Connector.RequestStream<Q> createStream(Consumer<Q> requestHandler) {
    return new Connector.RequestStream<>() {
      @Override
      public boolean trySend(Q request) {
        requestHandler.accept(request);
        return true;
      }

      @Override
      public void close() {}
    };
  }

  private void admitBundle(
      SubmitRequest request, Connector.StreamListener<SubmitResponse> listener) {
    long waitMs =
        orderedBundles.isEmpty()
            ? 0
            : Math.max(0, loop.getTimeMs() - orderedBundles.element().timeMs() - LANE_WAIT_MS);
    boolean isRefused = waitMs > MAX_ADMISSION_WAIT_MS;
    SubmitResponse response =
        SubmitResponse.newBuilder()
            .setRequestId(request.getRequestId())
            .setStatus(
                isRefused ? SubmitResponse.Status.OVERLOADED : SubmitResponse.Status.ACCEPTED)
            .setQueueTimeMs(isRefused ? 0 : (int) waitMs)
            .build();
    loop.schedule(5, () -> listener.onResponse(response));
    loop.schedule(
        ORDERING_DELAY_MS,
        () -> {
          if (hasPower && !isRefused) {
            orderedBundles.add(new OrderedBundle(request.getBundle(), loop.getTimeMs()));
          }
        });
  }

  private void runPeers() {
    peers.values().forEach(CpuBoundPeer::runMillisecond);
    loop.schedule(1, this::runPeers);
  }

  private void cutBlocks() {
    loop.schedule(BLOCK_INTERVAL_MS, this::cutBlocks);
    int[] counts = new int[ORGANIZATION_COUNT + 1];
    int totalCount = 0;
    int bundleCount = 0;
    int bareHashCount = 0;
    for (; !orderedBundles.isEmpty() && totalCount < maxBlockTransactionCount; bundleCount++) {
      Bundle bundle = Bundle.decode(orderedBundles.remove().bundle());
      for (BundleEntry entry : bundle.entries()) {
        if (entry instanceof BundleEntry.Transaction content) {
          Transaction transaction =
              transactionsById.get(content.computeId(CONFIGURATION.getNetworkId()).toByteString());
          if (transaction.height == 0) {
            transaction.height = height + 1;
            if (transaction.debit != null) {
              transaction.flag = debits.validateDebit(transaction.debit, bundle, height + 1);
            }
            transaction.orderingCallbacks.forEach(Runnable::run);
            transaction.orderingCallbacks.clear();
          } else {
            duplicateCount += operationWeight;
          }
          counts[transaction.organizationId] += operationWeight;
          totalCount += operationWeight;
        } else {
          bareHashCount += operationWeight;
        }
      }
    }
    if (bundleCount > 0) {
      Block block = new Block(++height, counts, totalCount, bundleCount, bareHashCount);
      peers.values().forEach(peer -> peer.deliverBlock(block));
    }
  }

  private final class SiteConnector implements Connector {
    private final int organizationId;

    SiteConnector(int organizationId) {
      this.organizationId = organizationId;
    }

    @Override
    public RequestStream<SessionRequest> openSession(
        NodeDefinition peer, StreamListener<SessionResponse> listener) {
      int distance = Math.abs(organizationId % SITE_COUNT - peer.getOrganizationId() % SITE_COUNT);
      return openStream(
          listener,
          () ->
              peers
                  .get(peer.getId())
                  .openSession(organizationId, Math.max(1, 10L * distance), listener));
    }

    @Override
    public RequestStream<SessionRequest> openQuerySession(
        NodeDefinition peer, StreamListener<SessionResponse> listener) {
      throw new UnsupportedOperationException("the model has no queries");
    }

    @Override
    public RequestStream<SubmitRequest> openSubmitStream(
        NodeDefinition orderer, StreamListener<SubmitResponse> listener) {
      return openStream(listener, () -> createStream(request -> admitBundle(request, listener)));
    }

    @Override
    public CompletableFuture<Long> submitConfigurationUpdate(
        NodeDefinition orderer, SignedConfigurationUpdate update, long timeoutMs) {
      throw new UnsupportedOperationException("the model has one configuration");
    }

    @Override
    public void updateConfiguration(NetworkConfiguration configuration) {}

    @Override
    public void close() {}
  }
}
