package org.wuhollow.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.testsupport.InMemoryFileSystem;

class SegmentedLogTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final LogOptions OPTIONS = LogOptions.startingAt(1).withSegmentBytes(100);

  private final InMemoryFileSystem disk = new InMemoryFileSystem();

  @Test
  void writesTheDocumentedFormat(@TempDir Path directory) throws IOException {
    try (SegmentedLog log =
        SegmentedLog.open(LocalFileSystem.INSTANCE, directory, LogOptions.startingAt(7))) {
      log.append(new byte[] {1, 2, 3});
    }
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(15).putLong(7).putInt(3).put(new byte[] {1, 2, 3}).flip());
    ByteBuffer expected = ByteBuffer.allocate(19).put("WHLG".getBytes(UTF_8)).putInt(1);
    expected.putInt(3).putInt((int) checksum.getValue()).put(new byte[] {1, 2, 3});
    assertThat(Files.readAllBytes(directory.resolve("00000000000000000007.log")))
        .isEqualTo(expected.array());
  }

  @Test
  void displacedSegmentsLeaveTheLogAndStayOnDisk() throws IOException {
    SegmentedLog log = createLog(20);
    List<Long> segments = log.listSegmentFirstIndexes();
    log.displaceSegmentsFrom(segments.get(1) + 1);
    disk.crash();

    assertRecords(openLog(), 1, segments.get(1));
    assertThat(disk.listNames(DIRECTORY))
        .filteredOn(name -> name.endsWith(".displaced"))
        .hasSize(segments.size() - 1);
    openLog().deleteDisplacedSegments();
    assertThat(disk.listNames(DIRECTORY)).noneMatch(name -> name.endsWith(".displaced"));
  }

  @Test
  void failedReadsScanASegmentOnceAndSucceedAfterItsRepair() throws IOException {
    SegmentedLog log = SegmentedLog.open(disk, DIRECTORY, OPTIONS.withSegmentBytes(20_000));
    for (long index = 1; index <= 2_000; index++) {
      log.append(createPayload(index));
    }
    log.sync();
    long endIndex = log.listSegmentFirstIndexes().get(1);
    disk.deleteIfExists(SegmentFormat.getOffsetsPath(DIRECTORY, 1));
    try (FileHandle file = disk.openForWriting(SegmentFormat.getLogPath(DIRECTORY, 1))) {
      byte[] content = file.readBytes(0, (int) file.getSize());
      file.truncate(content.length / 2);
      long readCount = disk.getReadCount();

      for (long index = endIndex - 100; index < endIndex; index++) {
        long lostIndex = index;
        assertThatThrownBy(() -> log.read(lostIndex)).isInstanceOf(DamagedLogException.class);
      }

      assertThat(disk.getReadCount() - readCount).isLessThan(2 * endIndex);
      file.write(0, ByteBuffer.wrap(content));
    }
    assertThat(log.read(endIndex - 1)).isEqualTo(createPayload(endIndex - 1));
    assertRecords(log, 1, 2_001);
  }

  @Test
  void crashKeepsSyncedRecordsAndDropsTheRest() {
    SegmentedLog log = createLog(20);
    log.append(createPayload(21));
    disk.crash();
    assertRecords(openLog(), 1, 21);
  }

  @Test
  void reopeningAfterAFailedFsyncMakesTheCachedRecordsDurable() throws IOException {
    SegmentedLog log = createLog(20);
    log.append(createPayload(21));
    disk.failWriteback(SegmentFormat.getLogPath(DIRECTORY, log.getActiveSegmentFirstIndex()));
    log.close();
    assertThat(openLog().getSyncedNextIndex()).isEqualTo(22);
    disk.crash();
    assertRecords(openLog(), 1, 22);
  }

  @Test
  void damageInTheLastSegmentIsNotMistakenForATornTail() throws IOException {
    long lastSegment = createLog(20).listSegmentFirstIndexes().getLast();
    disk.flipBit(SegmentFormat.getLogPath(DIRECTORY, lastSegment), 17);
    assertThatThrownBy(this::openLog)
        .isInstanceOfSatisfying(
            DamagedLogException.class, e -> assertThat(e.getIndex()).isEqualTo(lastSegment));
    assertRecords(
        SegmentedLog.open(disk, DIRECTORY, OPTIONS.withDamagedTailTruncation()), 1, lastSegment);
  }

  @Test
  void damageInASealedSegmentAffectsOnlyItsRecord() throws IOException {
    createLog(20).close();
    disk.flipBit(SegmentFormat.getLogPath(DIRECTORY, 1), 11);
    SegmentedLog log = openLog();
    assertThatThrownBy(() -> log.read(1)).isInstanceOf(DamagedLogException.class);
    assertThat(log.read(2)).isEqualTo(createPayload(2));
  }

  @Test
  void missingOrDamagedOffsetFilesAreRebuilt() throws IOException {
    long secondSegment = createLog(20).listSegmentFirstIndexes().get(1);
    disk.deleteIfExists(SegmentFormat.getOffsetsPath(DIRECTORY, 1));
    disk.flipBit(SegmentFormat.getOffsetsPath(DIRECTORY, secondSegment), 23);
    assertRecords(openLog(), 1, 21);
  }

  @Test
  void laterFormatVersionIsRefusedAndKept() throws IOException {
    createLog(1).close();
    disk.flipBit(SegmentFormat.getLogPath(DIRECTORY, 1), 6);
    assertThatThrownBy(this::openLog).hasMessageContaining("format version is 257");
    disk.flipBit(SegmentFormat.getLogPath(DIRECTORY, 1), 6);
    assertRecords(openLog(), 1, 2);
  }

  @Test
  void fullDiskPoisonsTheLogAndNeedsNoRepair() {
    SegmentedLog log = createLog(3);
    disk.setCapacityBytes(disk.getUsedBytes() + 10);
    assertThatThrownBy(() -> log.append(createPayload(4))).hasMessageContaining("No space left");
    disk.setCapacityBytes(Long.MAX_VALUE);
    assertThatThrownBy(() -> log.append(createPayload(4))).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
    assertRecords(openLog(), 1, 4);
  }

  @Test
  void copiedSegmentIsDurableAndOpensAsALog() throws IOException {
    SegmentedLog log = createLog(20);
    long firstIndex = log.listSegmentFirstIndexes().get(1);
    var segments = new SegmentDirectory(disk, DIRECTORY);
    segments.copy(1, new SegmentDirectory(disk, Path.of("/archive")));
    segments.delete(1);
    disk.crash();
    assertRecords(openLog(), firstIndex, 21);
    assertRecords(SegmentedLog.open(disk, Path.of("/archive"), OPTIONS), 1, firstIndex);
  }

  @Test
  void resetContinuesAtAnyIndex() {
    SegmentedLog log = createLog(20);
    log.reset(1000);
    assertThat(log.append(createPayload(1000))).isEqualTo(1000);
    log.sync();
    disk.crash();
    assertRecords(openLog(), 1000, 1001);
  }

  @Test
  void interruptedReaderDoesNotCloseTheLog(@TempDir Path directory) {
    try (SegmentedLog log = SegmentedLog.open(LocalFileSystem.INSTANCE, directory, OPTIONS)) {
      log.append(createPayload(1));
      Thread.currentThread().interrupt();
      assertThat(log.read(1)).isEqualTo(createPayload(1));
      assertThat(Thread.interrupted()).isTrue();
      log.append(createPayload(2));
      log.sync();
      assertRecords(log, 1, 3);
    }
  }

  @Test
  void readsAndSyncsRunConcurrentlyWithAppends() {
    SegmentedLog log = createLog(1);
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (long index = 2; index <= 3000; index++) {
                log.append(createPayload(index));
              }
            });
    while (!writer.isDone()) {
      long index = log.getNextIndex() - 1;
      log.sync();
      assertThat(log.getSyncedNextIndex()).isGreaterThan(index);
      assertThat(log.read(index)).isEqualTo(createPayload(index));
    }
    writer.join();
    assertRecords(log, 1, 3001);
  }

  private SegmentedLog openLog() {
    return SegmentedLog.open(disk, DIRECTORY, OPTIONS);
  }

  private SegmentedLog createLog(int recordCount) {
    SegmentedLog log = openLog();
    for (long index = 1; index <= recordCount; index++) {
      log.append(createPayload(index));
    }
    log.sync();
    return log;
  }

  private static byte[] createPayload(long index) {
    return ("record " + index).getBytes(UTF_8);
  }

  private static void assertRecords(SegmentedLog log, long firstIndex, long nextIndex) {
    assertThat(log.getFirstIndex()).isEqualTo(firstIndex);
    assertThat(log.getNextIndex()).isEqualTo(nextIndex);
    for (long index = firstIndex; index < nextIndex; index++) {
      assertThat(log.read(index)).isEqualTo(createPayload(index));
    }
  }
}
