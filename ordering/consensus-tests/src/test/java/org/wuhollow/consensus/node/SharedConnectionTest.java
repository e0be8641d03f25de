package org.wuhollow.consensus.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.protocol.replication.ChainStatus;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.ReplicateResponse;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;

/** A real orderer 2 against a scripted orderer 1, which has the lower ID. */
class SharedConnectionTest {
  private static final long TIMEOUT_SECONDS = 120;

  @TempDir Path directory;

  /** The envelopes of orderer 2's own call. */
  private final BlockingQueue<OrdererEnvelope> requests = new LinkedBlockingQueue<>();

  /** The envelopes that orderer 2 sends on orderer 1's call. */
  private final BlockingQueue<OrdererEnvelope> responses = new LinkedBlockingQueue<>();

  private final BlockingQueue<StreamObserver<ReplicateResponse>> calls =
      new LinkedBlockingQueue<>();
  private NodeContext scriptedContext;
  private NodeContext context;
  private OrdererNode node;
  private StreamObserver<OrdererEnvelope> scriptedCall;

  @BeforeEach
  void startOrderers() throws IOException {
    ClusterDirectory cluster = NetworkGenerator.generate(directory, new NetworkSpecification());
    scriptedContext = NodeContext.open(cluster.getNode("orderer1"));
    scriptedContext.startServer(
        List.of(
            new ReplicationServiceGrpc.ReplicationServiceImplBase() {
              @Override
              public StreamObserver<OrdererEnvelope> replicate(
                  StreamObserver<ReplicateResponse> call) {
                calls.add(call);
                return EmptyPeers.createObserver(requests::add);
              }
            }));
    context = NodeContext.open(cluster.getNode("orderer2"));
    node = OrdererNode.start(context);
    scriptedCall =
        ReplicationServiceGrpc.newStub(scriptedContext.getTransport().getChannel(2))
            .withWaitForReady()
            .replicate(
                EmptyPeers.createObserver(response -> responses.add(response.getEnvelope())));
  }

  @AfterEach
  void stopOrderers() {
    node.close();
    context.close();
    scriptedContext.close();
  }

  @Test
  void sendsOnTheCallThatEchoesItsTokenUntilThatCallEnds() throws Exception {
    long token = takeNext(requests).getOfferedToken();
    scriptedCall.onNext(createStatus(/* nonce= */ 7).setEchoedToken(token).build());
    waitForEchoedNonce(responses, 7);

    scriptedCall.onNext(createStatus(/* nonce= */ 9).build());
    scriptedCall.onCompleted();
    waitForEchoedNonce(requests, 9);
  }

  /** Release 0.4.0 echoes no token, and a copy at another address can have an earlier one. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void sendsNothingToACallerWithoutItsToken(long echoedToken) throws Exception {
    scriptedCall.onNext(createStatus(/* nonce= */ 7).setEchoedToken(echoedToken).build());
    waitForEchoedNonce(requests, 7);
    assertThat(responses).isEmpty();
  }

  @Test
  void readsTheResponsesOfItsOwnCall() throws Exception {
    StreamObserver<ReplicateResponse> call = takeNext(calls);
    for (long nonce : List.of(7L, 9L)) {
      call.onNext(ReplicateResponse.newBuilder().setEnvelope(createStatus(nonce)).build());
      waitForEchoedNonce(requests, nonce);
    }
  }

  private static OrdererEnvelope.Builder createStatus(long nonce) {
    return OrdererEnvelope.newBuilder()
        .addMessages(
            OrdererMessage.newBuilder().setChainStatus(ChainStatus.newBuilder().setNonce(nonce)));
  }

  private static void waitForEchoedNonce(BlockingQueue<OrdererEnvelope> envelopes, long nonce)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (takeNext(envelopes).getMessagesList().stream()
        .noneMatch(message -> message.getChainStatus().getEchoedNonce() == nonce)) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for the echo").isPositive();
    }
  }

  private static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(element).as("element within the timeout").isNotNull();
    return element;
  }
}
