package org.wuhollow.node.generator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.NodeDefinition;

class NetworkGeneratorTest {
  @TempDir Path directory;

  @Test
  void referenceNetworkHasItsRolesAndNoSiteWithMoreThanTwoOrderers() throws IOException {
    var specification = new NetworkSpecification().setOrganizationCount(14).setOrdererCount(7);

    NetworkConfiguration configuration =
        NetworkGenerator.generate(directory, specification).loadGenesisConfiguration();

    assertThat(
            configuration.getOrganizations().stream()
                .collect(groupingBy(member -> String.join("+", member.getRolesList()), counting())))
        .isEqualTo(Map.of("trader", 5L, "warehouse", 3L, "shipper", 3L, "bank", 3L));
    assertThat(
            configuration.getOrderers().stream()
                .collect(groupingBy(NodeDefinition::getSite, counting()))
                .values())
        .containsExactlyInAnyOrder(2L, 2L, 2L, 1L);
  }

  @Test
  void everyPeerHoldsItsKeyTheGenesisAndTheInitialState() throws IOException {
    Hash stateHash = new Hash(1, 2, 3, 4);
    var specification =
        new NetworkSpecification()
            .setPeersPerOrganization(2)
            .setInitialStateWriter(
                (_, cluster) -> {
                  Files.writeString(cluster.getInitialStateFile(), "state");
                  return stateHash;
                });

    ClusterDirectory cluster = NetworkGenerator.generate(directory, specification);

    NetworkConfiguration configuration = cluster.loadGenesisConfiguration();
    assertThat(configuration.getGenesis().getInitialStateHash())
        .isEqualTo(stateHash.toByteString());
    assertThat(configuration.getPeers()).hasSize(8);
    for (NodeDefinition peer : configuration.getPeers()) {
      NodeDirectory node = cluster.getNode(peer.getName());
      assertThat(peer.getName())
          .startsWith(configuration.getOrganizationName(peer.getOrganizationId()));
      assertThat(node.loadSettings().nodeId()).isEqualTo(peer.getId());
      assertThat(node.loadSigningKey().getVerifyingKey().getBytes())
          .isEqualTo(peer.getSigningKey());
      assertThat(node.loadGenesisConfiguration().getNetworkId())
          .isEqualTo(configuration.getNetworkId());
      assertThat(node.getInitialStateFile()).hasContent("state");
    }
  }

  @Test
  void existingFilesAreLeftAlone() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "keep");

    assertThatThrownBy(() -> NetworkGenerator.generate(directory, new NetworkSpecification()))
        .hasMessageContaining("is not empty");
    assertThat(file).hasContent("keep");
  }

  @Test
  void invalidNetworkLeavesTheDirectoryEmpty() {
    var specification = new NetworkSpecification().setOrderingPlugin("paxos");

    assertThatThrownBy(() -> NetworkGenerator.generate(directory, specification))
        .hasMessageContaining("paxos");
    assertThat(directory).isEmptyDirectory();
  }
}
