package org.wuhollow.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.cli.logging.LogRotation;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;

/** Starts node processes that outlive this one, with JVM options for their share of the machine. */
public final class NodeLauncher {
  static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");
  static final String MAIN_CLASS = "org.wuhollow.cli.Main";
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final long MIN_HEAP_MIB = 192;
  private static final long MAX_HEAP_MIB = 4096;

  private final int nodeCount;

  /** {@code nodeCount} is the number of nodes that share the machine. */
  public NodeLauncher(int nodeCount) {
    this.nodeCount = nodeCount;
  }

  NodeProcess launchNode(NodeDirectory directory, List<String> extraJvmOptions) throws IOException {
    String role = directory.loadSettings().role().toString();
    // Nodes that share a machine would delay each other with their warm-ups.
    List<String> arguments =
        List.of(MAIN_CLASS, role, "--warm-up-s=0", "--dir", directory.path().toString());
    File logFile = NodeProcess.getLogFile(directory).toFile();
    List<String> jvmOptions = new ArrayList<>(extraJvmOptions);
    jvmOptions.add("-D" + LogRotation.FILE_PROPERTY + "=" + logFile.getAbsolutePath());
    ProcessBuilder builder =
        createProcessBuilder(directory, jvmOptions, arguments)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile));
    long logOffset = logFile.length();
    return new NodeProcess(directory, builder.start(), logOffset);
  }

  /** {@code arguments} starts with the main class. Standard error joins standard output. */
  public ProcessBuilder createProcessBuilder(
      NodeDirectory directory, List<String> extraJvmOptions, List<String> arguments)
      throws IOException {
    NodeSettings settings = directory.loadSettings();
    List<String> command = new ArrayList<>(createJavaCommand());
    List<String> overrides =
        Stream.concat(
                readOptionVariable("WUHOLLOW_NODE_JAVA_OPTIONS").stream(), extraJvmOptions.stream())
            .toList();
    command.addAll(createJvmOptions(settings, overrides));
    command.addAll(arguments);

    Path logDirectory = Files.createDirectories(directory.getLogDirectory());
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(logDirectory.toFile()).redirectErrorStream(true);
    ProcessVariables.removeSpecificVariables(builder);
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
    return builder;
  }

  /**
   * In a session of its own, a process gets no signal from the launcher's terminal. Nor does
   * pausing it make the kernel send SIGHUP to the launcher's process group when that becomes
   * orphaned.
   */
  static List<String> createJavaCommand() {
    return Files.isExecutable(SETSID)
        ? List.of(SETSID.toString(), JAVA.toString())
        : List.of(JAVA.toString());
  }

  private List<String> createJvmOptions(NodeSettings settings, List<String> overrides)
      throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    long heapMib =
        Math.clamp((settings.getMemoryBudgetBytes() >> 20) * 2 / 5, MIN_HEAP_MIB, MAX_HEAP_MIB);
    // Twice the fair share, since the nodes are rarely all busy at once.
    int processorCount = Math.min(coreCount, Math.max(2, 2 * coreCount / nodeCount));
    List<String> options = new ArrayList<>(readOptionFile("common"));
    options.addAll(List.of("-XX:ActiveProcessorCount=" + processorCount, "-Xmx" + heapMib + "m"));
    // With less than a core per node, collector threads and the optimizing compiler would take the
    // time that the nodes need.
    boolean isOversubscribed = nodeCount > coreCount;
    if (isOversubscribed) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    if (overrides.stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.add("-Xms64m");
    } else if (isOversubscribed) {
      options.addAll(List.of("-Xms64m", "-XX:+UseSerialGC"));
    } else {
      options.addAll(readOptionFile(settings.role().toString()));
    }
    options.addAll(overrides);
    return options;
  }

  static List<String> readOptionVariable(String name) {
    return Stream.of(Objects.requireNonNullElse(System.getenv(name), "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .toList();
  }

  /** Reads the build's copy of {@code bin/jvm/NAME.options}. */
  static List<String> readOptionFile(String name) throws IOException {
    try (InputStream input = NodeLauncher.class.getResourceAsStream(name + ".options")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    }
  }

  static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
