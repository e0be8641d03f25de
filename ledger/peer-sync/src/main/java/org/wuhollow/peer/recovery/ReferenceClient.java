package org.wuhollow.peer.recovery;

import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.run.OrganizationPeers;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;
import org.wuhollow.protocol.ReferenceServiceGrpc;

/** Calls reference services over its own connections, since one copy can take minutes. */
final class ReferenceClient implements OrganizationPeers {
  /** Sustains a source's rate limit at a round trip of 60 ms. */
  private static final int WINDOW_PARTS = 4;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final PeerConnections connections;
  private final PeerSurvey survey;

  ReferenceClient(NodeContext context) {
    connections = new PeerConnections(context.getTransport());
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
  }

  @Override
  public List<NodeDefinition> listPeers() {
    List<NodeDefinition> peers = new ArrayList<>(survey.listOwnPeers());
    // The first may be hashing a snapshot for this peer, and the last takes most endorsements.
    if (peers.size() > 2) {
      Collections.swap(peers, 0, 1);
    }
    return peers;
  }

  @Override
  public boolean readPages(
      NodeDefinition peer,
      int requestCount,
      IntFunction<ReadReferencePagesRequest> requests,
      ResponseConsumer consumer)
      throws IOException, InterruptedException {
    try {
      new ParallelDownload(connections, List.of(peer), WINDOW_PARTS)
          .downloadParts(
              requestCount, index -> createCall(requests.apply(index)), consumer::acceptResponse);
      return true;
    } catch (SourcesUnavailableException e) {
      return false;
    }
  }

  @Override
  public void closeConnections() {
    connections.close();
  }

  private static PeerConnections.Call<ReferencePages> createCall(
      ReadReferencePagesRequest request) {
    return stub ->
        ClientCalls.blockingUnaryCall(
            stub.getChannel(),
            ReferenceServiceGrpc.getReadReferencePagesMethod(),
            stub.getCallOptions().withDeadlineAfter(REQUEST_TIMEOUT),
            request);
  }
}
