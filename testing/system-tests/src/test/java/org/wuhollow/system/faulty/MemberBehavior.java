package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionServiceGrpc;

/** What a {@link FaultyMember} repeats against each node of the other members. */
enum MemberBehavior {
  IDLE_CONNECTIONS,
  HANDSHAKES,
  UNREAD_BLOCKS,
  UNREAD_RESPONSES,
  SMALL_REQUESTS,
  LARGE_REQUESTS,
  QUERIES,
  ENDORSEMENTS,
  SESSION_KEYS,
  LARGE_IDENTITIES;

  private static final Duration HOLD_TIME = Duration.ofSeconds(5);
  private static final int TOTAL_IDLE_SOCKET_COUNT = 8_000;
  private static final int UNREAD_STREAM_COUNT = 32;

  List<NodeDefinition> listTargets(MemberClient member) {
    boolean includesOrderers =
        this == IDLE_CONNECTIONS || this == HANDSHAKES || this == UNREAD_BLOCKS;
    return Stream.concat(
            member.getConfiguration().getPeers().stream(),
            includesOrderers ? member.getConfiguration().getOrderers().stream() : Stream.empty())
        .filter(node -> node.getOrganizationId() != member.getOrganizationId())
        .toList();
  }

  void runRound(MemberClient member, NodeDefinition node)
      throws IOException, StatusException, InterruptedException {
    SessionRequest.Builder request = SessionRequest.newBuilder().setRequestId(1);
    switch (this) {
      case IDLE_CONNECTIONS ->
          holdSockets(node, TOTAL_IDLE_SOCKET_COUNT / listTargets(member).size());
      case HANDSHAKES -> reconnect(member.createClientChannel(node));
      case UNREAD_BLOCKS -> leaveBlocksUnread(member.createNodeChannel(node));
      case UNREAD_RESPONSES ->
          leaveResponsesUnread(
              request.setEndorse(member.getProposals()).build(), member.createClientChannel(node));
      case SMALL_REQUESTS ->
          member.sendRequests(
              node, request.setConfiguration(ConfigurationRequest.getDefaultInstance()), 5_000);
      case LARGE_REQUESTS -> {
        request.getEndorseBuilder().setSession(ByteString.copyFrom(new byte[4 << 20]));
        member.sendRequests(node, request.setMinHeight(Long.MAX_VALUE), 4);
      }
      case QUERIES -> member.sendRequests(node, request.setQuery(member.signQueries()), 8);
      case ENDORSEMENTS -> member.sendRequests(node, request.setEndorse(member.getProposals()), 16);
      case SESSION_KEYS -> member.sendRequests(node, request.setEndorse(signSession(member)), 1);
      case LARGE_IDENTITIES ->
          member.sendRequests(node, request.setEndorse(member.signAsLargeIdentities()), 16);
    }
  }

  private static EndorseRequest.Builder signSession(MemberClient member) {
    return EndorseRequest.newBuilder()
        .setSession(
            SessionSignature.sign(
                    SigningKey.generate(), member.getConfiguration().getNetworkId(), List.of())
                .encode());
  }

  private static void holdSockets(NodeDefinition node, int socketCount)
      throws IOException, InterruptedException {
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < socketCount) {
        sockets.add(new Socket(InetAddress.getAllByName(node.getHost())[0], node.getPort()));
        // A reset leaves no port in TIME_WAIT.
        sockets.getLast().setSoLinger(true, 0);
      }
      Thread.sleep(HOLD_TIME);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static void reconnect(ManagedChannel channel) throws StatusException {
    try {
      var _ =
          DeliveryServiceGrpc.newBlockingV2Stub(channel).getHead(HeadRequest.getDefaultInstance());
    } finally {
      channel.shutdownNow();
    }
  }

  private static void leaveBlocksUnread(ManagedChannel channel) throws InterruptedException {
    try {
      for (int index = 0; index < UNREAD_STREAM_COUNT; index++) {
        var _ =
            DeliveryServiceGrpc.newBlockingStub(channel)
                .deliver(DeliverRequest.newBuilder().setStartHeight(1).build());
      }
      Thread.sleep(HOLD_TIME);
    } finally {
      channel.shutdownNow();
    }
  }

  /** Returns only when the peer ends a session or the connection. */
  private static void leaveResponsesUnread(SessionRequest request, ManagedChannel channel)
      throws StatusException, InterruptedException {
    try {
      var sessions =
          Stream.generate(SessionServiceGrpc.newBlockingV2Stub(channel)::openSession)
              .limit(UNREAD_STREAM_COUNT)
              .toList();
      while (true) {
        for (var session : sessions) {
          if (!session.write(request)) {
            return;
          }
        }
      }
    } finally {
      channel.shutdownNow();
    }
  }
}
