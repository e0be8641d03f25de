package org.wuhollow.peer.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.FailureText;
import org.wuhollow.peer.fixture.Conditions;

class RocksStateStoreTest {
  private static final byte[] SAVEPOINT = {0};
  private static final int COMPACTION_TRIGGER_FILE_COUNT = 6;

  @TempDir private Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void compactionOnAFullDiskFailsTheNextWrite() throws Exception {
    try (StateStore store =
        new RocksStateStoreFactory(directory, 1 << 20).create(_ -> {}, SAVEPOINT)) {
      for (int count = 2; count < COMPACTION_TRIGGER_FILE_COUNT; count++) {
        int expectedCount = count;
        store.apply(List.of(), SAVEPOINT);
        store.startFlush();
        Conditions.waitUntil("the flush", () -> listTableNumbers().size() == expectedCount);
      }
      // The compaction takes the file number after that of the next flush.
      List<Long> numbers = listTableNumbers().reversed();
      long outputNumber = 2 * numbers.get(0) - numbers.get(1) + 1;
      Files.createSymbolicLink(
          directory.resolve(String.format(Locale.ROOT, "%06d.sst", outputNumber)),
          Path.of("/dev/full"));
      store.apply(List.of(), SAVEPOINT);
      store.startFlush();

      Conditions.waitUntil(
          "a failed write", () -> catchThrowable(() -> store.apply(List.of(), SAVEPOINT)) != null);

      assertThat(
              FailureText.describeNodeFailure(
                  catchThrowable(() -> store.apply(List.of(), SAVEPOINT))))
          .contains(outputNumber + ".sst", "Free or repair the disk");
    }
  }

  @Test
  void pathThatJniCannotEncodeIsRefused() {
    assumeTrue("UTF-8".equals(System.getProperty("sun.jnu.encoding")));
    var factory = new RocksStateStoreFactory(directory.resolve("\uD842\uDFB7/state"), 1 << 20);

    assertThatThrownBy(() -> factory.create(_ -> {}, SAVEPOINT)).hasMessageContaining("U+FFFF");
  }

  private List<Long> listTableNumbers() {
    return Arrays.stream(directory.toFile().list((_, name) -> name.endsWith(".sst")))
        .map(name -> Long.parseLong(name.replace(".sst", "")))
        .sorted()
        .toList();
  }
}
