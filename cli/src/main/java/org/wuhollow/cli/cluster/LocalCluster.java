package org.wuhollow.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.transport.UpdatesFile;

/**
 * Starts, observes and stops the nodes of a cluster directory. The directory locks say which nodes
 * run, so any process can control nodes that another one started.
 */
public final class LocalCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration LAUNCH_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_NODES_IN_MESSAGE = 4;

  private final ClusterDirectory directory;
  private final NetworkConfiguration configuration;
  private final Map<String, NodeProcess> launchedProcesses = new ConcurrentHashMap<>();

  public LocalCluster(ClusterDirectory directory) throws IOException {
    this.directory = directory;
    this.configuration =
        UpdatesFile.applyUpdates(directory.path(), directory.loadGenesisConfiguration());
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public List<String> listNodeNames() throws IOException {
    return directory.listNodeNames();
  }

  public OptionalLong findPid(String name) throws IOException {
    return DirectoryLock.findOwnerPid(directory.getNode(name).path());
  }

  /**
   * Starts every node that does not run and waits until all are ready. After a failure, the nodes
   * that this instance launched are stopped again.
   */
  public void startAll(Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    List<String> names = listNodeNames();
    int stoppedCount = 0;
    for (String name : names) {
      stoppedCount += findPid(name).isEmpty() ? 1 : 0;
    }
    progress.accept(
        String.format(Locale.ROOT, "Starting %d of %d nodes", stoppedCount, names.size()));
    try {
      startNodes(names);
      waitUntilReady(names, timeout, progress);
    } catch (IOException | InterruptedException | RuntimeException e) {
      stopNodes(List.copyOf(launchedProcesses.keySet()));
      throw e;
    }
  }

  /**
   * Launches those of {@code names} that do not run, and returns once each responds on its
   * monitoring port. Throws, with the cause, if one exits.
   */
  public void startNodes(Collection<String> names) throws IOException, InterruptedException {
    startNodes(names, List.of());
  }

  public void startNodes(Collection<String> names, List<String> extraJvmOptions)
      throws IOException, InterruptedException {
    checkNames(names);
    NodeLauncher launcher = new NodeLauncher(listNodeNames().size());
    List<String> launchedNames = new ArrayList<>();
    for (String name : new LinkedHashSet<>(names)) {
      if (findPid(name).isEmpty()) {
        launchedProcesses.put(name, launcher.launchNode(directory.getNode(name), extraJvmOptions));
        launchedNames.add(name);
      }
    }
    waitForNodes(launchedNames, NodeReport::hasResponded, "running", LAUNCH_TIMEOUT, _ -> {});
  }

  /** Waits until each of {@code names} has been ready. Throws if one is down or at the timeout. */
  public void waitUntilReady(Collection<String> names, Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    waitForNodes(
        names, report -> report.state() == NodeReport.State.READY, "ready", timeout, progress);
  }

  /** Waits until each of {@code names} is ready at the highest height that any of them has now. */
  public void waitUntilCaughtUp(Collection<String> names, Duration timeout)
      throws IOException, InterruptedException {
    long height = fetchStatus(names).stream().mapToLong(LocalCluster::getHeight).max().orElse(0);
    waitForNodes(
        names,
        report -> report.state() == NodeReport.State.READY && getHeight(report) >= height,
        "ready at height " + height,
        timeout,
        _ -> {});
  }

  private static long getHeight(NodeReport report) {
    return Objects.requireNonNullElse(report.height(), 0L);
  }

  /** Sends SIGTERM, and SIGKILL to a node that does not exit in time. Returns once all have. */
  public void stopNodes(Collection<String> names) throws IOException, InterruptedException {
    List<ProcessHandle> processes = listProcesses(names);
    if (!signalAndWait(names, processes, ProcessHandle::destroy)) {
      killProcesses(names, processes);
    }
  }

  /** Sends SIGKILL, and returns once the nodes have exited. */
  public void killNodes(Collection<String> names) throws IOException, InterruptedException {
    killProcesses(names, listProcesses(names));
  }

  private void killProcesses(Collection<String> names, List<ProcessHandle> processes)
      throws IOException, InterruptedException {
    if (!signalAndWait(names, processes, ProcessHandle::destroyForcibly)) {
      throw new IOException("not all of " + names + " exited after SIGKILL; check who owns them");
    }
  }

  public List<NodeReport> fetchStatus() throws IOException, InterruptedException {
    return fetchStatus(listNodeNames());
  }

  public List<NodeReport> fetchStatus(Collection<String> names)
      throws IOException, InterruptedException {
    return runProbes(names, false);
  }

  /** Also finds the nodes that run from copies of their directories, as on other hosts. */
  public List<NodeReport> fetchStatusFromAnyHost() throws IOException, InterruptedException {
    return runProbes(listNodeNames(), true);
  }

  /** Throws if one of {@code names} runs elsewhere, since two copies of an orderer can fork. */
  public void requireNoRemoteCopy(Collection<String> names)
      throws IOException, InterruptedException {
    List<String> stoppedNames = new ArrayList<>();
    for (String name : names) {
      if (findPid(name).isEmpty()) {
        stoppedNames.add(name);
      }
    }
    List<String> remoteNames =
        runProbes(stoppedNames, true).stream()
            .filter(NodeReport::isRemote)
            .map(NodeReport::name)
            .toList();
    if (!remoteNames.isEmpty()) {
      throw new IOException(
          "%s already run from copies of their directories; do not start a node twice"
              .formatted(remoteNames));
    }
  }

  private List<NodeReport> runProbes(Collection<String> names, boolean asksOtherHosts)
      throws IOException, InterruptedException {
    checkNames(names);
    List<Callable<NodeReport>> probes = new ArrayList<>();
    for (String name : names) {
      probes.add(
          () -> {
            var probe = new StatusProbe(directory.getNode(name), configuration);
            return asksOtherHosts ? probe.fetchReportFromAnyHost() : probe.fetchReport();
          });
    }
    List<NodeReport> reports = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<NodeReport> report : executor.invokeAll(probes)) {
        reports.add(report.get());
      }
    } catch (ExecutionException e) {
      throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
    return reports;
  }

  private void waitForNodes(
      Collection<String> names,
      Predicate<NodeReport> condition,
      String conditionName,
      Duration timeout,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Duration nextProgress = PROGRESS_INTERVAL;
    Collection<String> remainingNames = names;
    while (true) {
      List<NodeReport> remaining =
          fetchStatus(remainingNames).stream().filter(condition.negate()).toList();
      checkNoneExited(names, remaining);
      if (remaining.isEmpty()) {
        return;
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      String description =
          String.format(
              Locale.ROOT,
              "after %d s, %d of %d nodes are not %s: %s",
              elapsed.toSeconds(),
              remaining.size(),
              names.size(),
              conditionName,
              describeNodes(remaining));
      if (elapsed.compareTo(timeout) > 0) {
        throw new IOException(
            description + "; their logs are in " + directory.path() + "/nodes/*/logs");
      }
      if (elapsed.compareTo(nextProgress) > 0) {
        progress.accept("Waiting: " + description);
        nextProgress = elapsed.plus(PROGRESS_INTERVAL);
      }
      remainingNames = remaining.stream().map(NodeReport::name).toList();
      Thread.sleep(POLL_INTERVAL.plusMillis(20L * remaining.size()));
    }
  }

  private void checkNoneExited(Collection<String> names, List<NodeReport> reports)
      throws IOException {
    for (String name : names) {
      NodeProcess process = launchedProcesses.get(name);
      if (process != null && findPid(name).isEmpty()) {
        process.checkAlive();
      }
    }
    for (NodeReport report : reports) {
      if (report.state() == NodeReport.State.DOWN
          && !launchedProcesses.containsKey(report.name())) {
        throw new IOException(report.name() + " is down; start it with 'wuhollow cluster start'");
      }
    }
  }

  private static String describeNodes(List<NodeReport> reports) {
    return reports.stream()
        .limit(MAX_NODES_IN_MESSAGE)
        .map(report -> report.name() + " " + report.details())
        .collect(Collectors.joining(", "));
  }

  private List<ProcessHandle> listProcesses(Collection<String> names) throws IOException {
    checkNames(names);
    List<ProcessHandle> processes = new ArrayList<>();
    for (String name : names) {
      NodeProcess launched = launchedProcesses.get(name);
      if (launched != null) {
        // It may not hold its lock yet.
        processes.add(launched.process().toHandle());
      }
      findPid(name).ifPresent(pid -> ProcessHandle.of(pid).ifPresent(processes::add));
    }
    return processes.stream().distinct().toList();
  }

  /** A node releases its lock before its process has ended. */
  private boolean signalAndWait(
      Collection<String> names, List<ProcessHandle> processes, Consumer<ProcessHandle> signal)
      throws IOException, InterruptedException {
    processes.forEach(signal);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    for (String name : names) {
      while (isRunning(name) || !processes.stream().allMatch(LocalCluster::hasExited)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
      launchedProcesses.remove(name);
    }
    return true;
  }

  private boolean isRunning(String name) throws IOException {
    NodeProcess launched = launchedProcesses.get(name);
    return (launched != null && launched.process().isAlive()) || findPid(name).isPresent();
  }

  /** Java calls a zombie alive, and a container's first process may never reap one. */
  private static boolean hasExited(ProcessHandle process) {
    try {
      return !process.isAlive()
          || Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"))
              .containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
    } catch (IOException e) {
      return !process.isAlive();
    }
  }

  /** Throws {@link IllegalArgumentException} if the directory lacks one of {@code names}. */
  public void checkNames(Collection<String> names) throws IOException {
    List<String> knownNames = listNodeNames();
    for (String name : names) {
      if (!knownNames.contains(name)) {
        throw new IllegalArgumentException(
            "%s has no node '%s'; it has %s"
                .formatted(directory.path(), name, String.join(", ", knownNames)));
      }
    }
  }
}
