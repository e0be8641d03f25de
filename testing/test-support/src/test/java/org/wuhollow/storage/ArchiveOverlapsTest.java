package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.wuhollow.testsupport.InMemoryFileSystem;

class ArchiveOverlapsTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final Path ARCHIVE_DIRECTORY = Path.of("/archive");

  /** A segment holds 4 records. */
  private static final LogOptions OPTIONS = LogOptions.startingAt(1).withSegmentBytes(40);

  private final InMemoryFileSystem disk = new InMemoryFileSystem();

  @Test
  void restoredSegmentDoesNotHideALongerArchivedOneOfItsName() throws IOException {
    writeLog(DIRECTORY, 6);
    writeLog(ARCHIVE_DIRECTORY, 12);

    new ArchiveOverlaps(disk, DIRECTORY, ARCHIVE_DIRECTORY, Arrays::equals).removeOverlaps();

    try (var log = SegmentedLog.openWithArchive(disk, DIRECTORY, ARCHIVE_DIRECTORY, OPTIONS)) {
      for (int index = 1; index <= 12; index++) {
        assertThat(log.read(index)).containsExactly(index);
      }
    }
  }

  private void writeLog(Path directory, int recordCount) {
    try (SegmentedLog log = SegmentedLog.open(disk, directory, OPTIONS)) {
      for (int index = 1; index <= recordCount; index++) {
        log.append(new byte[] {(byte) index});
      }
      log.sync();
    }
  }
}
