package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;

/** A peer of one of 10 members searches among the others, which have 2 peers each. */
class SourceSearchTest {
  private static final int HEIGHT = 100;

  private final ResourceStack resources = new ResourceStack();
  private final Set<NodeDefinition> askedPeers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> silentMemberIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> laggingMemberIds = ConcurrentHashMap.newKeySet();
  private NodeContext self;
  private PeerConnections connections;
  private PeerSurvey survey;

  @BeforeEach
  void startPeers(@TempDir Path directory) throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(10)
                .setPeersPerOrganization(2)
                .setOrdererCount(1));
    for (NodeDefinition peer : cluster.loadGenesisConfiguration().getPeers()) {
      NodeContext context = NodeContext.open(cluster.getNode(peer.getName()));
      resources.push(context);
      context.startServer(List.of(new Source(peer)));
      self = self == null ? context : self;
    }
    connections = new PeerConnections(self.getTransport());
    resources.push(connections);
    survey = new PeerSurvey(self.getNodeId(), self::getConfiguration, connections);
  }

  @AfterEach
  void closeNodes() {
    resources.close();
  }

  /** A pause of the test's process can add spare calls, so it is repeated on warm connections. */
  private void assertAskedPeerCount(int expectedCount, Search search) throws Exception {
    int attemptCount = 0;
    do {
      askedPeers.clear();
      search.runSearch();
    } while (askedPeers.size() > expectedCount && ++attemptCount < 5);
    assertThat(askedPeers).hasSize(expectedCount);
  }

  @Test
  void checkForUpdatesAsksOnePeerOfJustOverAThirdOfTheMembers() throws Exception {
    var learner = new ConfigurationLearner(self, connections, survey);

    assertAskedPeerCount(4, () -> learner.learnConfiguration(_ -> false));

    assertThat(askedPeers)
        .extracting(NodeDefinition::getOrganizationId)
        .containsExactlyInAnyOrder(2, 3, 4, 5);
  }

  @Test
  void replayAsksOnlyAsManyPeersAsItUses() throws Exception {
    assertAskedPeerCount(5, () -> assertThat(survey.findReplaySources(1, HEIGHT)).hasSize(5));
  }

  @Test
  void replayFindsHoldersBehindSilentAndLaggingPeers() throws Exception {
    silentMemberIds.addAll(List.of(1, 2, 3));
    laggingMemberIds.addAll(List.of(4, 5));

    assertThat(survey.findReplaySources(1, HEIGHT))
        .hasSize(5)
        .allMatch(peer -> peer.getOrganizationId() > 5);
  }

  private interface Search {
    void runSearch() throws InterruptedException;
  }

  private final class Source extends RecoveryServiceGrpc.RecoveryServiceImplBase {
    private final NodeDefinition peer;

    Source(NodeDefinition peer) {
      this.peer = peer;
    }

    @Override
    public void describeLedger(
        DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
      askedPeers.add(peer);
      if (!silentMemberIds.contains(peer.getOrganizationId())) {
        responses.onNext(
            LedgerDescription.newBuilder()
                .setIsReady(true)
                .setFirstHeight(1)
                .setHeight(laggingMemberIds.contains(peer.getOrganizationId()) ? 1 : HEIGHT)
                .build());
        responses.onCompleted();
      }
    }
  }
}
