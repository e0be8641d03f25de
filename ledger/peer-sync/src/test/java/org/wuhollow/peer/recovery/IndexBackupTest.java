package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.peer.run.HeightSpan;

class IndexBackupTest {
  private static final int PAGE_BYTES = 4096;
  private static final HeightSpan EARLY_SPAN = new HeightSpan(1, 10);
  private static final HeightSpan MERGED_SPAN = new HeightSpan(1, 20);
  private static final HeightSpan LATE_SPAN = new HeightSpan(21, 30);

  @TempDir private Path peer;
  @TempDir private Path backup;

  @ParameterizedTest
  @CsvSource({"0, 1, false", "2, 3, false", "0, 0, true", "1, 0, true", "3, 1, true"})
  void runThatLacksFurtherKeysReplacesNoRunOfTheBackup(
      long backupKeyBits, long peerKeyBits, boolean isReplaced) throws Exception {
    writeEmptyRun(backup, EARLY_SPAN, backupKeyBits);
    writeEmptyRun(peer, MERGED_SPAN, peerKeyBits);
    writeEmptyRun(peer, LATE_SPAN, peerKeyBits);

    IndexBackup.updateIndexes(peer, backup, new BackupFiles(new Throttle(1, Long.MAX_VALUE)));

    assertThat(BackupFiles.listNames(backup.resolve("balance-index"), ""))
        .isEqualTo(
            List.of((isReplaced ? MERGED_SPAN : EARLY_SPAN).toFileName(), LATE_SPAN.toFileName()));
  }

  @Test
  void completeRunThatOverlapsARetainedOneIsNotCopiedEither() throws Exception {
    writeEmptyRun(backup, MERGED_SPAN, 0);
    writeEmptyRun(peer, EARLY_SPAN, 1);
    writeEmptyRun(peer, new HeightSpan(11, 30), 0);

    IndexBackup.updateIndexes(peer, backup, new BackupFiles(new Throttle(1, Long.MAX_VALUE)));

    assertThat(BackupFiles.listNames(backup.resolve("balance-index"), ""))
        .containsExactly(MERGED_SPAN.toFileName());
  }

  /** Writes a header page and a filter page, as member-indexes.md specifies them. */
  private static void writeEmptyRun(Path dataDirectory, HeightSpan span, long missingInputs)
      throws IOException {
    ByteBuffer pages = ByteBuffer.allocate(2 * PAGE_BYTES);
    pages.put("WHBL".getBytes(StandardCharsets.US_ASCII)).putInt(1).putLong(0).putLong(0);
    pages.put(new byte[32]).putInt(1).putLong(missingInputs);
    for (int page = 0; page < 2; page++) {
      var checksum = new CRC32C();
      checksum.update(
          ByteBuffer.allocate(24).putLong(span.first()).putLong(span.last()).putLong(page).flip());
      checksum.update(pages.array(), page * PAGE_BYTES, PAGE_BYTES - Integer.BYTES);
      pages.putInt((page + 1) * PAGE_BYTES - Integer.BYTES, (int) checksum.getValue());
    }
    Path directory = Files.createDirectories(dataDirectory.resolve("balance-index"));
    Files.write(directory.resolve(span.toFileName()), pages.array());
  }
}
