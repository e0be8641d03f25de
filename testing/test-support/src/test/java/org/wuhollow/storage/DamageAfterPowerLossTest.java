package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.wuhollow.testsupport.ExpectedFailure;
import org.wuhollow.testsupport.InMemoryFileSystem;

class DamageAfterPowerLossTest {
  private static final Path DIRECTORY = Path.of("/log");
  private static final LogOptions OPTIONS = LogOptions.startingAt(1).withDamagedRecordSkipping();
  private static final int RECORD_COUNT = 5;

  @Test
  @ExpectedFailure("after a power loss, a damaged length field drops the later synced records")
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
}
