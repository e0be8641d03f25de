package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.OrdererSigner;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.simulation.SimulatedProcessor;
import org.wuhollow.simulation.SimulatedScheduler;
import org.wuhollow.simulation.WideAreaCluster;
import org.wuhollow.simulation.WideAreaCluster.Load;

/**
 * A {@link WideAreaCluster} at 12,000 transactions a second, in which messages and signatures take
 * CPU time, and the peers commit 40,000 a second. A client takes a refused bundle to the next
 * orderer.
 */
final class PeakScenario {
  static final int ORDERER_COUNT = 7;

  private static final int[] RATES_BY_ORGANIZATION = {3_600, 2_400, 1_800, 1_500, 1_200, 900, 600};
  private static final int BUNDLE_TRANSACTION_COUNT = 20;
  private static final int CLIENT_SOURCE_ID = -1;
  private static final long RETRY_DELAY_MS = 100;
  private static final double SIGNATURE_MICROS = 15;
  private static final double VERIFICATION_MICROS = 60;

  /** A new process takes this many times the CPU time, and is warm after as many times 4 s. */
  private static final int COLD_COST_FACTOR = 6;

  final WideAreaCluster cluster;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Map<Integer, Long> sendDelaysMsByOrderer = new HashMap<>();
  final Map<OrdererMessage.BodyCase, Long> messageCounts =
      new EnumMap<>(OrdererMessage.BodyCase.class);
  private final Map<Integer, Long> voteDelaysMsByOrderer = new HashMap<>();
  private final SplittableRandom random;
  private final int transactionBytes;
  private int refusedCount;

  PeakScenario(int seed, int transactionBytes) {
    this.transactionBytes = transactionBytes;
    random = new SplittableRandom(seed);
    cluster = new WideAreaCluster(Set.of(), seed, this::decorateEnvironment);
    cluster.getCommitQueue().setTransactionsPerSecond(40_000);
    for (int id = 1; id <= ORDERER_COUNT; id++) {
      getProcessor(id).setCostFactor(1);
      offerLoad(id);
    }
    runFor(2_000 + 53L * seed);
  }

  void runFor(long durationMs) {
    cluster.getEvents().runFor(durationMs);
  }

  SimulatedProcessor getProcessor(int ordererId) {
    return cluster.getScheduler(ordererId).getProcessor();
  }

  /** A shorter delay than before would reorder the messages. */
  void delayMessagesOf(int ordererId, long delayMs) {
    sendDelaysMsByOrderer.put(ordererId, delayMs);
  }

  void delayVotesOf(int ordererId, long delayMs) {
    voteDelaysMsByOrderer.put(ordererId, delayMs);
  }

  void restartCold(int ordererId) {
    cluster.restartOrderer(ordererId);
    SimulatedProcessor processor = getProcessor(ordererId);
    for (int step = 0; step < COLD_COST_FACTOR; step++) {
      int costFactor = COLD_COST_FACTOR - step;
      cluster.getEvents().schedule(4_000L * step, () -> processor.setCostFactor(costFactor));
    }
  }

  /** Returns how often a running orderer that was current has refused a bundle. */
  int getRefusedCount() {
    return refusedCount;
  }

  long countEvents(String event) {
    return (long) meters.counter("wuhollow.orderer.events", "event", event).count();
  }

  long countMessages(OrdererMessage.BodyCase kind) {
    return messageCounts.getOrDefault(kind, 0L);
  }

  long countVerifications() {
    return (long) meters.counter("wuhollow.orderer.verifications").count();
  }

  ConsensusStatus getConsensusStatus(int ordererId) {
    return Objects.requireNonNull(cluster.getOrderer(ordererId).getStatus().consensus());
  }

  long getView() {
    return IntStream.rangeClosed(1, ORDERER_COUNT)
        .mapToLong(id -> getConsensusStatus(id).view())
        .max()
        .orElseThrow();
  }

  /** Returns the highest p99 of a second's bundles. */
  long computeWorstP99Ms(long startTimeMs, int durationS) {
    return LongStream.of(computeP99sMs(startTimeMs, durationS)).max().orElseThrow();
  }

  long[] computeP99sMs(long startTimeMs, int durationS) {
    return LongStream.range(0, durationS)
        .map(second -> startTimeMs + 1_000 * second)
        .map(timeMs -> cluster.getFinalityLatencies().computeP99Ms(timeMs, timeMs + 1_000))
        .toArray();
  }

  private void offerLoad(int organizationId) {
    double bundlesPerMs =
        RATES_BY_ORGANIZATION[organizationId - 1] / (1000.0 * BUNDLE_TRANSACTION_COUNT);
    for (double timeMs = random.nextExponential() / bundlesPerMs;
        timeMs < 100;
        timeMs += random.nextExponential() / bundlesPerMs) {
      cluster.getEvents().schedule((long) timeMs, () -> submitNewBundle(organizationId));
    }
    cluster.getEvents().schedule(100, () -> offerLoad(organizationId));
  }

  private void submitNewBundle(int organizationId) {
    int sizeBytes = BUNDLE_TRANSACTION_COUNT * transactionBytes;
    submitBundle(
        organizationId,
        organizationId,
        cluster.createBundle(
            new Load(
                organizationId, organizationId, 1, BUNDLE_TRANSACTION_COUNT, sizeBytes, false)));
  }

  private void submitBundle(int organizationId, int preferredId, ByteString bundle) {
    int ordererId =
        IntStream.range(0, ORDERER_COUNT)
            .map(step -> (preferredId - 1 + step) % ORDERER_COUNT + 1)
            .filter(this::isServing)
            .findFirst()
            .orElse(0);
    if (ordererId == 0) {
      return;
    }
    Runnable submit =
        () -> {
          SubmitResponse response =
              cluster.getOrderer(ordererId).submitBundle(organizationId, bundle);
          if (response.getStatus() != SubmitResponse.Status.ACCEPTED) {
            refusedCount++;
            cluster
                .getEvents()
                .schedule(
                    Math.max(RETRY_DELAY_MS, response.getRetryAfterMs()),
                    () -> submitBundle(organizationId, ordererId + 1, bundle));
          }
        };
    cluster.getScheduler(ordererId).runTask(CLIENT_SOURCE_ID, submit);
  }

  private boolean isServing(int ordererId) {
    return !cluster.getScheduler(ordererId).isStopped()
        && cluster.getOrderer(ordererId).getStatus().isCurrent();
  }

  private OrdererEnvironment decorateEnvironment(OrdererEnvironment environment) {
    SimulatedProcessor processor = ((SimulatedScheduler) environment.scheduler()).getProcessor();
    return new OrdererEnvironment(
        environment.selfId(),
        environment.genesisConfiguration(),
        environment.settings().withRetainedSegmentCount(1_000),
        environment.consensusFactories(),
        new ChargingSigner(environment.signer(), processor),
        environment.scheduler(),
        (recipientId, message) -> {
          processor.chargeMessage(message.getSerializedSize());
          sendMessage(environment, recipientId, message);
        },
        environment.fileSystem(),
        environment.dataDirectory(),
        environment.random(),
        new OrdererMetrics(meters));
  }

  private void sendMessage(OrdererEnvironment sender, int recipientId, OrdererMessage message) {
    messageCounts.merge(message.getBodyCase(), 1L, Long::sum);
    Long delayMs = sendDelaysMsByOrderer.get(sender.selfId());
    if (delayMs == null && message.hasConsensus()) {
      delayMs = voteDelaysMsByOrderer.get(sender.selfId());
    }
    if (delayMs == null) {
      sender.sender().send(recipientId, message);
    } else {
      cluster.getEvents().schedule(delayMs, () -> sender.sender().send(recipientId, message));
    }
  }

  private record ChargingSigner(OrdererSigner signer, SimulatedProcessor processor)
      implements OrdererSigner {
    @Override
    public ByteString sign(SignatureDomain domain, ByteString payload) {
      processor.chargeMicros(SIGNATURE_MICROS);
      return signer.sign(domain, payload);
    }

    @Override
    public boolean verify(
        NetworkConfiguration configuration,
        int ordererId,
        SignatureDomain domain,
        ByteString payload,
        ByteString signature) {
      processor.chargeMicros(VERIFICATION_MICROS);
      return signer.verify(configuration, ordererId, domain, payload, signature);
    }

    @Override
    public BlockHeader verifyFinalHeader(NetworkConfiguration configuration, SignedHeader signed) {
      processor.chargeMicros(VERIFICATION_MICROS * signed.getSignaturesCount());
      return signer.verifyFinalHeader(configuration, signed);
    }
  }
}
