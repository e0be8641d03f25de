package org.wuhollow.system.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/** A checkout of an earlier release under {@code .toolchain}, which later runs reuse. */
record PreviousRelease(Version version, Path root) {
  /** The build of 0.3.0 still had the version number of its predecessor. */
  enum Version {
    RELEASE_0_3("0.3.0", "95b98263", "0.2.0", 3),
    RELEASE_0_4("0.4.0", "45308202", "0.4.0", 4);

    final String releaseName;
    final String commit;
    final String artifactVersion;

    /** Also the version of the release's grain contract. */
    final int rulesVersion;

    Version(String releaseName, String commit, String artifactVersion, int rulesVersion) {
      this.releaseName = releaseName;
      this.commit = commit;
      this.artifactVersion = artifactVersion;
      this.rulesVersion = rulesVersion;
    }
  }

  private static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();
  private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(20);

  /** Skips the test in a copy without the history, unless all checks are required. */
  static PreviousRelease buildFromHistory(Version version)
      throws IOException, InterruptedException {
    Path root = Files.createDirectories(REPOSITORY.resolve(".toolchain/release-" + version.commit));
    var release = new PreviousRelease(version, root);
    try (var lockFile =
            FileChannel.open(
                root.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      if (!Files.exists(root.resolve(".extracted"))) {
        release.extractSources();
        Files.createFile(root.resolve(".extracted"));
      }
      // The launcher builds a checkout when needed.
      runProcess(release.createProcessBuilder(List.of("--version")), BUILD_TIMEOUT).assertSuccess();
    }
    return release;
  }

  private void extractSources() throws IOException, InterruptedException {
    Path archive = root.resolve("sources.tar");
    CommandResult export =
        runProcess(
            new ProcessBuilder(
                "git",
                "-C",
                REPOSITORY.toString(),
                "archive",
                "--output",
                archive.toString(),
                version.commit),
            BUILD_TIMEOUT);
    assumeTrue(
        export.exitCode() == 0 || System.getenv("WUHOLLOW_REQUIRE_ALL_CHECKS") != null,
        "the repository lacks commit " + version.commit + ": " + export.error());
    export.assertSuccess();
    runProcess(
            new ProcessBuilder("tar", "-xf", archive.toString(), "-C", root.toString()),
            BUILD_TIMEOUT)
        .assertSuccess();
    Files.delete(archive);
  }

  Path getGrainJar() {
    return root.resolve(
        "contracts/contract-grain/target/wuhollow-contract-grain-"
            + version.artifactVersion
            + ".jar");
  }

  /** Runs the space-separated {@code words}, then {@code arguments}. */
  CommandResult runCommand(Path directory, String words, String... arguments)
      throws IOException, InterruptedException {
    List<String> all = new ArrayList<>(List.of(words.split(" ", -1)));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--dir", directory.toString()));
    return runProcess(createProcessBuilder(all), TestCluster.TIMEOUT.multipliedBy(2));
  }

  ProcessBuilder createProcessBuilder(List<String> arguments) {
    var builder = new ProcessBuilder(root.resolve("bin/wuhollow").toString());
    builder.command().addAll(arguments);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder
        .environment()
        .put("WUHOLLOW_JAVA_OPTIONS", String.join(" ", BackgroundCommand.JVM_OPTIONS));
    return builder;
  }

  private static CommandResult runProcess(ProcessBuilder builder, Duration timeout)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("wuhollow-output", ".txt");
    Path error = Files.createTempFile("wuhollow-error", ".txt");
    Process process = builder.redirectOutput(output.toFile()).redirectError(error.toFile()).start();
    try {
      assertThat(process.waitFor(timeout))
          .as("%s exits within %s", builder.command(), timeout)
          .isTrue();
      return new CommandResult(
          process.exitValue(), Files.readString(output, UTF_8), Files.readString(error, UTF_8));
    } finally {
      process.destroyForcibly();
      Files.delete(output);
      Files.delete(error);
    }
  }
}
