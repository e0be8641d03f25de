package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.wuhollow.chaos.node.NodeControl;
import org.wuhollow.storage.LocalFileSystem;

/** Applies a fault for its duration and ends it. Faults on different nodes may run at once. */
final class FaultInjector {
  private static final Duration POWER_LOSS_TIMEOUT = Duration.ofSeconds(30);

  /** SIGSTOP is asynchronous, and a thread completes the system call that it is in. */
  private static final Duration STOP_DELAY = Duration.ofMillis(300);

  private static final Duration FILE_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration FILE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_COPY_ATTEMPTS = 5;

  private final Collection<ChaosNode> nodes;
  private final Supervisor supervisor;
  private final Consumer<String> progress;

  FaultInjector(Collection<ChaosNode> nodes, Supervisor supervisor, Consumer<String> progress) {
    this.nodes = nodes;
    this.supervisor = supervisor;
    this.progress = progress;
  }

  void injectFault(Fault fault, List<ChaosNode> targets) throws IOException, InterruptedException {
    Thread.sleep(fault.startMs());
    ChaosNode node = targets.getFirst();
    switch (fault.kind()) {
      case KILL, EMPTY_DISK, DAMAGED_FILE -> killNode(node, fault);
      case POWER_LOSS, RESTART_ALL -> losePower(targets, fault);
      case PAUSE -> {
        node.sendSignal("STOP");
        Thread.sleep(fault.durationMs());
        node.sendSignal("CONT");
      }
      case PARTITION, PARTITION_INBOUND, PARTITION_OUTBOUND -> partitionNodes(targets, fault);
      case OLD_DISK -> restoreOldDisk(node, fault);
      case SLOW_DISK -> applyControl(node, NodeControl.SET_SYNC_DELAY_MS, fault);
      case CLOCK_SKEW -> applyControl(node, NodeControl.SET_CLOCK_OFFSET_MS, fault);
      case FULL_DISK -> fillDisk(node, fault);
    }
  }

  private void killNode(ChaosNode node, Fault fault) throws IOException, InterruptedException {
    Path dataDirectory = node.getDirectory().getDataDirectory();
    Path damagedDirectory = dataDirectory.resolve(fault.subdirectory());
    waitForFiles(damagedDirectory);
    supervisor.checkExit(node);
    node.killProcess();
    List<List<Path>> files = FileDamage.listFilesByDirectory(damagedDirectory);
    if (fault.kind() == FaultKind.EMPTY_DISK) {
      LocalFileSystem.INSTANCE.deleteRecursively(dataDirectory);
    } else if (fault.kind() == FaultKind.DAMAGED_FILE && !files.isEmpty()) {
      FileDamage damage = FileDamage.damageFile(files, fault.parameter());
      progress.accept(damage.toString());
      supervisor.recordDamage(node);
    }
    Thread.sleep(fault.durationMs());
    node.startProcess();
  }

  /** An index gets its first file only after enough transactions. */
  private static void waitForFiles(Path directory) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + FILE_TIMEOUT.toNanos();
    while (FileDamage.listFilesByDirectory(directory).isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(directory + " has no file after " + FILE_TIMEOUT.toSeconds() + " s");
      }
      Thread.sleep(FILE_POLL_INTERVAL);
    }
  }

  private void losePower(List<ChaosNode> targets, Fault fault)
      throws IOException, InterruptedException {
    long seed = fault.parameter();
    for (ChaosNode node : targets) {
      supervisor.checkExit(node);
      node.sendControl(NodeControl.LOSE_POWER, seed++);
    }
    for (ChaosNode node : targets) {
      node.waitForExit(POWER_LOSS_TIMEOUT);
      node.killProcess();
    }
    Thread.sleep(fault.durationMs());
    for (ChaosNode node : targets) {
      node.startProcess();
    }
  }

  private void partitionNodes(List<ChaosNode> targets, Fault fault) throws InterruptedException {
    List<String> targetNames = targets.stream().map(ChaosNode::getName).toList();
    List<LinkProxy> links = new ArrayList<>();
    for (ChaosNode source : nodes) {
      boolean isOutbound = targets.contains(source);
      FaultKind oppositeKind =
          isOutbound ? FaultKind.PARTITION_INBOUND : FaultKind.PARTITION_OUTBOUND;
      for (var link : source.getLinksByTarget().entrySet()) {
        if (fault.kind() != oppositeKind && targetNames.contains(link.getKey()) != isOutbound) {
          links.add(link.getValue());
        }
      }
    }
    links.forEach(LinkProxy::block);
    try {
      Thread.sleep(fault.durationMs());
    } finally {
      links.forEach(LinkProxy::unblock);
    }
  }

  private void restoreOldDisk(ChaosNode node, Fault fault)
      throws IOException, InterruptedException {
    Path dataDirectory = node.getDirectory().getDataDirectory();
    Path copy = dataDirectory.resolveSibling("old-data");
    node.sendSignal("STOP");
    copyStoppedDirectory(dataDirectory, copy);
    node.sendSignal("CONT");
    Thread.sleep(fault.durationMs());
    supervisor.checkExit(node);
    node.killProcess();
    LocalFileSystem.INSTANCE.deleteRecursively(dataDirectory);
    Files.move(copy, dataDirectory);
    node.startProcess();
  }

  private static void copyStoppedDirectory(Path source, Path target)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      Thread.sleep(STOP_DELAY);
      LocalFileSystem.INSTANCE.deleteRecursively(target);
      try (Stream<Path> paths = Files.walk(source)) {
        for (Path path : paths.toList()) {
          Files.copy(path, target.resolve(source.relativize(path)));
        }
        return;
      } catch (NoSuchFileException e) {
        if (attempt == MAX_COPY_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private static void applyControl(ChaosNode node, NodeControl control, Fault fault)
      throws IOException, InterruptedException {
    node.sendControl(control, fault.parameter());
    Thread.sleep(fault.durationMs());
    node.sendControl(control, 0);
  }

  /** A node that stops is started again at once, so that its recovery also meets the full disk. */
  private void fillDisk(ChaosNode node, Fault fault) throws IOException, InterruptedException {
    String limit = Long.toString(fault.parameter());
    long endNanos = System.nanoTime() + Duration.ofMillis(fault.durationMs()).toNanos();
    supervisor.recordFullDisk(node);
    node.limitFileSize(limit);
    if (node.waitForExit(Duration.ofMillis(fault.durationMs()))) {
      supervisor.restartIfExited(node);
      node.limitFileSize(limit);
      node.waitForExit(Duration.ofNanos(endNanos - System.nanoTime()));
    }
    node.limitFileSize("unlimited");
  }
}
