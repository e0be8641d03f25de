package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.peer.fixture.InMemoryStateStoreFactory;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Blocks that are absent or on a full disk cost no intact data. */
class AbsentBlocksTest {
  private final TestChain chain = new TestChain();

  private static void archiveSealedSegments(TestLedger ledger) throws IOException {
    SegmentStore store = ledger.get().getBlockLog().getSegmentStore();
    store.sealAllBlocks();
    assertThat(store.archiveOldestSegment(0)).isTrue();
  }

  @Test
  void startWithoutTheArchiveKeepsTheState(@TempDir Path directory) throws Exception {
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory)) {
      ledger.commit(new TestTransaction(0, 1).addWrite("open/a", 7));
      archiveSealedSegments(ledger);
      ledger.close();
      Files.move(directory.resolve("archive"), directory.resolve("absent"));

      assertThatThrownBy(ledger::reopen).isInstanceOf(IOException.class);

      Files.move(directory.resolve("absent"), directory.resolve("archive"));
      try (Ledger reopened = Ledger.openExisting(ledger.createEnvironment()).orElse(null)) {
        assertThat(reopened).isNotNull();
      }
    }
  }

  @Test
  void archivedBlockIsReadOnAFullDisk() throws Exception {
    var disk = new InMemoryFileSystem();
    Path directory = TestLedger.IN_MEMORY_DIRECTORY;
    try (var ledger = new TestLedger(chain, disk, directory, new InMemoryStateStoreFactory())) {
      ledger.commit(new TestTransaction(0, 1));
      archiveSealedSegments(ledger);
      ledger.close();
      // Earlier releases archived no offset file.
      try (var log = new BlockLog(ledger.createEnvironment())) {
        disk.deleteIfExists(directory.resolve("archive/00000000000000000001.offsets"));
        disk.setCapacityBytes(0);

        assertThat(log.readBlock(1).getBlock()).isEqualTo(chain.getBlock(1));
      }
    }
  }

  @Test
  void archiveOfAnotherChainIsRefused(@TempDir Path directory, @TempDir Path otherDirectory)
      throws Exception {
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory);
        TestLedger other = TestLedger.openOnDisk(new TestChain(), otherDirectory)) {
      other.commit(new TestTransaction(1, 1));
      archiveSealedSegments(other);
      ledger.commit(new TestTransaction(0, 1));
      archiveSealedSegments(ledger);
      ledger.commit(new TestTransaction(0, 2));
      ledger.close();
      LocalFileSystem.INSTANCE.deleteRecursively(directory.resolve("archive"));
      Files.move(otherDirectory.resolve("archive"), directory.resolve("archive"));

      assertThatThrownBy(ledger::reopen).hasMessageContaining("holds another chain");
    }
  }
}
