package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.peer.recovery.SimulatedDisks.ARCHIVE;
import static org.wuhollow.peer.recovery.SimulatedDisks.BLOCKS;
import static org.wuhollow.peer.recovery.SimulatedDisks.DATA;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * Injects a seeded sequence of faults into one peer, and checks {@link RecoveryInvariants} after
 * each step. Only the status index has a thread of its own, whose reads can find damage a step
 * sooner.
 */
final class RecoverySimulation implements AutoCloseable {
  private static final Path MANIFEST = BLOCKS.resolve("manifest");

  enum Fault {
    RESTART,
    POWER_LOSS,
    POWER_LOSS_WITHIN_STEP,
    LONG_OUTAGE,
    LINK_FAILS,
    LINK_RETURNS,
    BIT_FLIP,
    TRUNCATED_SEGMENT,
    DELETED_SEGMENT,
    UNREADABLE_SEGMENT,
    DELETED_OFFSET_FILE,
    SEGMENT_TAKEN_OFFLINE,
    OFFLINE_SEGMENTS_RETURN,
    ARCHIVE_MOUNTED_OR_UNMOUNTED,
    LOST_STATE,
    LOST_MAIN_DISK,
    RESTORE_WITH_OTHER_BOUNDARIES,
    STALE_MANIFEST,
    DAMAGED_MANIFEST
  }

  private final SplittableRandom schedule;
  private final SplittableRandom random;
  private final SimulatedDisks disks = new SimulatedDisks();
  private final SimulatedSources sources;
  private final SimulatedPeerProcess peer;
  private final RecoveryInvariants invariants;
  private final Map<Path, byte[]> offlineFiles = new TreeMap<>();
  private final List<byte[]> earlierManifests = new ArrayList<>();
  private final List<Fault> injectedFaults = new ArrayList<>();

  /** The peer must come back with this height. A fault that destroys blocks resets it. */
  private long committedHeight;

  private boolean hasDestroyedBlocks;

  RecoverySimulation(long seed) throws IOException {
    schedule = new SplittableRandom(seed);
    random = schedule.split();
    sources = new SimulatedSources(disks, schedule.nextInt(1, 3));
    peer = new SimulatedPeerProcess(disks, sources, schedule.nextInt(4), schedule.split());
    invariants = new RecoveryInvariants(peer);
  }

  List<Fault> getInjectedFaults() {
    return injectedFaults;
  }

  void runFaults(List<Fault> faults, int faultCount) throws Exception {
    sources.appendBlocks(30);
    for (int i = 0; i < faultCount; i++) {
      sources.appendBlocks(schedule.nextInt(6));
      runSteps(schedule.nextInt(12));
      injectedFaults.add(faults.get(schedule.nextInt(faults.size())));
      injectFault(injectedFaults.getLast());
    }
  }

  /** Ends every fault, after which the peer must regain every block. */
  void runUntilRecovered() throws Exception {
    disks.isArchiveMounted = true;
    injectFault(Fault.LINK_RETURNS);
    injectFault(Fault.OFFLINE_SEGMENTS_RETURN);
    runUntilIdle();
    if (peer.ledger.getFirstHeight() > 1) {
      // The oldest files were lost or hidden, which a peer cannot tell from being offline.
      assertThat(hasDestroyedBlocks && peer.archiveAfterSegments > 0)
          .as("RecoveryCompletes")
          .isTrue();
      peer.stopPeer();
      disks.writeFile(DATA.resolve("backfill"), new byte[0]);
      runUntilIdle();
    }
    invariants.checkRecoveryCompletes();
    invariants.checkFilesFormOneLog();
  }

  @Override
  public void close() throws IOException {
    try (sources) {
      peer.stopPeer();
    }
  }

  /**
   * Simulated time passes only while the peer has no work. A client reads every block meanwhile.
   */
  private void runUntilIdle() throws Exception {
    for (int pass = 0; pass < 2; pass++) {
      long deadlineNanos = peer.getNanos() + Duration.ofSeconds(12).toNanos();
      for (int stepCount = 0;
          !peer.hasReached(deadlineNanos) || peer.ledger == null || !peer.ledger.isReady();
          stepCount++) {
        assertThat(stepCount)
            .as("RecoveryCompletes: %s", peer.progress == null ? "" : peer.progress.describe())
            .isLessThan(2_000);
        runSteps(1);
      }
      LongStream.rangeClosed(1, peer.ledger.getHeight()).forEach(invariants::checkAnswersAreRight);
    }
  }

  private void runSteps(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      Ledger earlierLedger = peer.ledger;
      Set<Long> storedHeights = invariants.listStoredHeights();
      peer.runStep();
      // A start may displace the blocks above a damaged one.
      if (!hasDestroyedBlocks || (earlierLedger != null && earlierLedger.equals(peer.ledger))) {
        invariants.checkLastCopyIsKept(storedHeights);
      }
      if (peer.ledger != null) {
        invariants.checkCommittedBlocksSurvive(hasDestroyedBlocks ? 0 : committedHeight);
        invariants.checkNoFalseHalt();
        invariants.checkManifestHasNoGap();
        peer.replayBlocks(sources.isReachable() ? 10 : 0);
        committedHeight = peer.ledger.getHeight();
        if (committedHeight > 0) {
          invariants.checkAnswersAreRight(random.nextLong(committedHeight) + 1);
        }
      }
      if (disks.exists(MANIFEST)) {
        earlierManifests.add(disks.readFile(MANIFEST));
      }
      assertThat(peer.fatalErrors).as("NoFatalError").isEmpty();
    }
  }

  private void injectFault(Fault fault) throws Exception {
    switch (fault) {
      case RESTART -> peer.stopPeer();
      case POWER_LOSS -> cutPower();
      case POWER_LOSS_WITHIN_STEP -> cutPowerWithinStep();
      case LONG_OUTAGE -> {
        peer.stopPeer();
        sources.appendBlocks(sources.chain.getHeight() < 250 ? 150 : 0);
      }
      case LINK_FAILS -> sources.remainingBlockCount = random.nextInt(30);
      case LINK_RETURNS -> sources.remainingBlockCount = Long.MAX_VALUE;
      case BIT_FLIP, TRUNCATED_SEGMENT, DELETED_SEGMENT, UNREADABLE_SEGMENT, DELETED_OFFSET_FILE ->
          damageSegment(fault);
      case SEGMENT_TAKEN_OFFLINE -> takeOldestSegmentOffline();
      case OFFLINE_SEGMENTS_RETURN -> {
        for (Map.Entry<Path, byte[]> file : offlineFiles.entrySet()) {
          if (!disks.exists(file.getKey())) {
            disks.writeFile(file.getKey(), file.getValue());
          }
        }
        offlineFiles.clear();
      }
      case ARCHIVE_MOUNTED_OR_UNMOUNTED -> {
        disks.isArchiveMounted = !disks.isArchiveMounted;
        hasDestroyedBlocks = true;
      }
      case LOST_STATE -> {
        peer.stopPeer();
        peer.stateStore.discard();
      }
      case LOST_MAIN_DISK -> replaceMainDisk(0);
      case RESTORE_WITH_OTHER_BOUNDARIES ->
          replaceMainDisk(random.nextLong(sources.chain.getHeight()) + 1);
      case STALE_MANIFEST, DAMAGED_MANIFEST -> {
        peer.stopPeer();
        if (!earlierManifests.isEmpty()) {
          byte[] content = earlierManifests.get(random.nextInt(earlierManifests.size()));
          disks.writeFile(
              MANIFEST, fault == Fault.STALE_MANIFEST ? content : Arrays.copyOf(content, 5));
        }
      }
    }
  }

  private void cutPowerWithinStep() throws Exception {
    Set<Long> storedHeights = invariants.listStoredHeights();
    disks
        .selectDisk(random.nextInt(4) == 0 ? ARCHIVE : BLOCKS)
        .failAfterOperations(random.nextInt(150));
    try {
      for (int i = 0; i < 5; i++) {
        peer.runStep();
        if (peer.ledger != null) {
          peer.replayBlocks(3);
          committedHeight = peer.ledger.getHeight();
        }
      }
    } catch (IOException | UncheckedIOException e) {
      assertThat(e).hasStackTraceContaining("Input/output error");
    }
    cutPower();
    if (!hasDestroyedBlocks) {
      invariants.checkLastCopyIsKept(storedHeights);
    }
  }

  private void cutPower() throws IOException {
    List<InMemoryFileSystem> blockDisks = List.of(disks.main, disks.archive, disks.mountPoint);
    blockDisks.forEach(disk -> disk.failAfterOperations(0));
    try {
      peer.stopPeer();
    } catch (IOException | UncheckedIOException e) {
      assertThat(e).hasStackTraceContaining("Input/output error");
    }
    blockDisks.forEach(disk -> disk.crash(random.split()));
    disks.indexes.crash();
    peer.fatalErrors.clear();
  }

  private void damageSegment(Fault fault) throws IOException {
    List<Path> segments = disks.listSegments(BLOCKS, ARCHIVE);
    if (segments.isEmpty()) {
      return;
    }
    Path file = segments.get(random.nextInt(segments.size()));
    boolean isLast = file.startsWith(BLOCKS) && file.equals(disks.listSegments(BLOCKS).getLast());
    // An unreadable last segment stops the peer, as any failure of the disk that it appends to.
    if (disks.scanHeights(file).isEmpty() || (isLast && fault == Fault.UNREADABLE_SEGMENT)) {
      return;
    }
    if (isLast && fault != Fault.BIT_FLIP) {
      peer.stopPeer();
    }
    byte[] content = disks.readFile(file);
    int offset = random.nextInt(Long.BYTES, content.length);
    hasDestroyedBlocks |= fault != Fault.DELETED_OFFSET_FILE;
    switch (fault) {
      case BIT_FLIP -> disks.selectDisk(file).flipBit(file, offset);
      case TRUNCATED_SEGMENT -> disks.writeFile(file, Arrays.copyOf(content, offset));
      case UNREADABLE_SEGMENT -> disks.selectDisk(file).failReads(file);
      case DELETED_OFFSET_FILE -> disks.deleteFile(SimulatedDisks.getOffsetFile(file));
      default -> disks.deleteFile(file);
    }
  }

  private void takeOldestSegmentOffline() throws IOException {
    List<Path> segments = disks.listSegments(ARCHIVE);
    if (!segments.isEmpty() && !disks.scanHeights(segments.getFirst()).isEmpty()) {
      offlineFiles.put(segments.getFirst(), disks.readFile(segments.getFirst()));
      disks.deleteFile(segments.getFirst());
    }
  }

  /** The new disk has a backup through {@code height}, and the archive survives. */
  private void replaceMainDisk(long height) throws IOException {
    peer.stopPeer();
    peer.stateStore.discard();
    List.of(disks.main, disks.mountPoint, disks.indexes)
        .forEach(InMemoryFileSystem::deleteAllFiles);
    hasDestroyedBlocks = true;
    LogOptions options =
        LogOptions.startingAt(1)
            .withSegmentBytes(random.nextInt(1, 8 * SimulatedPeerProcess.SEGMENT_BYTES));
    try (var log = SegmentedLog.open(disks, BLOCKS, options)) {
      while (log.getNextIndex() <= height) {
        log.append(sources.ledger.get().readBlock(log.getNextIndex()).toByteArray());
      }
      log.sync();
    }
  }
}
