package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.wuhollow.testsupport.InMemoryFileSystem;

class DamageAfterPowerLossTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final LogOptions OPTIONS = LogOptions.startingAt(1).withDamagedRecordSkipping();
  private static final int RECORD_COUNT = 5;

  @Test
  void recordsAfterADamagedLengthSurvive() throws IOException {
    var disk = new InMemoryFileSystem();
    SegmentedLog log = SegmentedLog.open(disk, DIRECTORY, OPTIONS);
    for (int count = 0; count < RECORD_COUNT; count++) {
      log.append(new byte[] {1, 2, 3});
    }
    log.sync();
    disk.crash();

    disk.flipBit(
        SegmentFormat.getLogPath(DIRECTORY, 1),
        SegmentFormat.FILE_HEADER_BYTES + Integer.BYTES - 1);

    try (SegmentedLog reopened = SegmentedLog.open(disk, DIRECTORY, OPTIONS)) {
      assertThat(reopened.getNextIndex()).as("next index").isEqualTo(RECORD_COUNT + 1);
    }
  }

  @Test
  void damageToAnyByteOfTheLastSyncedRecordIsReported() throws IOException {
    var disk = new InMemoryFileSystem();
    byte[] payload = {1, 2, 3};
    try (SegmentedLog log = SegmentedLog.open(disk, DIRECTORY, OPTIONS)) {
      log.append(payload);
      log.sync();
    }
    for (int offset = 0; offset < SegmentFormat.RECORD_HEADER_BYTES + payload.length; offset++) {
      InMemoryFileSystem crashedDisk = disk.copy();
      crashedDisk.flipBit(
          SegmentFormat.getLogPath(DIRECTORY, 1), SegmentFormat.FILE_HEADER_BYTES + (long) offset);

      assertThatThrownBy(() -> SegmentedLog.open(crashedDisk, DIRECTORY, LogOptions.startingAt(1)))
          .isInstanceOf(DamagedLogException.class);
    }
  }
}
