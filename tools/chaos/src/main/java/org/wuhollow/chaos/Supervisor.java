package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.storage.LocalFileSystem;

/**
 * Judges the exits that no fault asked for, and restarts the node as a service manager would. A
 * node may stop only because of a full disk or a damaged file, and must name the cause.
 */
final class Supervisor {
  private static final String FULL_DISK_CAUSE = "File too large";

  /** The words by which a node that cannot repair itself tells the operator what to remove. */
  private static final Pattern REMEDY = Pattern.compile("move (/.*?) away");

  private static final int MAX_EXITS_PER_ROUND = 3;

  private final Violations violations;
  private final Consumer<String> progress;
  private final Set<String> nodesWithFullDisk = ConcurrentHashMap.newKeySet();
  private final Set<String> nodesWithDamage = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> exitCounts = new ConcurrentHashMap<>();

  Supervisor(Violations violations, Consumer<String> progress) {
    this.violations = violations;
    this.progress = progress;
  }

  void recordFullDisk(ChaosNode node) {
    nodesWithFullDisk.add(node.getName());
  }

  /** A node can find damage in any later round. */
  void recordDamage(ChaosNode node) {
    nodesWithDamage.add(node.getName());
  }

  boolean namesDamagedNode(String message) {
    return nodesWithDamage.stream().anyMatch(message::contains);
  }

  void endRound() {
    nodesWithFullDisk.clear();
    exitCounts.clear();
  }

  /** Judges the exit of {@code node}, if it has exited, and follows the advice that it gave. */
  void checkExit(ChaosNode node) throws IOException, InterruptedException {
    if (node.isAlive()) {
      return;
    }
    String name = node.getName();
    String cause = node.readExitCause();
    String message =
        String.format(Locale.ROOT, "%s exited with code %d: %s", name, node.getExitCode(), cause);
    boolean isDamaged = nodesWithDamage.contains(name);
    Path obsoletePath = findPathToRemove(node, cause);
    if (nodesWithFullDisk.contains(name) && cause.contains(FULL_DISK_CAUSE)) {
      progress.accept(message);
    } else if (isDamaged && obsoletePath != null) {
      progress.accept(message + "; removing " + obsoletePath);
      LocalFileSystem.INSTANCE.deleteRecursively(obsoletePath);
    } else if (isDamaged && cause.contains("damaged")) {
      progress.accept(message);
    } else {
      violations.add(message);
    }
  }

  private static @Nullable Path findPathToRemove(ChaosNode node, String cause) {
    Matcher remedy = REMEDY.matcher(cause);
    Path path = remedy.find() ? Path.of(remedy.group(1)).normalize() : null;
    return path != null && path.startsWith(node.getDirectory().getDataDirectory()) ? path : null;
  }

  /** Throws if the node keeps exiting. */
  void restartIfExited(ChaosNode node) throws IOException, InterruptedException {
    if (!node.isAlive()) {
      checkExit(node);
      if (exitCounts.merge(node.getName(), 1, Integer::sum) > MAX_EXITS_PER_ROUND) {
        throw new RecoveryException(node.getName() + " exits at every start");
      }
      node.startProcess();
    }
  }
}
