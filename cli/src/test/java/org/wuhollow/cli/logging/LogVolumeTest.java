package org.wuhollow.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class LogVolumeTest {
  private static final int RECORD_COUNT = 100;

  static final class LoggingProcess {
    private LoggingProcess() {}

    public static void main(String[] arguments) {
      LoggingConfigurator.configureForNode();
      for (int index = 0; index < RECORD_COUNT; index++) {
        if (arguments[0].equals("warnings")) {
          java.util.logging.Logger.getLogger("io.grpc")
              .warning("[Channel<" + index + ">] Failed to resolve peer" + index % 2);
        } else {
          LoggerFactory.getLogger(LoggingProcess.class)
              .error("#{}#record{} {}", index, index, "x".repeat(LogRotation.MAX_FILE_BYTES / 16));
        }
      }
    }
  }

  @Test
  void limitsTheWarningsAboutEachHost(@TempDir Path directory) throws Exception {
    assertThat(Files.readAllLines(runProcess(directory, "warnings")))
        .hasSize(2 * RepetitionLimiter.MAX_RECORDS_PER_WINDOW)
        .last()
        .asString()
        .contains("peer1 (similar records are now omitted");
  }

  @Test
  void reportsTheOmittedCountInTheNextWindow() {
    var clock = new AtomicLong();
    var limiter = new RepetitionLimiter(clock::get);
    for (int index = 0; index < RepetitionLimiter.MAX_RECORDS_PER_WINDOW + 7; index++) {
      var _ = limiter.admitMessage("logger", "failure");
    }
    clock.set(RepetitionLimiter.WINDOW.toNanos());
    assertThat(limiter.admitMessage("logger", "failure"))
        .contains("failure (7 similar records were omitted)");
    assertThat(limiter.admitMessage("logger", "failure")).contains("failure");
  }

  @Test
  void rotationKeepsTheLatestRecordsWithoutAGap(@TempDir Path directory) throws Exception {
    Path log = runProcess(directory, "large");
    List<Integer> indexes = new ArrayList<>();
    for (String suffix : List.of(".4", ".3", ".2", ".1", "")) {
      for (String line : Files.readAllLines(Path.of(log + suffix))) {
        indexes.add(Integer.valueOf(line.split("#", 3)[1]));
      }
    }
    assertThat(directory.toFile().list()).hasSize(LogRotation.OLD_FILE_COUNT + 1);
    assertThat(indexes).isEqualTo(IntStream.range(32, RECORD_COUNT).boxed().toList());
  }

  private static Path runProcess(Path directory, String mode) throws Exception {
    Path log = directory.resolve("node.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-D" + LogRotation.FILE_PROPERTY + "=" + log,
                "-cp",
                System.getProperty("java.class.path"),
                LoggingProcess.class.getName(),
                mode)
            .redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .start();
    assertThat(process.waitFor()).isZero();
    return log;
  }
}
