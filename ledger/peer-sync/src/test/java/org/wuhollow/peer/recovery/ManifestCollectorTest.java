package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PrepareSnapshotRequest;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;

/**
 * Collects from scripted signers of three organizations, of which the first and one other must
 * sign. Simulated time advances by 40 s per poll.
 */
class ManifestCollectorTest {
  private static final long HEIGHT = 7;
  private static final long STATE_BYTES = 1_600_000_000L;
  private static final long POLL_SECONDS = 40;

  private enum Behavior {
    SIGNS,
    SIGNS_AFTER_80_SECONDS,
    SIGNS_ANOTHER_MANIFEST,
    SIGNS_OVERSIZED_MANIFEST,
    REPORTS_PROGRESS_FOREVER
  }

  private final List<NodeContext> contexts = new ArrayList<>();
  private final AtomicLong nowSeconds = new AtomicLong();
  @TempDir private Path directory;
  private NetworkConfiguration genesis;
  private NetworkConfiguration latest;
  private ClusterDirectory cluster;
  private List<NodeDefinition> peers;
  private PeerConnections connections;

  @AfterEach
  void stopSigners() {
    connections.close();
    contexts.forEach(NodeContext::close);
  }

  @Test
  void stallingSignersTimeOutSoonAfterTheOwnPeerHasSigned() throws Exception {
    startSigners(
        Behavior.SIGNS, Behavior.REPORTS_PROGRESS_FOREVER, Behavior.REPORTS_PROGRESS_FOREVER);

    assertAttemptFailsAt(80);
    assertThat(peers).filteredOn(connections::hasFailedRecently).isEqualTo(peers.subList(1, 3));
  }

  @Test
  void stallingOwnPeerTimesOutSoonAfterEnoughOthersHaveSigned() throws Exception {
    startSigners(Behavior.REPORTS_PROGRESS_FOREVER, Behavior.SIGNS, Behavior.SIGNS);

    assertAttemptFailsAt(80);
    assertThat(peers).filteredOn(connections::hasFailedRecently).containsExactly(peers.getFirst());
  }

  @Test
  void oneForeignSignerCannotShortenTheTimeout() throws Exception {
    startSigners(
        Behavior.REPORTS_PROGRESS_FOREVER,
        Behavior.SIGNS_ANOTHER_MANIFEST,
        Behavior.REPORTS_PROGRESS_FOREVER);

    assertAttemptFailsAt(160);
  }

  @Test
  void stallingSpareSignerCausesNoDelay() throws Exception {
    startSigners(Behavior.SIGNS, Behavior.REPORTS_PROGRESS_FOREVER, Behavior.SIGNS);

    assertThat(collectManifest(0).signers()).containsExactlyInAnyOrder(peers.get(0), peers.get(2));
    assertThat(nowSeconds).hasValue(0);
  }

  @Test
  void slowSignerFinishesAfterATimeoutHasDoubled() throws Exception {
    startSigners(Behavior.SIGNS, Behavior.SIGNS_AFTER_80_SECONDS, Behavior.SIGNS_ANOTHER_MANIFEST);
    assertAttemptFailsAt(80);
    nowSeconds.set(0);

    assertThat(collectManifest(1).manifest().getStateBytes()).isEqualTo(STATE_BYTES);
    assertThat(peers).filteredOn(connections::hasLied).containsExactly(peers.getLast());
  }

  @Test
  void oversizedManifestIsRefusedDespiteEnoughSignatures() throws Exception {
    startSigners(
        Behavior.SIGNS_OVERSIZED_MANIFEST, Behavior.SIGNS_OVERSIZED_MANIFEST, Behavior.SIGNS);

    assertAttemptFailsAt(0);
    assertThat(peers).filteredOn(connections::hasFailedRecently).isEqualTo(peers.subList(0, 2));
  }

  @Test
  void knownUpdatesDoNotCountAgainstTheManifestLimit() throws Exception {
    startSigners(Behavior.SIGNS_OVERSIZED_MANIFEST);
    Configuration.Builder next = genesis.getMessage().toBuilder();
    next.getLimitsBuilder().setMaxRangeRows(100);
    ByteString update = UpdateRules.createUpdate(genesis, next.build()).toByteString();
    SigningKey adminKey =
        cluster.loadOrganization(cluster.listOrganizationNames().getFirst()).loadAdminKey();
    latest =
        genesis.applyUpdate(
            SignedConfigurationUpdate.newBuilder()
                .setUpdate(update)
                .addApprovals(
                    UpdateRules.createApproval(genesis.getNetworkId(), update, 1, adminKey))
                .build());

    assertThat(collectManifest(0).signers()).isEqualTo(peers);
  }

  @Test
  void smallestLimitHoldsTheLongestWindowAndALargeState() throws Exception {
    startSigners(Behavior.SIGNS);
    ByteString hash = ByteString.copyFrom(new byte[32]);
    var summary = BlockSummary.newBuilder().setDigest(hash).setPayloadBytes(16 << 20).build();
    var manifest =
        SnapshotManifest.newBuilder()
            .addAllWindowBlocks(Collections.nCopies(100_001, summary))
            .addAllStateChunkHashes(Collections.nCopies(32 << 10, hash));

    assertThat(manifest.build().getSerializedSize())
        .isLessThan(ManifestCollector.MIN_MANIFEST_LIMIT_BYTES - 1_024);
  }

  private void assertAttemptFailsAt(long expectedSeconds) {
    assertThatThrownBy(() -> collectManifest(0)).isInstanceOf(SourcesUnavailableException.class);
    assertThat(nowSeconds).hasValue(expectedSeconds);
  }

  private ManifestCollector.SignedManifest collectManifest(int earlierTimeoutCount)
      throws Exception {
    var survey = new PeerSurvey(peers.getFirst().getId(), () -> latest, connections);
    var deadline =
        new SigningDeadline(
            () -> TimeUnit.SECONDS.toNanos(nowSeconds.get()), STATE_BYTES, earlierTimeoutCount);
    return new ManifestCollector(
            connections,
            survey,
            survey::createSnapshotRule,
            genesis,
            null,
            SnapshotHeights.createRange(0, HEIGHT))
        .collectManifest(peers, deadline, _ -> nowSeconds.addAndGet(POLL_SECONDS));
  }

  private void startSigners(Behavior... behaviors) throws IOException {
    cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification().setOrganizationCount(behaviors.length).setOrdererCount(1));
    genesis = cluster.loadGenesisConfiguration();
    latest = genesis;
    peers = genesis.getPeers();
    for (int i = 0; i < behaviors.length; i++) {
      NodeContext context = NodeContext.open(cluster.getNode(peers.get(i).getName()));
      contexts.add(context);
      context.startServer(List.of(new ScriptedSigner(context, behaviors[i])));
    }
    connections = new PeerConnections(contexts.getFirst().getTransport());
  }

  private final class ScriptedSigner extends RecoveryServiceGrpc.RecoveryServiceImplBase {
    private final NodeContext context;
    private final Behavior behavior;

    ScriptedSigner(NodeContext context, Behavior behavior) {
      this.context = context;
      this.behavior = behavior;
    }

    @Override
    public void prepareSnapshot(
        PrepareSnapshotRequest request, StreamObserver<PrepareSnapshotResponse> responses) {
      var progress =
          PrepareSnapshotResponse.newBuilder().setHashedBytes(nowSeconds.get() + 1).build();
      responses.onNext(
          switch (behavior) {
            case SIGNS -> signManifest(STATE_BYTES);
            case SIGNS_AFTER_80_SECONDS ->
                nowSeconds.get() > 80 ? signManifest(STATE_BYTES) : progress;
            case SIGNS_ANOTHER_MANIFEST -> signManifest(1);
            case SIGNS_OVERSIZED_MANIFEST ->
                signManifest(
                    SnapshotManifest.newBuilder()
                        .setCommitHash(
                            ByteString.copyFrom(new byte[ManifestCollector.MAX_MANIFEST_BYTES])));
            case REPORTS_PROGRESS_FOREVER -> progress;
          });
      responses.onCompleted();
    }

    private PrepareSnapshotResponse signManifest(long stateBytes) {
      return signManifest(SnapshotManifest.newBuilder().setStateBytes(stateBytes));
    }

    private PrepareSnapshotResponse signManifest(SnapshotManifest.Builder builder) {
      ByteString manifest =
          builder
              .setFormatVersion(PinnedSnapshot.FORMAT_VERSION)
              .setNetworkId(genesis.getNetworkId().toByteString())
              .setHeight(HEIGHT)
              .build()
              .toByteString();
      return PrepareSnapshotResponse.newBuilder()
          .setManifest(manifest)
          .setSignature(
              context
                  .getSigningKey()
                  .sign(SignatureDomain.SNAPSHOT, genesis.getNetworkId(), manifest))
          .build();
    }
  }
}
