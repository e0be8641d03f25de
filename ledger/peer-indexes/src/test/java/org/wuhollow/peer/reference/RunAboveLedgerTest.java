package org.wuhollow.peer.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

/** A peer has copied a run from its organization, and has not replayed all of its blocks yet. */
class RunAboveLedgerTest {
  @Test
  void repairWaitsForTheBlocksAboveTheLedger(@TempDir Path directory) throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(3)
                .setPeersPerOrganization(1)
                .setOrdererCount(1));
    var peer = cluster.getNode(cluster.loadGenesisConfiguration().getPeers(1).getFirst().getName());
    var chain = new TestChain();
    var networkId = chain.getGenesis().getNetworkId();
    Path indexDirectory = peer.getDataDirectory().resolve(OrganizationReferences.DIRECTORY_NAME);
    var span = new HeightSpan(1, 3);
    var table = new HolderTable();
    table.addHolder(
        new Holder(
            ReferenceKey.of(ByteString.copyFromUtf8("payment")),
            Versions.of(3, 0),
            ValidityFlag.VALID,
            Holder.UNKNOWN_REQUEST,
            networkId));
    try (var runs =
        new RunDirectory(
            LocalFileSystem.INSTANCE, indexDirectory, new RunHeader.Owner(networkId, 1))) {
      runs.addTable(span, table);
    }
    Path file = indexDirectory.resolve(span.toFileName());
    byte[] content = Files.readAllBytes(file);
    content[PageFile.PAGE_BYTES] ^= 1;
    Files.write(file, content);
    Path stagingDirectory = indexDirectory.resolve("1-3.staging");

    try (TestLedger ledger = TestLedger.openInMemory(chain);
        NodeContext context = NodeContext.open(peer)) {
      chain.appendEmptyBlocks(1);
      ledger.catchUp();
      try (var _ =
          new OrganizationReferences(
              context, 1, ledger.get(), new Version1ReferenceTest.NoPeers())) {
        Conditions.waitUntil(
            "block 1 is staged",
            () -> Files.exists(stagingDirectory.resolve(new HeightSpan(1, 1).toFileName())));

        chain.appendEmptyBlocks(2);
        ledger.catchUp();

        Conditions.waitUntil("the repair ends", () -> !Files.exists(stagingDirectory));
      }
    }
    RunVerifier.deleteIfDamaged(LocalFileSystem.INSTANCE, file, span);
    assertThat(file).exists();
  }
}
