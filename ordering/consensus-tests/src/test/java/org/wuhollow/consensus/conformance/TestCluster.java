package org.wuhollow.consensus.conformance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

/** Orderers of one plugin, with their disks. Only the test's own thread may use it. */
final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final long POLL_INTERVAL_MS = 10;

  /** An orderer's consensus files and durable blocks. */
  record Disk(Path directory, List<Decision> durableDecisions) {}

  private final Path rootDirectory;
  private final ConsensusFactory factory;
  private final IntUnaryOperator quorumSizeByOrdererCount;
  private final TestNetwork network = new TestNetwork();
  private final AgreementChecker checker = new AgreementChecker();
  private final Map<Integer, TestOrderer> runningOrderersById = new TreeMap<>();
  private final Map<Integer, Disk> disksById = new HashMap<>();
  private FileSystem fileSystem = LocalFileSystem.INSTANCE;
  private Epoch epoch;
  private int valueCount;
  private int diskCount;

  TestCluster(
      Path rootDirectory,
      ConsensusFactory factory,
      IntUnaryOperator quorumSizeByOrdererCount,
      int ordererCount) {
    this.rootDirectory = rootDirectory;
    this.factory = factory;
    this.quorumSizeByOrdererCount = quorumSizeByOrdererCount;
    this.epoch = createEpoch(0, IntStream.rangeClosed(1, ordererCount).boxed().toList());
  }

  /** Applies to the orderers that start later. */
  void setFileSystem(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  TestNetwork getNetwork() {
    return network;
  }

  TestOrderer getOrderer(int ordererId) {
    return runningOrderersById.get(ordererId);
  }

  List<Integer> getOrdererIds() {
    return epoch.ordererIds();
  }

  List<Integer> getRunningIds() {
    return List.copyOf(runningOrderersById.keySet());
  }

  List<Integer> getIdsExcept(Collection<Integer> excludedIds) {
    return getOrdererIds().stream().filter(id -> !excludedIds.contains(id)).toList();
  }

  int getQuorumSize() {
    return epoch.quorumSize();
  }

  /** Returns every value that any orderer has ever applied, in order. */
  List<String> getDecidedValues() {
    return checker.getDecidedValues();
  }

  void startOrderers(Collection<Integer> ordererIds) {
    ordererIds.forEach(id -> startOrderer(id, /* isContinuation= */ false));
  }

  /** Stops the orderers at one moment. They lose their pending values and their latest blocks. */
  void stopOrderers(Collection<Integer> ordererIds) {
    ordererIds.forEach(network::disconnectOrderer);
    List<Thread> threads =
        ordererIds.stream()
            .map(
                id ->
                    Thread.ofPlatform()
                        .uncaughtExceptionHandler(
                            (thread, failure) -> checker.recordFailure(failure))
                        .start(getOrderer(id)::stop))
            .toList();
    threads.forEach(TestCluster::joinThread);
    for (int id : ordererIds) {
      disksById.put(
          id,
          new Disk(
              disksById.get(id).directory(), runningOrderersById.remove(id).getDurableDecisions()));
    }
  }

  /** Copies the disk of an orderer that is stopped or idle. */
  Disk copyDisk(int ordererId) throws IOException {
    Disk source = disksById.get(ordererId);
    Path target = createEmptyDisk().directory();
    try (Stream<Path> paths = Files.walk(source.directory())) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.directory().relativize(path)));
      }
    }
    return new Disk(target, source.durableDecisions());
  }

  Disk createEmptyDisk() {
    return new Disk(rootDirectory.resolve("disk-" + diskCount++), List.of());
  }

  Disk getDisk(int ordererId) {
    return disksById.get(ordererId);
  }

  void replaceDisk(int ordererId, Disk disk) {
    disksById.put(ordererId, disk);
  }

  /** Moves the running orderers, which have all applied the same last decision, to a new epoch. */
  void startNextEpoch(List<Integer> ordererIds) {
    List<Decision> decisions = getOrderer(getRunningIds().getFirst()).getDecisions();
    Map<Integer, Boolean> isFreshById = new TreeMap<>();
    runningOrderersById.forEach(
        (id, orderer) -> isFreshById.put(id, orderer.isLastDecisionFresh()));
    stopOrderers(getRunningIds());
    epoch = createEpoch(epoch.number() + 1, ordererIds);
    // A stopped or new orderer learns of the epoch from final blocks.
    for (int id : ordererIds) {
      disksById.put(
          id, new Disk(disksById.getOrDefault(id, createEmptyDisk()).directory(), decisions));
    }
    isFreshById.keySet().retainAll(ordererIds);
    isFreshById.forEach(this::startOrderer);
  }

  /** Submits {@code count} new values to each of {@code ordererIds}, and returns them. */
  List<String> submitValues(Collection<Integer> ordererIds, int count) {
    List<String> values = Stream.generate(() -> "value-" + valueCount++).limit(count).toList();
    values.forEach(value -> ordererIds.forEach(id -> getOrderer(id).submitValue(value)));
    return values;
  }

  /** Submits new values, and waits until each of {@code ordererIds} has applied them. */
  List<String> decideValues(Collection<Integer> ordererIds, int count) {
    List<String> values = submitValues(ordererIds, count);
    waitUntilApplied(ordererIds, values);
    return values;
  }

  void waitUntilApplied(Collection<Integer> ordererIds, List<String> values) {
    waitUntil(
        ordererIds + " apply " + values.size() + " values",
        () ->
            ordererIds.stream()
                .allMatch(
                    id -> new HashSet<>(getOrderer(id).getAppliedValues()).containsAll(values)));
  }

  void waitUntilRejoined(Collection<Integer> ordererIds) {
    waitUntil(
        ordererIds + " complete the rejoin",
        () -> ordererIds.stream().allMatch(id -> getOrderer(id).getStatus().isRejoinComplete()));
  }

  /** Waits until all running orderers name the same running leader, and returns it. */
  int waitForLeader() {
    Set<Integer> leaderIds = new HashSet<>();
    waitUntil(
        "all name one leader",
        () -> {
          leaderIds.clear();
          runningOrderersById
              .values()
              .forEach(orderer -> leaderIds.add(orderer.getStatus().leaderId()));
          return leaderIds.size() == 1 && getRunningIds().containsAll(leaderIds);
        });
    return leaderIds.iterator().next();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      checker.assertNoFailure();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("Timeout while waiting until " + description + describeOrderers());
      }
      sleepFor(Duration.ofMillis(POLL_INTERVAL_MS));
    }
    checker.assertNoFailure();
  }

  /** Waits until an orderer fails, then stops all, and returns the first failure. */
  Throwable waitForFailure() {
    List<Throwable> failures = new ArrayList<>();
    for (long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        !failures.addAll(checker.takeFailures()); ) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("No orderer failed" + describeOrderers());
      }
      sleepFor(Duration.ofMillis(POLL_INTERVAL_MS));
    }
    stopOrderers(getRunningIds());
    failures.addAll(checker.takeFailures());
    return failures.getFirst();
  }

  static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    stopOrderers(getRunningIds());
    checker.assertNoFailure();
  }

  private void startOrderer(int ordererId, boolean isContinuation) {
    Disk disk = disksById.computeIfAbsent(ordererId, id -> createEmptyDisk());
    TestOrderer.Origin origin =
        new TestOrderer.Origin(
            fileSystem, disk.directory(), disk.durableDecisions(), isContinuation);
    TestOrderer orderer = new TestOrderer(ordererId, epoch, origin, factory, network, checker);
    runningOrderersById.put(ordererId, orderer);
    orderer.start();
  }

  private Epoch createEpoch(long number, List<Integer> ordererIds) {
    return new Epoch(number, ordererIds, quorumSizeByOrdererCount.applyAsInt(ordererIds.size()));
  }

  private String describeOrderers() {
    return runningOrderersById.entrySet().stream()
        .map(
            entry ->
                String.format(
                    Locale.ROOT,
                    "%n  %d: %d decisions, %s",
                    entry.getKey(),
                    entry.getValue().getDecisions().size(),
                    entry.getValue().getStatus()))
        .collect(Collectors.joining());
  }

  private static void joinThread(Thread thread) {
    try {
      thread.join();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
