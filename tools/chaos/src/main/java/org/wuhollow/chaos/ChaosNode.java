package org.wuhollow.chaos;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.chaos.node.NodeControl;
import org.wuhollow.cli.cluster.NodeLauncher;
import org.wuhollow.cli.cluster.NodeProcess;
import org.wuhollow.node.NodeDirectory;

/** One node's child process and outgoing links. One thread at a time controls it. */
final class ChaosNode {
  private static final String MAIN_CLASS = "org.wuhollow.chaos.node.ChaosNodeMain";

  /** Nodes live for seconds, so the optimizing compiler would cost more than it gains. */
  static final List<String> JVM_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData");

  private record Launch(NodeProcess node, Thread logCopier) {}

  private final String name;
  private final NodeDirectory directory;
  private final NodeLauncher launcher;
  private final Map<String, LinkProxy> linksByTarget;
  private final Runnable onLaunch;
  private volatile @Nullable Launch launch;

  ChaosNode(
      String name,
      NodeDirectory directory,
      NodeLauncher launcher,
      Map<String, LinkProxy> linksByTarget,
      Runnable onLaunch) {
    this.name = name;
    this.directory = directory;
    this.launcher = launcher;
    this.linksByTarget = linksByTarget;
    this.onLaunch = onLaunch;
  }

  String getName() {
    return name;
  }

  NodeDirectory getDirectory() {
    return directory;
  }

  Map<String, LinkProxy> getLinksByTarget() {
    return linksByTarget;
  }

  boolean isAlive() {
    Launch current = launch;
    return current != null && current.node.process().isAlive();
  }

  void startProcess() throws IOException {
    List<String> arguments = new ArrayList<>(List.of(MAIN_CLASS, directory.path().toString()));
    linksByTarget.values().forEach(l -> arguments.add(l.getTargetPort() + "=" + l.getPort()));
    ProcessBuilder builder = launcher.createProcessBuilder(directory, JVM_OPTIONS, arguments);
    Path logFile = NodeProcess.getLogFile(directory);
    long logOffset = logFile.toFile().length();
    onLaunch.run();
    Process process = builder.start();
    // The log goes through a pipe, so that the file size limit does not apply to it.
    Thread logCopier = Thread.ofPlatform().daemon().start(() -> copyLog(process, logFile));
    launch = new Launch(new NodeProcess(directory, process, logOffset), logCopier);
  }

  void killProcess() throws InterruptedException {
    if (launch != null) {
      // Process.destroyForcibly would also close the pipe, and lose the end of the log.
      getProcess().toHandle().destroyForcibly();
      getProcess().waitFor();
      getLaunch().logCopier.join();
    }
  }

  boolean waitForExit(Duration timeout) throws InterruptedException {
    return getProcess().waitFor(timeout);
  }

  /** Only for a process that has exited. */
  String readExitCause() throws IOException, InterruptedException {
    getLaunch().logCopier.join();
    return getLaunch().node.readExitCause();
  }

  int getExitCode() {
    return getProcess().exitValue();
  }

  void sendControl(NodeControl control, long value) throws IOException, InterruptedException {
    try {
      OutputStream input = getProcess().getOutputStream();
      input.write((control + " " + value + "\n").getBytes(US_ASCII));
      input.flush();
    } catch (IOException e) {
      ProcessControl.throwUnlessExited(getProcess(), e);
    }
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    ProcessControl.sendSignal(getProcess(), signal);
  }

  /** Makes every write beyond {@code limit}, a byte count or "unlimited", fail with EFBIG. */
  void limitFileSize(String limit) throws IOException, InterruptedException {
    ProcessControl.runTool(
        getProcess(),
        "prlimit",
        "--pid",
        Long.toString(getProcess().pid()),
        "--fsize=" + limit + ":");
  }

  private static void copyLog(Process process, Path logFile) {
    try (OutputStream log = Files.newOutputStream(logFile, CREATE, APPEND)) {
      process.getInputStream().transferTo(log);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Process getProcess() {
    return getLaunch().node.process();
  }

  private Launch getLaunch() {
    return Objects.requireNonNull(launch, "startProcess must be called first");
  }
}
