package org.wuhollow.chaos.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.storage.FileHandle;

final class FaultyFileSystemTest {
  @Test
  void powerLossKeepsSyncedBytesAndDropsOthersAcrossARename(@TempDir Path directory)
      throws Exception {
    var isHalted = new AtomicBoolean();
    var fileSystem = new FaultyFileSystem(() -> isHalted.set(true));
    try (FileHandle file = fileSystem.openForWriting(directory.resolve("draft"))) {
      file.write(0, ByteBuffer.allocate(1_000_000));
      file.sync();
      file.write(1_000_000, ByteBuffer.allocate(1_000));
    }
    fileSystem.rename(directory.resolve("draft"), directory.resolve("final"));

    fileSystem.losePowerSoon(1);

    assertThat(isHalted).isTrue();
    assertThat(Files.size(directory.resolve("final"))).isBetween(1_000_000L, 1_000_999L);
  }
}
