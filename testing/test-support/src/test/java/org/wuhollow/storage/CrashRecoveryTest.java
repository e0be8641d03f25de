package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Stops the disk at a random operation, tears the unsynced writes, and checks the recovery. */
class CrashRecoveryTest {
  private static final int SEED_COUNT = 2000;
  private static final Path PATH = Path.of("/data/target");

  @Test
  void logRecoversEverySyncedRecordAndNoOtherContent() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogScenario scenario = new LogScenario(seed);
      for (int crash = 0; crash < 5; crash++) {
        scenario.runUntilCrash();
        scenario.checkRecovery();
      }
    }
  }

  @Test
  void atomicFileHoldsTheOldOrTheNewPayload() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      InMemoryFileSystem disk = new InMemoryFileSystem();
      AtomicFile file = new AtomicFile(disk, PATH);
      file.write(new byte[100]);
      disk.failAfterOperations(seed % 8);
      boolean isWritten = true;
      try {
        file.write(new byte[] {1, 2});
      } catch (UncheckedIOException e) {
        isWritten = false;
      }
      disk.crash(new SplittableRandom(seed));
      assertThat(file.read().orElseThrow())
          .isIn(new byte[] {1, 2}, isWritten ? new byte[] {1, 2} : new byte[100]);
    }
  }

  @Test
  void atomicFileReportsDamage() throws IOException {
    InMemoryFileSystem disk = new InMemoryFileSystem();
    AtomicFile file = new AtomicFile(disk, PATH);
    assertThat(file.read()).isEmpty();
    file.write(new byte[10]);
    disk.flipBit(PATH, 15);
    assertThatThrownBy(file::read).isInstanceOf(DamagedFileException.class);
  }

  private static final class LogScenario {
    private static final LogOptions OPTIONS = LogOptions.startingAt(5).withSegmentBytes(200);

    private final int seed;
    private final SplittableRandom random;
    private final InMemoryFileSystem disk = new InMemoryFileSystem();
    private final Map<Long, byte[]> expectedPayloads = new HashMap<>();
    private long durableNextIndex = 5;
    private long retainedIndex = 5;

    LogScenario(int seed) {
      this.seed = seed;
      this.random = new SplittableRandom(seed);
    }

    void runUntilCrash() {
      disk.failAfterOperations(random.nextInt(150));
      assertThatThrownBy(
              () -> {
                SegmentedLog log = SegmentedLog.open(disk, PATH, OPTIONS);
                durableNextIndex = log.getNextIndex();
                for (int i = 0; i < 10_000; i++) {
                  applyRandomOperation(log);
                }
              })
          .isInstanceOf(UncheckedIOException.class);
      disk.crash(random);
    }

    void checkRecovery() {
      SegmentedLog log = SegmentedLog.open(disk.copy(), PATH, OPTIONS);
      assertThat(log.getFirstIndex()).as("seed %d", seed).isLessThanOrEqualTo(retainedIndex);
      assertThat(log.getNextIndex()).as("seed %d", seed).isGreaterThanOrEqualTo(durableNextIndex);
      for (long index = log.getFirstIndex(); index < log.getNextIndex(); index++) {
        assertThat(log.read(index)).as("seed %d", seed).isEqualTo(expectedPayloads.get(index));
      }
    }

    private void applyRandomOperation(SegmentedLog log) {
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> {
          log.sync();
          durableNextIndex = log.getNextIndex();
        }
        case 3 -> {
          long nextIndex = random.nextLong(retainedIndex, log.getNextIndex() + 1);
          durableNextIndex = Math.min(durableNextIndex, nextIndex);
          log.truncateSuffix(nextIndex);
          assertThat(log.getNextIndex()).isEqualTo(nextIndex);
        }
        case 4 -> {
          retainedIndex = random.nextLong(retainedIndex, durableNextIndex + 1);
          log.deletePrefix(retainedIndex);
        }
        default -> {
          byte[] payload = new byte[random.nextInt(80)];
          random.nextBytes(payload);
          expectedPayloads.put(log.getNextIndex(), payload);
          log.append(payload);
        }
      }
    }
  }
}
