package org.wuhollow.consensus.liveness;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.wuhollow.consensus.bft.BftConsensusFactory;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererListener;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.StorageAck;
import org.wuhollow.simulation.SimulatedMembers;
import org.wuhollow.simulation.SimulatedPeers;
import org.wuhollow.simulation.SimulatedScheduler;
import org.wuhollow.simulation.SimulatedSigner;
import org.wuhollow.testsupport.EventQueue;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * Seven unmodified orderers with default settings and WideAreaCluster's delays, in simulated time.
 * Tests filter messages and sign only as the orderers in {@link #FAULTY_IDS}.
 */
final class ScriptedCluster {
  static final List<Integer> CORRECT_IDS = List.of(1, 2, 3, 4, 5);
  static final List<Integer> FAULTY_IDS = List.of(6, 7);
  static final int FAULTY_LANE_ID = 7;
  static final NetworkConfiguration GENESIS = SimulatedMembers.createGenesis(7, _ -> {});
  private static final int[][] SITE_DELAYS_MS = {
    {0, 10, 20, 30}, {10, 0, 15, 25}, {20, 15, 0, 20}, {30, 25, 20, 0}
  };

  interface MessageFilter {
    boolean isDelivered(int senderId, int recipientId, OrdererMessage message);
  }

  final EventQueue events = new EventQueue();
  final SimulatedPeers peers = new SimulatedPeers(events);
  final SimpleMeterRegistry meterRegistry = new SimpleMeterRegistry();
  final Map<Integer, Orderer> orderers = new TreeMap<>();
  final Map<Integer, InMemoryFileSystem> disks = new TreeMap<>();

  /** From submission to the final block at the orderer that admitted the bundle. */
  final List<Long> latenciesMs = new ArrayList<>();

  MessageFilter filter = (_, _, _) -> true;
  int submittedCount;
  int refusedCount;

  private final Map<Integer, SimulatedScheduler> schedulers = new TreeMap<>();
  private final Map<BatchDescriptor, Map<Integer, StorageAck>> acks = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private final BiFunction<Integer, ConsensusApplication, ConsensusApplication> decorator;

  ScriptedCluster() {
    this((_, application) -> application);
  }

  ScriptedCluster(BiFunction<Integer, ConsensusApplication, ConsensusApplication> decorator) {
    this.decorator = decorator;
    for (int id = 1; id <= 7; id++) {
      restartOrderer(id, new InMemoryFileSystem());
    }
    waitUntil(() -> orderers.values().stream().allMatch(each -> each.getStatus().isCurrent()));
  }

  void restartOrderer(int id, InMemoryFileSystem disk) {
    if (schedulers.containsKey(id)) {
      schedulers.get(id).stop();
      disk.crash();
    }
    var scheduler =
        new SimulatedScheduler(
            events,
            1_800_000_000_000L,
            () -> 2,
            failure -> {
              throw failure;
            });
    schedulers.put(id, scheduler);
    disks.put(id, disk);
    ConsensusFactory factory =
        new ConsensusFactory() {
          @Override
          public String getName() {
            return "bft";
          }

          @Override
          public Consensus create(ConsensusContext context, ConsensusApplication application) {
            return new BftConsensusFactory().create(context, decorator.apply(id, application));
          }
        };
    var environment =
        new OrdererEnvironment(
            id,
            GENESIS,
            OrdererSettings.DEFAULT,
            List.of(factory),
            new SimulatedSigner(id),
            scheduler,
            (recipientId, message) -> {
              if (filter.isDelivered(id, recipientId, message)) {
                sendMessage(id, recipientId, message);
              }
            },
            disk,
            Path.of("/data"),
            random.split(),
            new OrdererMetrics(meterRegistry));
    var listener =
        new OrdererListener() {
          @Override
          public void onFinalBlock(long height, Block block) {
            recordLatencies(id, block);
          }
        };
    orderers.put(
        id,
        new Orderer(
            environment,
            peers.createClient(id, scheduler),
            peers.createLedgerClient(scheduler),
            listener));
    orderers.get(id).start();
  }

  void sendMessage(int senderId, int recipientId, OrdererMessage message) {
    events.schedule(
        SITE_DELAYS_MS[(senderId - 1) / 2][(recipientId - 1) / 2],
        () -> {
          var collected = acks.get(message.getAcknowledgement().getBatch());
          if (collected != null) {
            collected.put(senderId, message.getAcknowledgement().getAck());
          }
          orderers.get(recipientId).handleMessage(senderId, message);
        });
  }

  void broadcastConsensusMessage(int senderId, Message message) {
    var wrapped = OrdererMessage.newBuilder().setConsensus(MessageCodec.encode(message)).build();
    orderers.keySet().forEach(id -> sendMessage(senderId, id, wrapped));
  }

  /**
   * Sends a batch of the faulty lane to {@code holderIds} only, and collects their
   * acknowledgements.
   */
  BatchDescriptor sendFaultyBatch(long incarnation, long sequence, List<Integer> holderIds) {
    ByteString payload = Batches.encode(List.of(createBundle(0)));
    BatchDescriptor batch =
        Certificates.describeBatch(new BatchId(0, FAULTY_LANE_ID, incarnation, sequence), payload);
    Map<Integer, StorageAck> collected = new TreeMap<>();
    for (int id : FAULTY_IDS) {
      ByteString signature =
          new SimulatedSigner(id)
              .sign(SignatureDomain.BATCH_ACKNOWLEDGEMENT, Certificates.encodeStatement(batch, 0));
      collected.put(id, StorageAck.newBuilder().setOrdererId(id).setSignature(signature).build());
    }
    acks.put(batch, collected);
    var message =
        OrdererMessage.newBuilder()
            .setBatch(BatchPayload.newBuilder().setBatch(batch).setPayload(payload))
            .build();
    holderIds.forEach(id -> sendMessage(FAULTY_LANE_ID, id, message));
    return batch;
  }

  void sendCertificate(BatchDescriptor batch, List<Integer> recipientIds) {
    if (acks.get(batch).size() != 5) {
      waitUntil(() -> acks.get(batch).size() == 5);
    }
    var certificate =
        BatchCertificate.newBuilder().setBatch(batch).addAllAcks(acks.get(batch).values());
    var message = OrdererMessage.newBuilder().setCertificate(certificate).build();
    recipientIds.forEach(id -> sendMessage(FAULTY_LANE_ID, id, message));
  }

  /** Changes views with false rejoin requests of orderer 7 until {@code leaderId} leads. */
  void selectLeader(int leaderId) {
    while (getLeaderId() != leaderId) {
      long nextView = getView() + 1;
      broadcastConsensusMessage(7, new Message.RejoinRequest(1, nextView));
      waitUntil(() -> getView() >= nextView);
      events.runFor(300);
    }
  }

  /** Submits {@code bundlesPerSecond} at each of {@code ordererIds}, with Poisson arrivals. */
  void addLoad(List<Integer> ordererIds, int bundlesPerSecond, long durationMs) {
    for (int id : ordererIds) {
      for (double timeMs = 0;
          timeMs < durationMs;
          timeMs += random.nextExponential() * 1000 / bundlesPerSecond) {
        events.schedule((long) timeMs, () -> submitBundle(id));
      }
    }
  }

  void submitBundle(int ordererId) {
    submittedCount++;
    var response = orderers.get(ordererId).submitBundle(1, createBundle(ordererId));
    refusedCount += response.getStatus() == SubmitResponse.Status.ACCEPTED ? 0 : 1;
  }

  long getLatencyPercentileMs(int percent) {
    return latenciesMs.stream().sorted().toList().get(latenciesMs.size() * percent / 100);
  }

  boolean isFinalAtAllCorrectOrderers(BatchDescriptor batch) {
    return CORRECT_IDS.stream()
        .map(id -> orderers.get(id).getBlockSource().getHeadHeader())
        .allMatch(
            head ->
                head != null
                    && ChainTip.ofHeader(head.getHeader())
                        .getCursors()
                        .hasPassed(BatchId.of(batch)));
  }

  long getView() {
    return orderers.get(3).getStatus().consensus().view();
  }

  int getLeaderId() {
    return orderers.get(3).getStatus().consensus().leaderId();
  }

  long getMaxHeight() {
    return CORRECT_IDS.stream()
        .mapToLong(id -> orderers.get(id).getBlockSource().getHeight())
        .max()
        .orElseThrow();
  }

  void waitUntil(BooleanSupplier condition) {
    if (!events.runUntil(condition, 30_000)) {
      throw new IllegalStateException("a precondition of the test is false after 30000 ms");
    }
  }

  private ByteString createBundle(int ordererId) {
    return new ByteWriter()
        .writeUvarint(1)
        .writeUvarint(ordererId)
        .writeUvarint(events.getTimeMs())
        .toByteString();
  }

  private void recordLatencies(int ordererId, Block block) {
    if (BlockHeader.decode(block.getSignedHeader().getHeader()).kind()
        != BlockHeader.Kind.BATCHES) {
      return;
    }
    for (ByteString payload : block.getPayloadsList()) {
      for (ByteString bundle : Batches.decode(payload)) {
        ByteReader reader = new ByteReader(bundle);
        reader.readInt();
        if (reader.readInt() == ordererId) {
          latenciesMs.add(events.getTimeMs() - reader.readUvarint());
        }
      }
    }
  }
}
