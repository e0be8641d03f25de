package org.wuhollow.cli.warmup;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.transport.Transport;

/**
 * Sends a {@link ScratchNetwork} what a steady load lacks: new and aborted connections, large
 * messages, slow readers, old blocks, failing calls and many clients. The JIT compiler omits each
 * branch that it has never seen taken, and the first such event would return the busiest methods to
 * the interpreter. See journal/member-budgets.md.
 */
final class UncommonTraffic {
  private static final Duration ROUND_PAUSE = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int UNREAD_STREAM_COUNT = 2;
  private static final int UNREAD_BLOCK_COUNT = 50;
  private static final int IDLE_SESSION_COUNT = 8;
  private static final int SMALL_REQUEST_COUNT = 100;

  private final ByteString largeValue = ByteString.copyFrom(new byte[2 << 20]);
  private final ClusterDirectory cluster;
  private final NetworkConfiguration configuration;

  UncommonTraffic(ClusterDirectory cluster) throws IOException {
    this.cluster = cluster;
    configuration = cluster.loadGenesisConfiguration();
  }

  void sendUntil(BooleanSupplier isDone)
      throws IOException, InterruptedException, ExecutionException {
    List<NodeDefinition> peers = configuration.getPeers();
    var credentialFile = cluster.getNode(peers.getFirst().getName()).getCredentialFile();
    try (var transport = new Transport(credentialFile, () -> configuration, Clock.systemUTC())) {
      openIdleSessions(transport.getChannel(peers.getFirst().getId()));
      for (int round = 0; !isDone.getAsBoolean(); round++) {
        NodeDefinition peer = peers.get(round % peers.size());
        ManagedChannel peerChannel = transport.createChannel(peer.getId());
        ManagedChannel ordererChannel =
            transport.createChannel(configuration.getOrderers().getFirst().getId());
        try {
          resetConnection(peer);
          leaveBlocksUnread(peerChannel);
          leaveBlocksUnread(ordererChannel);
          sendSessionRequests(peerChannel);
          submitOperations(configuration.getOrganizationName(peer.getOrganizationId()), round);
        } catch (StatusException _) {
          // A timeout of a cold node is uncommon traffic too.
        } finally {
          peerChannel.shutdownNow();
          ordererChannel.shutdownNow();
        }
        Thread.sleep(ROUND_PAUSE);
      }
    }
  }

  /** With this many clients, the peer has its member's load pass through its collector. */
  private static void openIdleSessions(Channel channel) {
    for (int index = 0; index < IDLE_SESSION_COUNT; index++) {
      var _ = SessionServiceGrpc.newBlockingV2Stub(channel).openSession();
    }
  }

  private static void resetConnection(NodeDefinition node) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), node.getPort())) {
      socket.setSoLinger(true, 0);
    }
  }

  private static void leaveBlocksUnread(ManagedChannel channel) throws StatusException {
    var stub = DeliveryServiceGrpc.newBlockingV2Stub(channel).withDeadlineAfter(TIMEOUT);
    var _ = stub.getHead(HeadRequest.getDefaultInstance());
    var request = DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(UNREAD_BLOCK_COUNT);
    for (int index = 0; index < UNREAD_STREAM_COUNT; index++) {
      var _ = stub.deliver(request.build());
    }
  }

  private void sendSessionRequests(ManagedChannel channel)
      throws StatusException, InterruptedException {
    var stub = SessionServiceGrpc.newBlockingV2Stub(channel).withDeadlineAfter(TIMEOUT);
    SessionRequest.Builder request = SessionRequest.newBuilder().setRequestId(1);
    var malformed = EndorseRequest.newBuilder().addProposals(SignedProposal.getDefaultInstance());
    List<SessionRequest> smallRequests =
        List.of(
            request.setConfiguration(ConfigurationRequest.getDefaultInstance()).build(),
            request.setQuery(QueryRequest.getDefaultInstance()).build(),
            request.setEndorse(EndorseRequest.getDefaultInstance()).build(),
            request.setEndorse(malformed).build());
    request.setEndorse(EndorseRequest.newBuilder().setSession(largeValue));
    SessionRequest largeRequest = request.setMinHeight(Long.MAX_VALUE).build();

    var waitingSession = stub.openSession();
    var _ = waitingSession.write(largeRequest);
    var session = stub.openSession();
    for (int index = 0; index < SMALL_REQUEST_COUNT; index++) {
      var _ = session.write(smallRequests.get(index % smallRequests.size()));
    }
    for (int index = 0; index < SMALL_REQUEST_COUNT; index++) {
      var _ = session.read();
    }
    var _ = session.write(largeRequest);
    session.cancel("the warm-up cancels a partly sent request", null);
  }

  private void submitOperations(String organizationName, int round)
      throws IOException, InterruptedException, ExecutionException {
    var path = cluster.getOrganizationPath(organizationName);
    ClientIdentity admin = ClientIdentity.load(path, ClientIdentity.ADMIN_NAME);
    String name = "warm" + round;
    String publicKey = SigningKey.generate().getVerifyingKey().toHex();
    Operation enrollment =
        Operation.of(admin, "identity", "enroll", Map.of("name", name, "public_key", publicKey));
    Operation rejected =
        Operation.of(admin, "identity", "enroll", Map.of("name", name, "public_key", "none"));
    try (LedgerClient client = LedgerClient.open(path)) {
      CompletableFuture.allOf(
              client.submit(enrollment.withTimeout(TIMEOUT)),
              client.submit(enrollment.withTimeout(TIMEOUT).withGeneratedReference()),
              client.submit(rejected.withTimeout(TIMEOUT).withReference(name)),
              client.cancel(admin, name + "-cancelled", TIMEOUT))
          .get();
    }
  }
}
