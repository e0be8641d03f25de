package org.wuhollow.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.transport.SigningKeyFiles;

final class DoctorTest {
  /** A node whose ledger is current, whatever else it waits for. */
  private static final class CurrentHeadService
      extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      responses.onNext(HeadResponse.newBuilder().setIsCurrent(true).build());
      responses.onCompleted();
    }
  }

  private NodeDirectory node;

  @BeforeEach
  void generateNetwork(@TempDir Path directory) throws IOException {
    var specification = new NetworkSpecification().setOrganizationCount(1).setOrdererCount(1);
    node = NetworkGenerator.generate(directory, specification).getNode("trader1-peer1");
  }

  @ParameterizedTest
  @CsvSource({"true, false, OK", "false, false, WARNING", "true, true, WARNING"})
  void stateAgreesWithTheNodeStatus(boolean isServing, boolean isWarmingUp, Severity expected)
      throws IOException {
    try (NodeContext context = NodeContext.open(node);
        var _ = context.startServer(List.of(new CurrentHeadService()))) {
      context.setStatusSupplier(() -> new NodeStatus(isServing, 0, null, false, Map.of()));
      context.setWarmingUp(isWarmingUp);

      assertThat(
              NetworkDoctor.checkNetwork(
                  node.path(), List.of(), node.getCredentialFile(), Duration.ofSeconds(60)))
          .filteredOn(finding -> finding.check().equals("state"))
          .map(Finding::severity)
          .containsExactly(expected);
    }
  }

  @Test
  void missingJarOfAnApprovedContractIsAnError() throws IOException {
    Genesis.Builder genesis = node.loadGenesisConfiguration().getGenesis().toBuilder();
    genesis
        .getConfigurationBuilder()
        .addContracts(
            ConfigurationDefaults.IDENTITY_CONTRACT.toBuilder()
                .setId(9)
                .setName("notes")
                .setCodeHash(ByteString.copyFrom(new byte[32])));

    Finding finding =
        DirectoryDoctor.checkContracts(
            node, NetworkConfiguration.fromGenesis(genesis.build().toByteString()));

    assertThat(finding.severity()).isEqualTo(Severity.ERROR);
    assertThat(finding.toString()).contains("notes", "contract install");
    assertThat(DirectoryDoctor.checkNode(node, 0))
        .filteredOn(each -> each.check().equals("contracts"))
        .map(Finding::severity)
        .containsExactly(Severity.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherIdOrSigningKeyIsReported(boolean hasOtherKey) throws IOException {
    if (hasOtherKey) {
      Files.delete(node.getSigningKeyFile());
      SigningKeyFiles.writeKey(node.getSigningKeyFile(), SigningKey.generate());
    } else {
      node.updateSettings(Map.of("node_id", 9));
    }

    assertThat(DirectoryDoctor.checkNode(node, 0))
        .filteredOn(finding -> finding.check().equals("settings"))
        .map(Finding::severity)
        .containsExactly(Severity.WARNING);
  }

  @Test
  void pausedNodeIsReportedWithACause() throws IOException {
    try (var _ = new ServerSocket(node.loadSettings().listenPort())) {
      assertThat(
              NetworkDoctor.checkNetwork(
                  node.path(), List.of(), node.getCredentialFile(), Duration.ofSeconds(10)))
          .filteredOn(finding -> finding.subject().equals("trader1-peer1"))
          .isNotEmpty()
          .noneMatch(finding -> finding.message().contains("(null)"));
    }
  }

  @Test
  void linkedArchiveHasItsOwnDiskCheckAndMetrics(@TempDir Path archiveDisk) throws IOException {
    Path target = Files.createDirectory(archiveDisk.resolve("archive"));
    Files.createSymbolicLink(
        Files.createDirectories(node.getDataDirectory()).resolve("archive"), target);

    assertThat(DirectoryDoctor.checkNode(node, 100))
        .anyMatch(
            finding ->
                finding.severity() != Severity.OK
                    && finding.message().startsWith("data/archive has"));
    try (NodeContext context = NodeContext.open(node)) {
      assertThat(context.getMeterRegistry().find("disk.free").gauges()).hasSize(2);
    }

    Files.delete(target);

    assertThat(DirectoryDoctor.checkNode(node, 0))
        .anyMatch(
            finding ->
                finding.severity() == Severity.ERROR && finding.message().contains("data/archive"));
  }
}
