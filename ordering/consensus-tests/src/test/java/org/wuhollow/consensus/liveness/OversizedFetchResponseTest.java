package org.wuhollow.consensus.liveness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.node.EmptyPeers;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;
import org.wuhollow.transport.Transport;

/** An unsolicited FetchResponse with 480,000 empty entries fits into the 16 MiB request limit. */
class OversizedFetchResponseTest {
  private static final ByteString RESPONSE =
      MessageCodec.encode(
          new Message.FetchResponse(
              false,
              Certificate.ORIGIN,
              Collections.nCopies(480_000, Entry.create(EntryId.ORIGIN, ByteString.EMPTY))));

  @Test
  void decoderBoundsTheEntryCount() {
    assertThatThrownBy(() -> MessageCodec.decode(RESPONSE))
        .isInstanceOf(MalformedDataException.class);
  }

  /** Real nodes on free loopback ports. Orderers 6 and 7 only send the envelope to orderer 2. */
  @Test
  void oversizedResponsesDoNotDelayOrdering(@TempDir Path directory) throws Exception {
    var cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(7)
                .setPeersPerOrganization(1)
                .setOrdererCount(7)
                .setOrderingPlugin("bft"));
    var genesis = cluster.loadGenesisConfiguration();
    var peers = new EmptyPeers(cluster);
    List<NodeContext> contexts = new ArrayList<>();
    List<OrdererNode> nodes = new ArrayList<>();
    for (int id = 1; id <= 7; id++) {
      var nodeDirectory = cluster.getNode(genesis.findOrderer(id).getName());
      contexts.add(NodeContext.open(nodeDirectory, Clock.systemUTC(), Throwable::printStackTrace));
      nodes.add(OrdererNode.start(contexts.getLast()));
    }
    while (!nodes.stream().allMatch(node -> node.getStatus().isCurrent())) {
      Thread.sleep(10);
    }
    var envelope = new AtomicReference<OrdererEnvelope>();
    var sentCount = new AtomicInteger();
    List<Transport> transports = new ArrayList<>();
    for (int id = 7; id >= 6; id--) {
      nodes.removeLast().close();
      contexts.removeLast().close();
      var credentialFile = cluster.getNode(genesis.findOrderer(id).getName()).getCredentialFile();
      transports.add(new Transport(credentialFile, () -> genesis, Clock.systemUTC()));
      var stream =
          (ClientCallStreamObserver<OrdererEnvelope>)
              ReplicationServiceGrpc.newStub(transports.getLast().getChannel(2))
                  .withWaitForReady()
                  .replicate(createObserver());
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                while (true) {
                  OrdererEnvelope next = envelope.get();
                  if (next != null && stream.isReady()) {
                    stream.onNext(next);
                    sentCount.incrementAndGet();
                  }
                  LockSupport.parkNanos(2_000_000);
                }
              });
    }
    transports.add(
        cluster.loadOrganization(genesis.getOrganizationName(1)).openTransport(() -> genesis));
    var requests =
        OrderingServiceGrpc.newStub(transports.getLast().getChannel(1))
            .withWaitForReady()
            .submit(createObserver());
    Thread.sleep(3_000);

    measureMeanLatencyMs("no envelopes", requests, nodes.getFirst(), sentCount, 4_000);
    // The control has the same bytes, but epoch 9 makes the orderer drop it before decoding.
    envelope.set(createEnvelope(9));
    long controlMs = measureMeanLatencyMs("control", requests, nodes.getFirst(), sentCount, 8_000);
    envelope.set(createEnvelope(0));
    long decodedMs = measureMeanLatencyMs("decoded", requests, nodes.getFirst(), sentCount, 20_000);
    envelope.set(null);
    transports.forEach(Transport::close);
    nodes.forEach(OrdererNode::close);
    contexts.forEach(NodeContext::close);
    peers.close();
    assertThat(decodedMs).as("mean latency in ms").isLessThan(3 * controlMs + 50);
  }

  private static long measureMeanLatencyMs(
      String label,
      StreamObserver<SubmitRequest> requests,
      OrdererNode node,
      AtomicInteger sentCount,
      long durationMs)
      throws InterruptedException {
    List<Long> latenciesMs = new ArrayList<>();
    sentCount.set(0);
    long endTimeMs = System.currentTimeMillis() + durationMs;
    while (System.currentTimeMillis() < endTimeMs) {
      long height = node.getBlockSource().getHeight();
      long startTimeMs = System.currentTimeMillis();
      ByteString bundle = new ByteWriter().writeUvarint(1).writeUvarint(height).toByteString();
      requests.onNext(
          SubmitRequest.newBuilder().setRequestId(height + 1).setBundle(bundle).build());
      while (node.getBlockSource().getHeight() == height
          && System.currentTimeMillis() < endTimeMs + 10_000) {
        Thread.sleep(1);
      }
      latenciesMs.add(System.currentTimeMillis() - startTimeMs);
    }
    Collections.sort(latenciesMs);
    // A closed loop takes one sample per stall, so a percentile would omit the stalls.
    long meanMs = latenciesMs.stream().mapToLong(Long::longValue).sum() / latenciesMs.size();
    System.out.printf(
        "%s: %d bundles, mean %d ms, max %d ms, %d envelopes in %d ms, view %d%n",
        label,
        latenciesMs.size(),
        meanMs,
        latenciesMs.getLast(),
        sentCount.get(),
        durationMs,
        node.getStatus().consensus().view());
    return meanMs;
  }

  private static OrdererEnvelope createEnvelope(long epoch) {
    return OrdererEnvelope.newBuilder()
        .addMessages(OrdererMessage.newBuilder().setEpoch(epoch).setConsensus(RESPONSE))
        .build();
  }

  private static <T> StreamObserver<T> createObserver() {
    return new StreamObserver<>() {
      @Override
      public void onNext(T value) {}

      @Override
      public void onError(Throwable cause) {
        System.out.println("stream failed: " + cause.getMessage());
      }

      @Override
      public void onCompleted() {}
    };
  }
}
