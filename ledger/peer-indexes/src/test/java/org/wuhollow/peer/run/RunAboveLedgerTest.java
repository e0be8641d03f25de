package org.wuhollow.peer.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.reference.Holder;
import org.wuhollow.peer.reference.OrganizationReferences;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

/** A peer has copied a run from its organization, and has not replayed all of its blocks yet. */
class RunAboveLedgerTest {
  @Test
  void repairWaitsForTheBlocksAboveTheLedger(@TempDir Path directory) throws Exception {
    var chain = new TestChain();
    var networkId = chain.getGenesis().getNetworkId();
    Path indexDirectory = directory.resolve(IndexKind.REFERENCES.getDirectoryName());
    var span = new HeightSpan(1, 3);
    var table = new EntryTable<>(IndexKind.REFERENCES, Holder::read);
    table.addEntry(
        new Holder(
            Holder.computeKey(ByteString.copyFromUtf8("payment")),
            Versions.of(3, 0),
            ValidityFlag.VALID,
            /* requestHash= */ 1,
            networkId));
    try (var runs =
        new RunDirectory<>(
            LocalFileSystem.INSTANCE,
            indexDirectory,
            new IndexOwner(IndexKind.REFERENCES, networkId, 1),
            Holder::read)) {
      runs.addTable(span, table);
    }
    Path file = indexDirectory.resolve(span.toFileName());
    byte[] content = Files.readAllBytes(file);
    content[PageFile.PAGE_BYTES] ^= 1;
    Files.write(file, content);
    Path stagingDirectory = indexDirectory.resolve("1-3.staging");

    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      chain.appendEmptyBlocks(1);
      ledger.catchUp();
      try (var _ =
          new OrganizationReferences(
              new LocalPeers().createFactory(LocalFileSystem.INSTANCE, directory, ledger),
              ledger.get(),
              new Keyring(1, List.of()))) {
        Conditions.waitUntil(
            "block 1 is staged",
            () -> Files.exists(stagingDirectory.resolve(new HeightSpan(1, 1).toFileName())));

        chain.appendEmptyBlocks(2);
        ledger.catchUp();

        Conditions.waitUntil("the repair ends", () -> !Files.exists(stagingDirectory));
      }
    }
    RunVerifier.deleteIfDamaged(LocalFileSystem.INSTANCE, file, IndexKind.REFERENCES, span);
    assertThat(file).exists();
  }
}
