package org.wuhollow.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.PublicFiles;

/**
 * Creates the JDK's cache of loaded and linked classes for a node's next start. {@code
 * bin/wuhollow} names the file after the JDK, the JARs and the options, and uses it if it exists.
 * It holds no method profiles, which gained nothing: see journal/warm-up.md.
 */
final class AotCache {
  private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(2);

  /** Those that a cache depends on. Others can name the node's own ports, files or memory. */
  private static final Pattern SHARED_OPTION =
      Pattern.compile(
          "-XX:[+-]Use(\\w+GC|CompactObjectHeaders|TypeSpeculation)|--(enable-native|sun-misc).*");

  private final Path file;
  private final NodeRole role;

  AotCache(Path file, NodeRole role) {
    this.file = file;
    this.role = role;
  }

  /** Returns the launcher's cache if it is absent, or if the JVM has rejected it. */
  static Optional<AotCache> findMissing(NodeRole role) {
    boolean isSharing = System.getProperty("java.vm.info", "").contains("sharing");
    return Optional.ofNullable(System.getProperty("wuhollow.aot_cache"))
        .map(name -> Path.of(name).toAbsolutePath())
        .filter(file -> !isSharing || !Files.exists(file))
        .map(file -> new AotCache(file, role));
  }

  /**
   * Returns false if it was cancelled. It deletes the caches of other versions, and only logs a
   * failure.
   */
  boolean createFile(BooleanSupplier isCancelled) throws InterruptedException {
    Path directory = file.resolveSibling("");
    try {
      deleteEarlierFiles(directory);
      // The name is unique, since the training run of a killed node can still be writing.
      Path trainingDirectory =
          Files.createTempDirectory(Files.createDirectories(directory), "training");
      try {
        DiskReserve.DEFAULT.checkFreeSpace(trainingDirectory);
        Path output = trainingDirectory.resolve("output.aot");
        if (!runTraining(trainingDirectory, output, isCancelled)) {
          LOG.info("Cancelled the training run of the AOT cache, since the node has load");
          return false;
        }
        try (FileChannel channel = FileChannel.open(output)) {
          channel.force(true);
        }
        String checksum = MoreFiles.asByteSource(output).hash(Hashing.sha256()).toString();
        PublicFiles.writeFile(Path.of(file + ".sha256"), checksum.getBytes(UTF_8));
        Files.move(output, file, StandardCopyOption.ATOMIC_MOVE);
        LOG.info("Created the AOT cache {}", file);
      } finally {
        LocalFileSystem.INSTANCE.deleteRecursively(trainingDirectory);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot create the AOT cache, without which a start is slower: {}", e.toString());
    }
    return true;
  }

  private static void deleteEarlierFiles(Path directory) {
    try {
      LocalFileSystem.INSTANCE.deleteRecursively(directory);
    } catch (IOException | UncheckedIOException e) {
      LOG.info("Cannot delete the earlier files in {}: {}", directory, e.toString());
    }
  }

  /** Returns false if it was cancelled. */
  private boolean runTraining(Path directory, Path output, BooleanSupplier isCancelled)
      throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder(createCommand(directory, output))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    builder.environment().keySet().removeIf(name -> name.matches(".*JAVA.*_OPTIONS"));
    Process process = builder.start();
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> killProcessTree(process)));
      long startNanos = System.nanoTime();
      while (!process.waitFor(POLL_INTERVAL)) {
        if (isCancelled.getAsBoolean()) {
          return false;
        }
        if (System.nanoTime() - startNanos > TRAINING_TIMEOUT.toNanos()) {
          throw new IOException("the training run exceeded " + TRAINING_TIMEOUT.toSeconds() + " s");
        }
      }
      if (process.exitValue() != 0) {
        throw new IOException("the training run exited with code " + process.exitValue());
      }
      return true;
    } finally {
      killProcessTree(process);
    }
  }

  private static void killProcessTree(Process process) {
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      var _ = process.destroyForcibly().onExit().join();
    }
  }

  private List<String> createCommand(Path directory, Path output) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(SHARED_OPTION.asMatchPredicate())
        .forEach(command::add);
    var flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!Boolean.parseBoolean(flags.getVMOption("UseCompressedOops").getValue())) {
      command.add("-XX:-UseCompressedOops");
    }
    command.addAll(
        List.of(
            "-Xmx512m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-AOTRecordTraining",
            // Machine code would tie the cache to this CPU model.
            "-XX:-AOTAdapterCaching",
            "-XX:AOTCacheOutput=" + output,
            "--class-path=" + System.getProperty("java.class.path"),
            "org.wuhollow.cli.Main",
            role.toString(),
            "--train",
            "--dir=" + directory));
    return command;
  }
}
