package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.peer.commit.Segment.State;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentDirectory;
import org.wuhollow.storage.SegmentWriter;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.testsupport.PayloadMutator;

/** A block log whose files change behind its manifest. */
class BlockManifestTest {
  private static final Path DATA = Path.of("/data");
  private static final Path BLOCKS = DATA.resolve("blocks");
  private static final Path ARCHIVE = DATA.resolve("archive");

  private final InMemoryFileSystem disk = new InMemoryFileSystem();
  private List<StoredBlock> blocks;

  @BeforeEach
  void createChain() throws Exception {
    blocks = createBlocks(0);
  }

  @Test
  void restoredSegmentDoesNotHideALongerArchivedOneOfItsName() throws IOException {
    writeFiles(BLOCKS, 1, 5, 7);
    writeFiles(ARCHIVE, 1, 5, 9, 13);

    try (BlockLog log = openLog()) {
      assertServed(log, 1, 12);
    }
  }

  @Test
  void longerArchiveOfAnotherChainIsRefusedAndChangesNothing() throws Exception {
    writeFiles(BLOCKS, 1, 7);
    blocks = createBlocks(1);
    writeFiles(ARCHIVE, 1, 5, 9, 13);

    assertThatThrownBy(this::openLog).hasMessageContaining("holds another chain");

    assertThat(new SegmentDirectory(disk, BLOCKS).listFirstIndexes()).containsExactly(1L);
    assertThat(new SegmentDirectory(disk, ARCHIVE).listFirstIndexes()).containsExactly(1L, 5L, 9L);
  }

  @Test
  void returnedArchiveIsNotServedBeforeItsLinkCanBeChecked() throws Exception {
    writeFiles(ARCHIVE, 1, 5, 9);
    writeFiles(BLOCKS, 9, 13);
    try (BlockLog log = openLog()) {
      disk.deleteRecursively(ARCHIVE);
      blocks = createBlocks(1);
      writeFiles(ARCHIVE, 1, 4);

      log.getSegmentStore().reconcile();

      assertThat(log.getSegmentStore().attachSegment()).isEmpty();
      assertThat(log.findBlock(1)).isEmpty();
    }
  }

  @Test
  void duplicateStaysUntilTheOtherCopyIsRepaired() throws IOException {
    writeFiles(BLOCKS, 1, 5, 7);
    writeFiles(ARCHIVE, 1, 5);
    disk.flipBit(ARCHIVE.resolve("00000000000000000001.log"), 30);

    try (BlockLog log = openLog()) {
      assertThat(log.getSegmentStore().findCopy(1)).contains(blocks.getFirst());
    }
  }

  @Test
  void damageIsRecordedAcrossARestart() throws IOException {
    writeFiles(BLOCKS, 1, 5, 9, 13);
    disk.flipBit(BLOCKS.resolve("00000000000000000001.log"), 30);
    try (BlockLog log = openLog()) {
      assertThat(log.checkBlock(1)).isEmpty();
      log.getSegmentStore().reconcile();
      log.getSegmentStore().saveManifest();
    }
    disk.crash();

    assertThat(openAndSaveManifest().listSegmentsToRepair())
        .extracting(Segment::lastHeight)
        .containsExactly(4L);
  }

  /** Release 0.3.0 changes the files and {@code backfill}, but not the manifest. */
  @Test
  void snapshotAndBackfillOfThePreviousReleaseAreNoticed() throws IOException {
    writeFiles(BLOCKS, 3, 5, 7);
    openAndSaveManifest();
    var backfillFile = new AtomicFile(disk, DATA.resolve("backfill"));

    writeFiles(BLOCKS, 11, 13);
    backfillFile.write(new byte[] {11, 3});
    BlockManifest manifest = openAndSaveManifest();
    assertThat(manifest.firstHeight()).isEqualTo(11);
    assertThat(manifest.streamSegments().map(Segment::state))
        .containsExactly(State.OFFLINE, State.ONLINE, State.ONLINE, State.MISSING);
    assertThat(backfillFile.read().orElseThrow()).containsExactly(11, 3);

    writeFiles(BLOCKS, 7, 11);
    backfillFile.delete();
    assertThat(openAndSaveManifest().isBackfillPending()).isFalse();
    try (BlockLog log = openLog()) {
      assertServed(log, 3, 12);
    }
  }

  @Test
  void emptyBackfillFileRequestsTheOfflineBlocks() throws IOException {
    writeFiles(BLOCKS, 5, 9);
    assertThat(openAndSaveManifest().isBackfillPending()).isFalse();

    disk.openForWriting(DATA.resolve("backfill")).close();
    openAndSaveManifest();

    assertThat(openAndSaveManifest().streamSegments())
        .containsExactly(new Segment(1, 4, State.MISSING, 0));
  }

  @Test
  void mutatedManifestServesNoWrongBlockAndLosesNoFile() throws IOException {
    writeFiles(ARCHIVE, 1, 3, 5);
    writeFiles(BLOCKS, 5, 9, 13);
    openAndSaveManifest();
    var mutator = new PayloadMutator(new Random(1));
    for (int i = ByteMutator.scaleIterationCount(300); i > 0; i--) {
      InMemoryFileSystem copy = disk.copy();
      mutator.mutateAtomicFile(copy, BLOCKS.resolve("manifest"));
      try (var log = new BlockLog(copy, DATA, ARCHIVE, LogOptions.startingAt(1))) {
        for (int height = 1; height <= 12; height++) {
          assertThat(log.findBlock(height))
              .isIn(Optional.empty(), Optional.of(blocks.get(height - 1)));
        }
      }
      copy.deleteIfExists(BLOCKS.resolve("manifest"));
      try (var log = new BlockLog(copy, DATA, ARCHIVE, LogOptions.startingAt(1))) {
        assertServed(log, 1, 12);
      }
    }
  }

  private static List<StoredBlock> createBlocks(long clockOffsetMs) throws Exception {
    var chain = new TestChain();
    chain.setClockOffsetMs(clockOffsetMs);
    chain.appendEmptyBlocks(12);
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      ledger.catchUp();
      return LongStream.rangeClosed(1, 12).mapToObj(ledger.get()::readBlock).toList();
    }
  }

  /** Writes a file from each of {@code boundaries} to below the next. */
  private void writeFiles(Path directory, int... boundaries) throws IOException {
    disk.createDirectories(directory);
    for (int i = 0; i + 1 < boundaries.length; i++) {
      try (SegmentWriter writer =
          new SegmentDirectory(disk, directory).writeSegment(boundaries[i])) {
        for (StoredBlock block : blocks.subList(boundaries[i] - 1, boundaries[i + 1] - 1)) {
          writer.append(block.toByteArray());
        }
        writer.finish();
      }
    }
  }

  private BlockLog openLog() throws IOException {
    return new BlockLog(disk, DATA, ARCHIVE, LogOptions.startingAt(1));
  }

  private BlockManifest openAndSaveManifest() throws IOException {
    try (BlockLog log = openLog()) {
      log.getSegmentStore().saveManifest();
      return log.getSegmentStore().getManifest();
    }
  }

  private void assertServed(BlockLog log, int firstHeight, int lastHeight) {
    assertThat(
            LongStream.rangeClosed(log.getFirstHeight(), log.getLastHeight())
                .mapToObj(log::readBlock))
        .containsExactlyElementsOf(blocks.subList(firstHeight - 1, lastHeight));
  }
}
