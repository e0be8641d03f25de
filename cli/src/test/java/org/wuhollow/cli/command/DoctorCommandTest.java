package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.governance.ConfigurationDraft;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.transport.UpdatesFile;

/** The organizations' directories have missed the update that removes a peer. */
class DoctorCommandTest {
  private static final String OWN_PEER = "trader1-peer1";
  private static final String FOREIGN_PEER = "warehouse1-peer1";
  private static final String REMOVED_PEER = "warehouse1-peer2";

  private static final class UpdateService extends InspectionServiceGrpc.InspectionServiceImplBase {
    private final List<ByteString> updates;
    private final List<SignedHeader> headers = new ArrayList<>();

    UpdateService(ByteString... updates) {
      this.updates = List.of(updates);
    }

    @Override
    public void listConfigurationUpdates(
        ConfigurationRequest request, StreamObserver<ConfigurationResponse> responses) {
      responses.onNext(
          ConfigurationResponse.newBuilder()
              .addAllUpdates(updates.stream().skip(request.getKnownNumber()).toList())
              .addAllHeaders(headers.stream().skip(request.getKnownNumber()).toList())
              .build());
      responses.onCompleted();
    }
  }

  private ClusterDirectory cluster;
  private NetworkConfiguration current;
  private ByteString update;

  @BeforeEach
  void generateNetwork(@TempDir Path path) throws IOException {
    cluster =
        NetworkGenerator.generate(
            path,
            new NetworkSpecification()
                .setOrganizationCount(2)
                .setPeersPerOrganization(2)
                .setOrdererCount(1));
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    var draft = new ConfigurationDraft(genesis.getMessage());
    draft.removeNode(REMOVED_PEER);
    UpdateProposal proposal = UpdateProposal.create(genesis, draft.build());
    for (String name : cluster.listOrganizationNames()) {
      proposal = proposal.approve(name, cluster.loadOrganization(name).loadAdminKey());
    }
    current = genesis.applyUpdate(proposal.toSignedUpdate());
    update = proposal.toSignedUpdate().toByteString();
  }

  @Test
  void usesTheNewestIntactUpdatesOfALocalNode() throws IOException {
    UpdatesFile.writeUpdates(cluster.getNode(OWN_PEER).path(), current);
    Files.write(
        cluster.getNode("orderer1").path().resolve(UpdatesFile.FILE_NAME), new byte[] {9, 1});

    assertThat(listCheckedSubjects()).contains(FOREIGN_PEER).doesNotContain(REMOVED_PEER);
  }

  @ParameterizedTest
  @ValueSource(strings = {OWN_PEER, FOREIGN_PEER})
  void fetchesTheUpdatesFromAPeer(String peerName) throws IOException {
    try (NodeContext peer = NodeContext.open(cluster.getNode(peerName));
        var _ = peer.startServer(List.of(new UpdateService(update)))) {
      assertThat(listCheckedSubjects()).contains(FOREIGN_PEER).doesNotContain(REMOVED_PEER);
    }
  }

  @Test
  void ignoresAnApprovedUpdateThatTheOwnPeerHasNotCommitted() throws IOException {
    try (NodeContext ownPeer = NodeContext.open(cluster.getNode(OWN_PEER));
        var _ = ownPeer.startServer(List.of(new UpdateService()));
        NodeContext foreignPeer = NodeContext.open(cluster.getNode(FOREIGN_PEER));
        var _ = foreignPeer.startServer(List.of(new UpdateService(update)))) {
      assertThat(listCheckedSubjects()).contains(REMOVED_PEER);
    }
  }

  @ParameterizedTest
  @CsvSource({"orderer1, true", "warehouse1-peer1, false"})
  void takesAnOrderedUpdateThatACutOffOwnPeerLacks(String signerName, boolean isTaken)
      throws IOException {
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.CONFIGURATION,
                1,
                0,
                0,
                current.getNetworkId(),
                List.of(BlockHeader.computePayloadDigest(update)),
                ByteString.EMPTY)
            .encode();
    SignedHeader.Builder signed = SignedHeader.newBuilder().setHeader(header);
    signed
        .addSignaturesBuilder()
        .setNodeId(current.getOrderers().getFirst().getId())
        .setSignature(
            cluster
                .getNode(signerName)
                .loadSigningKey()
                .sign(
                    SignatureDomain.BLOCK_HEADER,
                    current.getNetworkId(),
                    BlockHeader.computeHash(header)));
    var service = new UpdateService(update);
    service.headers.add(signed.build());

    try (NodeContext ownPeer = NodeContext.open(cluster.getNode(OWN_PEER));
        var _ = ownPeer.startServer(List.of(new UpdateService()));
        NodeContext foreignPeer = NodeContext.open(cluster.getNode(FOREIGN_PEER));
        var _ = foreignPeer.startServer(List.of(service))) {
      assertThat(listCheckedSubjects().contains(REMOVED_PEER)).isNotEqualTo(isTaken);
    }
  }

  @Test
  void ignoresAnUpdateWithoutApprovals() throws IOException {
    ByteString forged =
        current.listUpdates().getFirst().toBuilder().clearApprovals().build().toByteString();
    try (NodeContext peer = NodeContext.open(cluster.getNode(FOREIGN_PEER));
        var _ = peer.startServer(List.of(new UpdateService(forged)))) {
      assertThat(listCheckedSubjects()).contains(REMOVED_PEER);
    }
  }

  /** Runs the command, and asserts that it changes no file. */
  private List<String> listCheckedSubjects() throws IOException {
    List<String> filesBefore = describeFiles();
    var output = new StringWriter();
    WuhollowCommand.execute(
        new PrintWriter(output),
        new PrintWriter(new StringWriter()),
        "doctor",
        "--json",
        "--timeout-s=120",
        "--dir=" + cluster.path());
    assertThat(describeFiles()).isEqualTo(filesBefore);
    return Output.JSON.readTree(output.toString()).findValuesAsText("subject");
  }

  private List<String> describeFiles() throws IOException {
    try (var paths = Files.walk(cluster.path())) {
      return paths.map(path -> path + " " + path.toFile().lastModified()).sorted().toList();
    }
  }
}
