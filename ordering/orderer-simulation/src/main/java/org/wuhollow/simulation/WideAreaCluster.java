package org.wuhollow.simulation;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.wuhollow.consensus.bft.BftConsensusFactory;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererListener;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.testsupport.EventQueue;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * Seven {@code bft} orderers with default limits under load, in simulated time: four sites 20 to 60
 * ms apart by round trip, 1 Gbit/s and 3 ms fsyncs. By default computing takes no time, and the
 * peers commit at once.
 */
public final class WideAreaCluster {
  private static final int ORDERER_COUNT = 7;
  private static final int[][] SITE_DELAYS_MS = {
    {0, 10, 20, 30}, {10, 0, 15, 25}, {20, 15, 0, 20}, {30, 25, 20, 0}
  };
  private static final double LINK_BYTES_PER_MS = 125_000;
  private static final long START_TIMEOUT_MS = 10_000;
  private static final long REPORT_INTERVAL_MS = 500;
  private static final NetworkConfiguration GENESIS =
      SimulatedMembers.createGenesis(ORDERER_COUNT, _ -> {});

  private static final int USEFUL_BUNDLE = 0;
  private static final int WASTED_BUNDLE = 1;
  private static final int COPIED_BUNDLE = 2;

  /** Bundles of one organization for one orderer, with Poisson arrivals. */
  public record Load(
      int ordererId,
      int organizationId,
      int bundlesPerSecond,
      int transactionCount,
      int sizeBytes,
      boolean isWaste) {}

  /**
   * Rates per second. The latencies are those of useful bundles, until they are final at the last
   * orderer.
   */
  public record Measurement(
      long usefulTransactions,
      long wastedTransactions,
      long wastedBytes,
      int refusedUsefulCount,
      long p50Ms,
      long p99Ms) {}

  private final EventQueue events = new EventQueue();
  private final SimulatedPeers peers = new SimulatedPeers(events);
  private final PeerCommitQueue commitQueue = new PeerCommitQueue();
  private final SplittableRandom random;
  private final int siteRotation;
  private final UnaryOperator<OrdererEnvironment> decorator;
  private final Map<Integer, SimulatedScheduler> schedulers = new TreeMap<>();
  private final Map<Integer, InMemoryFileSystem> fileSystems = new TreeMap<>();
  private final FinalityLatencies finalityLatencies = new FinalityLatencies();
  private final Map<Integer, Orderer> orderers = new TreeMap<>();
  private final double[] linkIdleTimesMs = new double[ORDERER_COUNT + 1];
  private final Set<Integer> faultyIds;
  private final List<PayloadWaste> unreportedWaste = new ArrayList<>();
  private final List<Long> latenciesMs = new ArrayList<>();
  private double linkBytesPerMs = LINK_BYTES_PER_MS;
  private final double[] inboundIdleTimesMs = new double[ORDERER_COUNT + 1];
  private double inboundBytesPerMs = Double.POSITIVE_INFINITY;
  private long usefulCount;
  private long wastedCount;
  private long wastedBytes;
  private int refusedCount;
  private int copyingOrdererId;
  private boolean retainsPeerBlocks;

  /** The orderers {@code faultyIds} ignore the peers' reports, and have twice the window. */
  public WideAreaCluster(Set<Integer> faultyIds) {
    this(faultyIds, 1, UnaryOperator.identity());
  }

  /**
   * {@code seed} also rotates the orderers through the sites. {@code decorator} is applied to each
   * orderer's environment.
   */
  public WideAreaCluster(
      Set<Integer> faultyIds, int seed, UnaryOperator<OrdererEnvironment> decorator) {
    this.faultyIds = faultyIds;
    this.decorator = decorator;
    random = new SplittableRandom(seed);
    siteRotation = seed - 1;
    for (int id = 1; id <= ORDERER_COUNT; id++) {
      orderers.put(id, createOrderer(id));
    }
    orderers.values().forEach(Orderer::start);
    if (!events.runUntil(
        () -> orderers.values().stream().allMatch(orderer -> orderer.getStatus().isCurrent()),
        START_TIMEOUT_MS)) {
      throw new IllegalStateException(
          "the orderers are not current after " + START_TIMEOUT_MS + " ms");
    }
    sendReports();
  }

  /** Offers {@code load} for {@code durationMs} from now. */
  public void addLoad(Load load, long durationMs) {
    double meanIntervalMs = 1000.0 / load.bundlesPerSecond();
    for (double delayMs = 0;
        delayMs < durationMs;
        delayMs += random.nextExponential() * meanIntervalMs) {
      events.schedule((long) delayMs, () -> submitBundle(load));
    }
  }

  /**
   * Models the reports that follow when a leader orders a copy of every useful bundle first: the
   * copy in the lane of {@code ordererId} is useful, and the original is a duplicate. The original
   * is still the one measured, since a copy needs its batch.
   */
  public void creditUsefulBundlesTo(int ordererId) {
    copyingOrdererId = ordererId;
  }

  /** From now on, pauses each orderer about once a second for up to {@code maxPauseMs}. */
  public void startPauses(int maxPauseMs) {
    schedulers.values().forEach(scheduler -> schedulePause(scheduler, maxPauseMs));
  }

  private void schedulePause(SimulatedScheduler scheduler, int maxPauseMs) {
    events.schedule(
        random.nextInt(2_000),
        () -> {
          scheduler.pause(random.nextInt(maxPauseMs + 1));
          schedulePause(scheduler, maxPauseMs);
        });
  }

  /** Stops the orderer without a message to anyone, and drops its unsynced writes. */
  public void cutPower(int ordererId) {
    getScheduler(ordererId).stop();
    Objects.requireNonNull(fileSystems.get(ordererId)).crash();
  }

  /** From now on the peers hold each final block, and so are ahead after a power loss. */
  public void retainPeerBlocks() {
    retainsPeerBlocks = true;
  }

  public void restartOrderer(int ordererId) {
    orderers.put(ordererId, createOrderer(ordererId));
    getOrderer(ordererId).start();
  }

  /** Sets the rate at which each orderer sends to all others together. */
  public void setLinkBytesPerMs(double linkBytesPerMs) {
    this.linkBytesPerMs = linkBytesPerMs;
  }

  /** Limits what each orderer receives from all others together. */
  public void setInboundBytesPerMs(double inboundBytesPerMs) {
    this.inboundBytesPerMs = inboundBytesPerMs;
  }

  public SimulatedScheduler getScheduler(int ordererId) {
    return Objects.requireNonNull(schedulers.get(ordererId));
  }

  public EventQueue getEvents() {
    return events;
  }

  public SimulatedPeers getPeers() {
    return peers;
  }

  public PeerCommitQueue getCommitQueue() {
    return commitQueue;
  }

  public long getTimeMs() {
    return events.getTimeMs();
  }

  public FinalityLatencies getFinalityLatencies() {
    return finalityLatencies;
  }

  public Measurement runFor(int durationS) {
    latenciesMs.clear();
    usefulCount = 0;
    wastedCount = 0;
    wastedBytes = 0;
    refusedCount = 0;
    events.runFor(1000L * durationS);
    if (latenciesMs.isEmpty()) {
      throw new IllegalStateException("no useful bundle became final in " + durationS + " s");
    }
    Collections.sort(latenciesMs);
    return new Measurement(
        usefulCount / durationS,
        wastedCount / durationS,
        wastedBytes / durationS,
        refusedCount,
        latenciesMs.get(latenciesMs.size() / 2),
        latenciesMs.get(latenciesMs.size() * 99 / 100));
  }

  public int getLeaderId() {
    return Objects.requireNonNull(getOrderer(ORDERER_COUNT).getStatus().consensus()).leaderId();
  }

  public Orderer getOrderer(int id) {
    return Objects.requireNonNull(orderers.get(id));
  }

  public int getSiteIndex(int ordererId) {
    return Math.floorMod(ordererId - 1 + siteRotation, ORDERER_COUNT) / 2;
  }

  private Orderer createOrderer(int id) {
    OrdererSettings settings =
        new OrdererSettings(
            OrdererSettings.DEFAULT.laneWindowBytes() * (faultyIds.contains(id) ? 2 : 1),
            1 << 20,
            1 << 20,
            0);
    SimulatedScheduler scheduler =
        new SimulatedScheduler(
            events,
            1_800_000_000_000L,
            () -> 2,
            failure -> {
              throw failure;
            });
    schedulers.put(id, scheduler);
    return new Orderer(
        decorator.apply(
            new OrdererEnvironment(
                id,
                GENESIS,
                settings,
                List.of(new BftConsensusFactory()),
                new SimulatedSigner(id),
                scheduler,
                (recipientId, message) -> sendMessage(id, recipientId, message),
                fileSystems.computeIfAbsent(id, _ -> new InMemoryFileSystem()),
                Path.of("/data"),
                random.split(),
                new OrdererMetrics(new CompositeMeterRegistry()))),
        peers.createClient(id, scheduler),
        peers.createLedgerClient(scheduler),
        new OrdererListener() {
          @Override
          public void onFinalBlock(long height, Block block) {
            recordFinalBundles(id, block);
            commitQueue.addBlock(height, block, events.getTimeMs());
            if (retainsPeerBlocks) {
              peers.addBlock(height, block);
            }
            for (int index = 0; id == ORDERER_COUNT && index < block.getPayloadsCount(); index++) {
              commitPayload(height, index, block.getPayloads(index));
            }
          }
        });
  }

  private void sendMessage(int senderId, int recipientId, OrdererMessage message) {
    double queueDelayMs =
        Math.max(0, linkIdleTimesMs[senderId] - events.getTimeMs())
            + message.getSerializedSize() / linkBytesPerMs;
    linkIdleTimesMs[senderId] = events.getTimeMs() + queueDelayMs;
    events.schedule(
        (long) queueDelayMs + SITE_DELAYS_MS[getSiteIndex(senderId)][getSiteIndex(recipientId)],
        () -> queueInboundMessage(senderId, recipientId, message));
  }

  private void queueInboundMessage(int senderId, int recipientId, OrdererMessage message) {
    Runnable delivery =
        () ->
            getScheduler(recipientId)
                .runTask(senderId, () -> receiveMessage(senderId, recipientId, message));
    double queueDelayMs =
        Math.max(0, inboundIdleTimesMs[recipientId] - events.getTimeMs())
            + message.getSerializedSize() / inboundBytesPerMs;
    inboundIdleTimesMs[recipientId] = events.getTimeMs() + queueDelayMs;
    if (queueDelayMs == 0) {
      delivery.run();
    } else {
      events.schedule((long) Math.ceil(queueDelayMs), delivery);
    }
  }

  private void receiveMessage(int senderId, int recipientId, OrdererMessage message) {
    getScheduler(recipientId).getProcessor().chargeMessage(message.getSerializedSize());
    getOrderer(recipientId).handleMessage(senderId, message);
  }

  private void submitBundle(Load load) {
    if (getScheduler(load.ordererId()).isStopped()) {
      return;
    }
    SubmitResponse response =
        getOrderer(load.ordererId()).submitBundle(load.organizationId(), createBundle(load));
    if (!load.isWaste() && response.getStatus() != SubmitResponse.Status.ACCEPTED) {
      refusedCount++;
    }
  }

  /** Returns one bundle of {@code load}, whose latency runs from now. */
  public ByteString createBundle(Load load) {
    return new ByteWriter()
        .writeUvarint(load.transactionCount())
        .writeByte(load.isWaste() ? WASTED_BUNDLE : USEFUL_BUNDLE)
        .writeUvarint(events.getTimeMs())
        .writeUvarint(
            load.isWaste()
                ? 0
                : finalityLatencies.recordSubmission(load.ordererId(), events.getTimeMs()))
        .writeRaw(new byte[load.sizeBytes()])
        .toByteString();
  }

  private void submitCopy(int transactionCount, int sizeBytes) {
    ByteString copy =
        new ByteWriter()
            .writeUvarint(transactionCount)
            .writeByte(COPIED_BUNDLE)
            .writeRaw(new byte[sizeBytes])
            .toByteString();
    var _ = getOrderer(copyingOrdererId).submitBundle(1, copy);
  }

  private void recordFinalBundles(int ordererId, Block block) {
    for (ByteString payload : block.getPayloadsList()) {
      for (ByteString bundle : Batches.decode(payload)) {
        ByteReader reader = new ByteReader(bundle);
        var _ = reader.readInt();
        if (reader.readByte() == USEFUL_BUNDLE) {
          var _ = reader.readUvarint();
          finalityLatencies.recordFinality(reader.readInt(), ordererId, events.getTimeMs());
        }
      }
    }
  }

  private void commitPayload(long height, int index, ByteString payload) {
    PayloadWaste.Builder waste = PayloadWaste.newBuilder().setHeight(height).setPayloadIndex(index);
    for (ByteString bundle : Batches.decode(payload)) {
      ByteReader reader = new ByteReader(bundle);
      int transactionCount = reader.readInt();
      int kind = reader.readByte();
      boolean isCopied = kind == USEFUL_BUNDLE && copyingOrdererId != 0;
      if (isCopied) {
        events.schedule(0, () -> submitCopy(transactionCount, bundle.size()));
      }
      if (kind == WASTED_BUNDLE || isCopied) {
        waste.setTransactionCount(waste.getTransactionCount() + transactionCount);
        waste.setSizeBytes(waste.getSizeBytes() + bundle.size());
      }
      if (kind == WASTED_BUNDLE) {
        wastedCount += transactionCount;
        wastedBytes += bundle.size();
      } else if (kind == USEFUL_BUNDLE) {
        usefulCount += transactionCount;
        latenciesMs.add(events.getTimeMs() - reader.readUvarint());
      }
    }
    unreportedWaste.add(waste.build());
  }

  private void sendReports() {
    long height = getOrderer(ORDERER_COUNT).getBlockSource().getHeight();
    long committedHeight = commitQueue.limitHeight(height, events.getTimeMs());
    orderers.forEach(
        (id, orderer) -> {
          for (int organizationId = 1;
              !faultyIds.contains(id)
                  && !getScheduler(id).isStopped()
                  && organizationId <= ORDERER_COUNT;
              organizationId++) {
            orderer.reportPeerHeight(organizationId, committedHeight);
            orderer.reportPeerWaste(organizationId, height, unreportedWaste);
          }
        });
    unreportedWaste.clear();
    events.schedule(REPORT_INTERVAL_MS, this::sendReports);
  }
}
