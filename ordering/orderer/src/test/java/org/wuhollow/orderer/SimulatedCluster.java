package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.assembly.BlockAssembler;
import org.wuhollow.orderer.catchup.PeerLedgerClient;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.marker.MarkerClient;
import org.wuhollow.orderer.runtime.Ed25519Signer;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.testsupport.EventQueue;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Real orderer cores on simulated time, disks and links, around a {@link FakeAgreement}. */
final class SimulatedCluster {
  private static final int MAX_TRANSACTION_PADDING_BYTES = 16 << 10;

  static final long TIMEOUT_MS = 60_000;
  static final long WALL_TIME_MS = 1_800_000_000_000L;
  static final Path DATA_DIRECTORY = Path.of("data");

  /** Returns whether a message is delivered. */
  interface MessageFilter {
    boolean allows(int senderId, int recipientId, OrdererMessage message);
  }

  final EventQueue events = new EventQueue();
  final NetworkConfiguration genesis;
  final FakeAgreement agreement;
  final Map<Integer, InMemoryFileSystem> disks = new HashMap<>();
  final Map<Integer, Long> clockOffsetsMs = new HashMap<>();
  final Map<Integer, Orderer> orderers = new TreeMap<>();

  /** The one block at each height. */
  final NavigableMap<Long, Block> chain = new TreeMap<>();

  final List<ByteString> acceptedBundles = new ArrayList<>();
  final Random random;
  MessageFilter filter = (_, _, _) -> true;
  MarkerClient markerClient = MarkerClient.UNREACHABLE;
  PeerLedgerClient ledgerClient = PeerLedgerClient.UNREACHABLE;
  OrdererSettings settings = OrdererSettings.DEFAULT;
  private final Map<Integer, ProcessScheduler> schedulers = new HashMap<>();
  private long bundleCount;

  SimulatedCluster(
      String plugin, int ordererCount, long seed, UnaryOperator<Limits.Builder> limits) {
    this(TestNetworks.createGenesis(plugin, ordererCount, limits), seed);
  }

  SimulatedCluster(NetworkConfiguration genesis, long seed) {
    this.genesis = genesis;
    agreement = new FakeAgreement(genesis.getMessage().getOrderingPlugin());
    random = new Random(seed);
  }

  static SimulatedCluster startByzantine() {
    return new SimulatedCluster(NetworkConfiguration.BFT, 4, 1, limits -> limits).startAll();
  }

  SimulatedCluster startAll() {
    genesis.getOrderers().forEach(orderer -> start(orderer.getId()));
    waitUntil(
        () -> orderers.values().stream().allMatch(orderer -> orderer.getStatus().isCurrent()));
    return this;
  }

  void start(int id) {
    ProcessScheduler scheduler = new ProcessScheduler(id);
    schedulers.put(id, scheduler);
    Orderer orderer =
        new Orderer(
            new OrdererEnvironment(
                id,
                genesis,
                settings,
                List.of(agreement),
                new Ed25519Signer(genesis.getNetworkId(), TestNetworks.createKey(id)),
                scheduler,
                (recipientId, message) -> send(id, recipientId, message),
                disks.computeIfAbsent(id, _ -> new InMemoryFileSystem()),
                DATA_DIRECTORY,
                new Random(random.nextLong()),
                new OrdererMetrics(new SimpleMeterRegistry())),
            markerClient,
            ledgerClient,
            new OrdererListener() {
              @Override
              public void onFinalBlock(long height, Block block) {
                chain.putIfAbsent(height, block);
                assertThat(block.getSignedHeader().getHeader())
                    .isEqualTo(chain.get(height).getSignedHeader().getHeader());
                assertThat(block.getPayloadsList()).isEqualTo(chain.get(height).getPayloadsList());
              }
            });
    orderers.put(id, orderer);
    orderer.start();
  }

  /** A power loss that keeps a random part of the unsynced writes. */
  void crash(int id) {
    orderers.remove(id);
    schedulers.get(id).isRunning = false;
    disks.get(id).crash(random);
  }

  void send(int senderId, int recipientId, OrdererMessage message) {
    if (filter.allows(senderId, recipientId, message)) {
      events.schedule(
          5 + random.nextInt(10),
          () -> {
            if (orderers.containsKey(recipientId)) {
              orderers.get(recipientId).handleMessage(senderId, message);
            }
          });
    }
  }

  SubmitResponse.Status submit(int ordererId, int transactionCount, int paddingBytes) {
    ByteString bundle = TestNetworks.createBundle(transactionCount, bundleCount++, paddingBytes);
    SubmitResponse.Status status = orderers.get(ordererId).submitBundle(1, bundle).getStatus();
    if (status == SubmitResponse.Status.ACCEPTED) {
      acceptedBundles.add(bundle);
    }
    return status;
  }

  /** Orders {@code blockCount} blocks of one bundle through {@code ordererId}. */
  void orderBlocks(int ordererId, int blockCount, int paddingBytes) {
    for (int index = 0; index < blockCount; index++) {
      long height = getHeight(ordererId);
      waitUntil(() -> orderers.get(ordererId).getStatus().isCurrent());
      int transactionCount = 1 + paddingBytes / MAX_TRANSACTION_PADDING_BYTES;
      assertThat(submit(ordererId, transactionCount, paddingBytes))
          .isEqualTo(SubmitResponse.Status.ACCEPTED);
      waitUntil(() -> getHeight(ordererId) > height);
    }
  }

  /** Returns a value with one new batch of the leader, which has not been proposed. */
  OrderingValue createUndecidedValue() {
    agreement.isProposing = false;
    submit(1, 1, 0);
    events.runFor(200);
    agreement.isProposing = true;
    return BlockAssembler.parseAcceptedValue(
        agreement.instances.get(1).application.createValue(List.of()));
  }

  ProposalVerdict checkProposal(int ordererId, ByteString value) {
    return agreement.instances.get(ordererId).application.checkProposal(value, List.of());
  }

  long getHeight(int ordererId) {
    return orderers.get(ordererId).getBlockSource().getHeight();
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(events.runUntil(condition, TIMEOUT_MS)).as("condition within the timeout").isTrue();
  }

  /** Lets the network settle, and checks that every running orderer holds the whole valid chain. */
  void assertConvergence() {
    events.runFor(3_000);
    waitUntil(() -> orderers.keySet().stream().allMatch(id -> getHeight(id) == chain.size()));
    NetworkConfiguration configuration = genesis;
    Hash previousHash = genesis.getNetworkId();
    for (long height = 1; height <= chain.size(); height++) {
      Block block = chain.get(height);
      BlockHeader header = BlockVerifier.verifyBlock(configuration, block, height, previousHash);
      previousHash = BlockHeader.computeHash(block.getSignedHeader().getHeader());
      if (header.kind() == BlockHeader.Kind.CONFIGURATION) {
        configuration = configuration.applyUpdate(block.getPayloads(0));
      }
    }
    assertThat(listOrderedBundles()).doesNotHaveDuplicates();
  }

  void assertAllAcceptedBundlesOrdered() {
    assertConvergence();
    assertThat(Set.copyOf(listOrderedBundles())).isEqualTo(Set.copyOf(acceptedBundles));
  }

  List<ByteString> listOrderedBundles() {
    return chain.values().stream()
        .filter(block -> decodeHeader(block).kind() == BlockHeader.Kind.BATCHES)
        .flatMap(block -> block.getPayloadsList().stream())
        .flatMap(batch -> Batches.decode(batch).stream())
        .toList();
  }

  static BlockHeader decodeHeader(Block block) {
    return BlockHeader.decode(block.getSignedHeader().getHeader());
  }

  private final class ProcessScheduler implements Scheduler {
    private final int ordererId;
    boolean isRunning = true;

    ProcessScheduler(int ordererId) {
      this.ordererId = ordererId;
    }

    @Override
    public long getMonotonicTimeMs() {
      return events.getTimeMs();
    }

    @Override
    public long getWallTimeMs() {
      return WALL_TIME_MS + events.getTimeMs() + clockOffsetsMs.getOrDefault(ordererId, 0L);
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
      AtomicBoolean isCancelled = new AtomicBoolean();
      events.schedule(
          delayMs,
          () -> {
            if (isRunning && !isCancelled.get()) {
              task.run();
            }
          });
      return () -> isCancelled.set(true);
    }

    @Override
    public void executeBlocking(BlockingOperation operation, Runnable onComplete) {
      schedule(
          1 + random.nextInt(3),
          () -> {
            try {
              operation.run();
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            execute(onComplete);
          });
    }
  }
}
