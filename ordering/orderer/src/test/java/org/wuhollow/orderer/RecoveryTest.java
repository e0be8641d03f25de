package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.PayloadRequest;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.testsupport.InMemoryFileSystem;

class RecoveryTest {
  private static final int BUNDLE_BYTES = 2_000;
  private static final Path FIRST_HEIGHT_FILE =
      SimulatedCluster.DATA_DIRECTORY.resolve("first_height");
  private static final OrdererSettings SMALL_SETTINGS =
      new OrdererSettings(8 << 20, 4_000, 8_000, 2);

  static SimulatedCluster startWithSmallSegments(String plugin, int ordererCount, long seed) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            plugin,
            ordererCount,
            seed,
            limits -> limits.setMaxBlockTransactions(40).setMaxBundleTransactions(20));
    cluster.settings = SMALL_SETTINGS;
    return cluster.startAll();
  }

  private static void reportPeerHeights(SimulatedCluster cluster, int organizationCount) {
    for (int organizationId = 1; organizationId <= organizationCount; organizationId++) {
      for (Orderer orderer : cluster.orderers.values()) {
        orderer.reportPeerHeight(organizationId, cluster.chain.size());
      }
    }
  }

  static void assertServesRetainedBlocks(SimulatedCluster cluster, int ordererId) {
    BlockSource source = cluster.orderers.get(ordererId).getBlockSource();
    for (long height = source.getFirstHeight(); height <= source.getHeight(); height++) {
      Block block = source.readBlock(height);
      assertThat(block).as("block %d of orderer %d", height, ordererId).isNotNull();
      assertThat(block.getPayloadsList()).isEqualTo(cluster.chain.get(height).getPayloadsList());
    }
  }

  /** Orderer 5 misses more blocks than four responses hold, and the plugin has pruned them. */
  private static SimulatedCluster startWithLaggingOrderer() {
    SimulatedCluster cluster = new SimulatedCluster("raft", 5, 1, limits -> limits).startAll();
    cluster.orderBlocks(1, 1, 0);
    cluster.crash(5);
    cluster.orderBlocks(1, 600, 0);
    cluster.agreement.prunedSequence = 600;
    return cluster;
  }

  @Test
  void catchUpAsksNoSourceThatHasGoneSilent() {
    SimulatedCluster cluster = startWithLaggingOrderer();
    cluster.filter = (_, _, message) -> !message.hasBlockResponse();
    cluster.start(5);
    cluster.events.runFor(500);
    List.of(3, 4).forEach(cluster::crash);
    cluster.events.runFor(2_000);
    List<Integer> askedIds = new ArrayList<>();
    cluster.filter =
        (_, recipientId, message) -> !message.hasBlockRequest() || askedIds.add(recipientId);

    cluster.waitUntil(() -> cluster.getHeight(5) > 600);

    assertThat(askedIds).isNotEmpty().isSubsetOf(1, 2);
  }

  @Test
  void catchUpUsesResponsesThatArriveAfterTheirTimeout() {
    SimulatedCluster cluster = startWithLaggingOrderer();
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (message.hasBlockResponse()) {
            cluster.events.schedule(
                2_000, () -> cluster.orderers.get(recipientId).handleMessage(senderId, message));
          }
          return !message.hasBlockResponse() && !message.hasPayloadResponse();
        };
    cluster.start(5);

    cluster.waitUntil(() -> cluster.getHeight(5) > 600);

    assertServesRetainedBlocks(cluster, 5);
  }

  @Test
  void storesEachPayloadOnceAndServesItAfterPowerLossOfAll() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.orderBlocks(2, 10, 100_000);
    List.of(1, 2, 3, 4).forEach(cluster::crash);
    cluster.startAll().orderBlocks(2, 10, 100_000);
    cluster.assertAllAcceptedBundlesOrdered();
    assertServesRetainedBlocks(cluster, 2);
    assertThat(cluster.disks.get(2).getUsedBytes()).isBetween(2_000_000L, 2_200_000L);
  }

  @Test
  void laneContinuesAfterEmptyDiskAndClockInThePast() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.orderBlocks(2, 3, 0);
    cluster.agreement.isProposing = false;
    cluster.crash(2);
    cluster.disks.get(2).deleteAllFiles();
    cluster.clockOffsetsMs.put(2, -86_400_000L);
    cluster.start(2);
    cluster.agreement.isProposing = true;
    cluster.waitUntil(() -> cluster.orderers.get(2).getStatus().isCurrent());
    assertThat(cluster.getHeight(2)).isEqualTo(3);
    cluster.orderBlocks(2, 3, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void prunesOnlyAfterMoreThanOneThirdOfOrganizationsReport() {
    SimulatedCluster cluster = startWithSmallSegments("raft", 3, 1);
    cluster.orderBlocks(1, 100, BUNDLE_BYTES);
    BlockSource source = cluster.orderers.get(1).getBlockSource();
    long fullBytes = cluster.disks.get(1).getUsedBytes();
    reportPeerHeights(cluster, 2);
    cluster.events.runFor(10_000);
    assertThat(source.getFirstHeight()).isEqualTo(1);

    reportPeerHeights(cluster, 3);
    cluster.events.runFor(10_000);
    assertThat(source.getFirstHeight()).isBetween(80L, 93L);
    assertThat(cluster.disks.get(1).getUsedBytes()).isLessThan(fullBytes / 4);
    assertServesRetainedBlocks(cluster, 1);
    cluster.crash(1);
    cluster.start(1);
    assertServesRetainedBlocks(cluster, 1);
  }

  @Test
  void undecidedBatchDoesNotBlockPruning() {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.submit(4, 1, BUNDLE_BYTES);
    cluster.events.runFor(1);
    cluster.crash(4);
    for (int round = 0; round < 3; round++) {
      cluster.orderBlocks(1, 30, BUNDLE_BYTES);
      reportPeerHeights(cluster, 3);
      cluster.events.runFor(10_000);
    }
    assertThat(cluster.orderers.get(1).getBlockSource().getFirstHeight()).isGreaterThan(40);
  }

  @Test
  void undecidedBatchesDoNotFillTheDisk() {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.orderBlocks(1, 1, 0);
    cluster.agreement.isProposing = false;
    for (int index = 0; index < 20; index++) {
      cluster.submit(1, 1, 2 * BUNDLE_BYTES);
      cluster.events.runFor(30);
    }
    List<Long> usedBytes = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      reportPeerHeights(cluster, 3);
      cluster.events.runFor(10_000);
      usedBytes.add(cluster.disks.get(2).getUsedBytes());
    }
    assertThat(usedBytes).containsOnly(usedBytes.getFirst());
  }

  @Test
  void emptyDiskCatchesUpAcrossPrunedBlocksAndConfigurations() {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    for (int timeoutMs : List.of(10, 11)) {
      cluster.orderBlocks(1, 20, BUNDLE_BYTES);
      Orderer orderer = cluster.orderers.get(1);
      long number = orderer.getConfiguration().getNumber();
      orderer.submitConfigurationUpdate(
          1,
          TestNetworks.createUpdate(
              orderer.getConfiguration(),
              next -> next.setLimits(next.getLimits().toBuilder().setBlockTimeoutMs(timeoutMs))),
          _ -> {});
      cluster.waitUntil(() -> orderer.getConfiguration().getNumber() > number);
    }
    cluster.orderBlocks(1, 40, BUNDLE_BYTES);
    reportPeerHeights(cluster, 3);
    cluster.events.runFor(10_000);
    cluster.agreement.prunedSequence = 40;
    cluster.crash(4);
    cluster.disks.get(4).deleteAllFiles();
    cluster.start(4);
    cluster.crash(3);
    cluster.waitUntil(() -> cluster.orderers.get(4).getStatus().isCurrent());

    cluster.orderBlocks(4, 3, 0);
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.orderers.get(4).getBlockSource().getFirstHeight()).isGreaterThan(42);
    cluster.crash(4);
    cluster.start(4);
    assertThat(cluster.orderers.get(4).getConfiguration().getNumber()).isEqualTo(2);
    assertServesRetainedBlocks(cluster, 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"payloads", "headers"})
  void damagedOldBlockIsNeverServedAndIsRepaired(String logName) throws IOException {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.orderBlocks(1, 30, BUNDLE_BYTES);
    cluster.events.runFor(2_000);
    cluster.disks.get(2).flipBit(listSegments(cluster, logName).getFirst(), 100);
    BlockSource source = cluster.orderers.get(2).getBlockSource();
    assertThat(source.readBlock(1)).isNull();
    cluster.events.runFor(2_000);
    assertServesRetainedBlocks(cluster, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedHeaderThatNobodyReadsIsReplacedAfterAStart(boolean isPruned) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster("bft", 4, 1, limits -> limits);
    cluster.settings = new OrdererSettings(8 << 20, 4_000, 27_000, 1);
    cluster.startAll().orderBlocks(1, 60, BUNDLE_BYTES);
    if (isPruned) {
      List.of(1, 2, 3, 4).forEach(id -> cluster.orderers.get(2).reportPeerHeight(id, 41));
    }
    cluster.events.runFor(10_000);
    long firstHeight = cluster.orderers.get(2).getBlockSource().getFirstHeight();
    cluster.crash(2);
    List<Path> segments = listSegments(cluster, "headers");
    assertThat(segments).hasSizeGreaterThan(2);
    // With pruning, the first damaged record is that of a pruned block.
    assertThat(
            Long.parseLong(segments.getFirst().getFileName().toString().replace(".log", ""))
                < firstHeight)
        .isEqualTo(isPruned);
    for (Path segment : segments.subList(0, 2)) {
      cluster.disks.get(2).flipBit(segment, 100);
    }

    cluster.start(2);
    cluster.events.runFor(10_000);

    cluster.crash(2);
    Path directory = SimulatedCluster.DATA_DIRECTORY.resolve("headers");
    try (var log = SegmentedLog.open(cluster.disks.get(2), directory, LogOptions.startingAt(1))) {
      assertThat(log.getFirstIndex()).isLessThanOrEqualTo(firstHeight);
      for (long height = log.getFirstIndex(); height <= 60; height++) {
        long index = height;
        assertThatCode(() -> log.read(index)).doesNotThrowAnyException();
      }
    }
    cluster.start(2);
    assertThat(cluster.orderers.get(2).getBlockSource().getFirstHeight()).isEqualTo(firstHeight);
    assertServesRetainedBlocks(cluster, 2);
  }

  @Test
  void retainedBlocksWithDamagedRecordsAreRepairedAfterPruning() throws IOException {
    SimulatedCluster cluster = startAndPruneSecondOrderer();
    long firstHeight = cluster.orderers.get(2).getBlockSource().getFirstHeight();
    cluster.crash(2);
    truncateFirstHeaderSegment(cluster);

    cluster.start(2);
    cluster.events.runFor(10_000);

    BlockSource source = cluster.orderers.get(2).getBlockSource();
    for (long height = firstHeight; height <= 60; height++) {
      assertThat(source.readBlock(height)).as("block %d", height).isNotNull();
    }
  }

  @Test
  void damagedRecordsOfPrunedBlocksDoNotLowerTheFirstHeight() throws IOException {
    SimulatedCluster cluster = startAndPruneSecondOrderer();
    long firstHeight = cluster.orderers.get(2).getBlockSource().getFirstHeight();
    cluster.crash(2);
    Path segment = truncateFirstHeaderSegment(cluster);

    cluster.start(2);

    assertThat(cluster.orderers.get(2).getBlockSource().getFirstHeight())
        .isGreaterThanOrEqualTo(firstHeight);
    cluster.events.runFor(5_000);
    assertThat(listSegments(cluster, "headers")).doesNotContain(segment);
    assertServesRetainedBlocks(cluster, 2);
  }

  /** Each failed read scans the intact part of its segment. */
  @Test
  void startReadsOnlyAFewRecordsOfATruncatedSegment() throws IOException {
    SimulatedCluster cluster = new SimulatedCluster("raft", 3, 1, limits -> limits);
    cluster.settings = new OrdererSettings(8 << 20, 4_000, 2 << 20, 1);
    cluster.startAll();
    while (listSegments(cluster, "headers").size() < 2) {
      cluster.orderBlocks(1, 100, 0);
    }
    cluster.assertConvergence();
    cluster.crash(2);
    truncateFirstHeaderSegment(cluster);
    long openCount = cluster.disks.get(2).getReadOpenCount();

    cluster.start(2);

    assertThat(getFirstHeight(cluster)).isEqualTo(1);
    assertThat(cluster.disks.get(2).getReadOpenCount() - openCount).isLessThan(1_000);
  }

  /** Release 0.2.0 pruned without the file. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void absentOrDamagedFirstHeightIsStoredAgain(boolean isAbsent) throws IOException {
    SimulatedCluster cluster = startAndPruneSecondOrderer();
    long firstHeight = getFirstHeight(cluster);
    cluster.crash(2);
    damageFirstHeightFile(cluster, isAbsent);
    cluster.start(2);
    assertThat(getFirstHeight(cluster)).isEqualTo(firstHeight);
    pruneSecondOrderer(cluster);
    cluster.crash(2);
    Path segment = truncateFirstHeaderSegment(cluster);

    cluster.start(2);
    cluster.events.runFor(10_000);

    assertThat(getFirstHeight(cluster)).isEqualTo(firstHeight);
    assertThat(listSegments(cluster, "headers")).doesNotContain(segment);
    assertServesRetainedBlocks(cluster, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTheFirstHeightAndTheOldestHeadersDiscardsNoBlock(boolean isAbsent) throws IOException {
    SimulatedCluster cluster = startAndPruneSecondOrderer();
    long firstHeight = getFirstHeight(cluster);
    cluster.crash(2);
    damageFirstHeightFile(cluster, isAbsent);
    truncateFirstHeaderSegment(cluster);

    cluster.start(2);
    pruneSecondOrderer(cluster);

    assertThat(getFirstHeight(cluster)).isLessThanOrEqualTo(firstHeight);
    assertServesRetainedBlocks(cluster, 2);
  }

  @Test
  void lostHeadersThatAllOrderersHavePrunedAreDroppedWithoutTheFirstHeight() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    pruneOrderers(cluster, List.of(1, 2, 3, 4), 41);
    long firstHeight = getFirstHeight(cluster);
    cluster.crash(2);
    damageFirstHeightFile(cluster, /* isDeleted= */ true);
    Path segment = truncateFirstHeaderSegment(cluster);
    cluster.start(2);
    long derivedHeight = getFirstHeight(cluster);
    assertThat(derivedHeight).isLessThan(firstHeight);

    pruneOrderers(cluster, List.of(2), derivedHeight - 1);
    assertThat(getFirstHeight(cluster)).isEqualTo(derivedHeight);
    pruneOrderers(cluster, List.of(2), 41);

    assertThat(getFirstHeight(cluster)).isEqualTo(firstHeight);
    assertThat(listSegments(cluster, "headers")).doesNotContain(segment);
    assertHeaderLogIsRepaired(cluster);
  }

  @Test
  void lostHeadersThatTheOthersHavePrunedDropNoIntactBlock() throws IOException {
    SimulatedCluster cluster = startWithSixtyBlocks();
    pruneOrderers(cluster, List.of(1, 3, 4), 60);
    cluster.crash(2);
    truncateFirstHeaderSegment(cluster);
    cluster.disks.get(2).flipBit(listSegments(cluster, "headers").get(2), 100);
    cluster.start(2);
    List<Long> unreadableHeights = listUnreadableHeights(cluster);

    pruneOrderers(cluster, List.of(2), unreadableHeights.getLast() + 1);

    assertThat(getFirstHeight(cluster)).isGreaterThan(1);
    assertThat(listUnreadableHeights(cluster)).isEqualTo(unreadableHeights);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unrepairableBlocksDoNotPreventALaterRepair(boolean areCopiesPruned) throws IOException {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.orderBlocks(1, 150, BUNDLE_BYTES);
    pruneOrderers(cluster, List.of(1, 3, 4), areCopiesPruned ? 110 : 0);
    cluster.filter =
        (_, _, message) ->
            !message.hasBlockRequest() || message.getBlockRequest().getStartHeight() > 80;
    List<Path> segments = listSegments(cluster, "payloads");
    for (Path segment : segments.subList(0, segments.size() - 1)) {
      try (var file = cluster.disks.get(2).openForWriting(segment)) {
        file.truncate(20);
      }
    }
    BlockSource source = cluster.orderers.get(2).getBlockSource();
    for (long height = 1; height <= 80; height++) {
      assertThat(source.readBlock(height)).isNull();
    }
    cluster.events.runFor(10_000);

    assertThat(source.readBlock(120)).isNull();
    cluster.events.runFor(20_000);

    assertThat(source.readBlock(120)).isNotNull();
  }

  static void pruneOrderers(
      SimulatedCluster cluster, List<Integer> ordererIds, long committedHeight) {
    for (int ordererId : ordererIds) {
      List.of(1, 2, 3, 4)
          .forEach(id -> cluster.orderers.get(ordererId).reportPeerHeight(id, committedHeight));
    }
    cluster.events.runFor(10_000);
  }

  @Test
  void firstHeightDoesNotApplyToBlocksThatAreFetchedAgain() throws IOException {
    SimulatedCluster cluster = startAndPruneSecondOrderer();
    cluster.crash(2);
    cluster.disks.get(2).deleteRecursively(SimulatedCluster.DATA_DIRECTORY.resolve("headers"));
    cluster.start(2);
    cluster.assertConvergence();
    cluster.events.runFor(1_000);
    cluster.crash(2);

    cluster.start(2);

    assertThat(listUnreadableHeights(cluster)).isEmpty();
  }

  /** As after a copy of a running orderer's directory that took the file last. */
  @Test
  void firstHeightAboveTheHeadNeverApplies() {
    SimulatedCluster cluster = startWithSixtyBlocks();
    cluster.events.runFor(1_000);
    cluster.crash(2);
    new AtomicFile(cluster.disks.get(2), FIRST_HEIGHT_FILE).write(new byte[] {61});
    cluster.start(2);
    cluster.orderBlocks(1, 3, BUNDLE_BYTES);
    cluster.assertConvergence();
    cluster.crash(2);

    cluster.start(2);

    assertThat(listUnreadableHeights(cluster)).isEmpty();
  }

  @Test
  void powerLossAtEachStepOfPruningLeavesNoDeletionUnrecorded() throws IOException {
    long prunedFirstHeight = getFirstHeight(startAndPruneSecondOrderer());
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      SimulatedCluster cluster = startWithSixtyBlocks();
      cluster.events.runFor(1_000);
      List<Path> payloadSegments = listSegments(cluster, "payloads");
      isInterrupted = runUntilPowerLoss(cluster, operationCount, () -> pruneSecondOrderer(cluster));
      boolean hasAllPayloads = listSegments(cluster, "payloads").equals(payloadSegments);
      truncateFirstHeaderSegment(cluster);

      cluster.start(2);
      cluster.events.runFor(10_000);

      assertThat(getFirstHeight(cluster))
          .as("after %d operations", operationCount)
          .isIn(prunedFirstHeight, hasAllPayloads ? 1 : prunedFirstHeight);
      assertHeaderLogIsRepaired(cluster);
    }
  }

  @Test
  void powerLossAtEachStepOfTheRepairLeavesNoDamagedSegment() throws IOException {
    SimulatedCluster cluster = startAndPruneSecondOrderer();
    long firstHeight = getFirstHeight(cluster);
    cluster.crash(2);
    InMemoryFileSystem damagedDisk = cluster.disks.get(2);
    Path segment = listSegments(cluster, "headers").getFirst();
    damagedDisk.flipBit(segment, getFileSize(damagedDisk, segment) - 100);
    boolean isInterrupted = true;
    for (int operationCount = 0; isInterrupted; operationCount++) {
      cluster.disks.put(2, damagedDisk.copy());
      cluster.start(2);
      isInterrupted =
          runUntilPowerLoss(cluster, operationCount, () -> cluster.events.runFor(10_000));

      cluster.start(2);
      cluster.events.runFor(10_000);

      assertThat(getFirstHeight(cluster)).isEqualTo(firstHeight);
      assertHeaderLogIsRepaired(cluster);
      cluster.crash(2);
    }
  }

  /** Returns whether {@code action} needed more than {@code operationCount} disk operations. */
  private static boolean runUntilPowerLoss(
      SimulatedCluster cluster, int operationCount, Runnable action) {
    cluster.disks.get(2).failAfterOperations(operationCount);
    try {
      action.run();
      return false;
    } catch (UncheckedIOException _) {
      return true;
    } finally {
      cluster.crash(2);
    }
  }

  /** The audit reads every segment, so the damaged one must be gone. */
  static void assertHeaderLogIsRepaired(SimulatedCluster cluster) {
    Path directory = SimulatedCluster.DATA_DIRECTORY.resolve("headers");
    try (var log =
        SegmentedLog.open(cluster.disks.get(2).copy(), directory, LogOptions.startingAt(1))) {
      assertThat(log.listSegmentFirstIndexes().get(1)).isGreaterThan(getFirstHeight(cluster));
      for (long height = log.getFirstIndex(); height <= 60; height++) {
        assertThat(log.read(height)).isNotEmpty();
      }
    }
    assertServesRetainedBlocks(cluster, 2);
  }

  private static void damageFirstHeightFile(SimulatedCluster cluster, boolean isDeleted)
      throws IOException {
    AtomicFile file = new AtomicFile(cluster.disks.get(2), FIRST_HEIGHT_FILE);
    if (isDeleted) {
      file.delete();
    } else {
      cluster.disks.get(2).flipBit(FIRST_HEIGHT_FILE, 12);
    }
  }

  static long getFirstHeight(SimulatedCluster cluster) {
    return cluster.orderers.get(2).getBlockSource().getFirstHeight();
  }

  private static SimulatedCluster startAndPruneSecondOrderer() {
    SimulatedCluster cluster = startWithSixtyBlocks();
    pruneSecondOrderer(cluster);
    return cluster;
  }

  static SimulatedCluster startWithSixtyBlocks() {
    SimulatedCluster cluster = new SimulatedCluster("bft", 4, 1, limits -> limits);
    cluster.settings = new OrdererSettings(8 << 20, 4_000, 27_000, 1);
    cluster.startAll().orderBlocks(1, 60, BUNDLE_BYTES);
    return cluster;
  }

  private static void pruneSecondOrderer(SimulatedCluster cluster) {
    pruneOrderers(cluster, List.of(2), 41);
  }

  private static Path truncateFirstHeaderSegment(SimulatedCluster cluster) throws IOException {
    Path segment = listSegments(cluster, "headers").getFirst();
    try (var file = cluster.disks.get(2).openForWriting(segment)) {
      file.truncate(20);
    }
    return segment;
  }

  @Test
  void damagedFileHeaderOfAnOldSegmentIsReplacedAfterAStart() throws IOException {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.orderBlocks(1, 30, BUNDLE_BYTES);
    cluster.events.runFor(2_000);
    cluster.crash(2);
    Path segment = listSegments(cluster, "headers").getFirst();
    cluster.disks.get(2).flipBit(segment, 1);

    cluster.start(2);
    cluster.events.runFor(5_000);

    try (var file = cluster.disks.get(2).openForReading(segment)) {
      assertThat(file.readBytes(0, 4)).containsExactly('W', 'H', 'L', 'G');
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"payloads", "headers"})
  void damagedTailIsFetchedAgainAtStart(String logName) throws IOException {
    SimulatedCluster cluster = startWithSmallSegments("bft", 4, 1);
    cluster.orderBlocks(1, 30, BUNDLE_BYTES);
    cluster.events.runFor(2_000);
    cluster.crash(2);
    cluster.disks.get(2).flipBit(listSegments(cluster, logName).getLast(), 100);
    cluster.agreement.prunedSequence = 30;
    cluster.start(2);
    assertThat(listUnreadableHeights(cluster)).isNotEmpty();
    cluster.assertAllAcceptedBundlesOrdered();
    assertServesRetainedBlocks(cluster, 2);

    List.of(1, 2, 3, 4).forEach(cluster::crash);
    cluster.start(2);
    assertThat(listUnreadableHeights(cluster)).as("without the other orderers").isEmpty();
  }

  @Test
  void damagedPayloadCostsOnlyItsOwnBlock() throws IOException {
    SimulatedCluster cluster = orderBlocksAroundUpdateAndStop();
    cluster.disks.get(2).flipBit(listSegments(cluster, "payloads").getLast(), 100);

    cluster.start(2);

    assertThat(listUnreadableHeights(cluster)).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({"headers, false", "configurations, false", "configurations, true", "payloads, true"})
  void recoveryKeepsACopyOfTheHeadersThatItDrops(String logName, boolean isAbsent)
      throws IOException {
    SimulatedCluster cluster = orderBlocksAroundUpdateAndStop();
    InMemoryFileSystem disk = cluster.disks.get(2);
    Path headerSegment = listSegments(cluster, "headers").getLast();
    long sizeBytes = getFileSize(disk, headerSegment);
    if (isAbsent) {
      disk.deleteRecursively(SimulatedCluster.DATA_DIRECTORY.resolve(logName));
    } else {
      disk.flipBit(listSegments(cluster, logName).getLast(), 100);
    }

    cluster.start(2);

    Path copy = Path.of(headerSegment + ".displaced");
    assertThat(disk.exists(copy)).isTrue();
    assertThat(getFileSize(disk, copy)).isEqualTo(sizeBytes);
    List.of(1, 3, 4).forEach(cluster::start);
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(listUnreadableHeights(cluster))
        .allMatch(height -> height < cluster.orderers.get(2).getBlockSource().getFirstHeight());
  }

  @Test
  void startWithoutHeadersLoadsOnlyTheBudgetOfEachLane() throws IOException {
    SimulatedCluster cluster = new SimulatedCluster("bft", 4, 1, limits -> limits);
    cluster.settings = new OrdererSettings(40_000, 4_000, 8_000, 2);
    List<BatchDescriptor> batches = new ArrayList<>();
    cluster.filter =
        (_, recipientId, message) ->
            recipientId != 2 || !message.hasBatch() || batches.add(message.getBatch().getBatch());
    cluster.startAll().orderBlocks(1, 200, BUNDLE_BYTES);
    cluster.events.runFor(2_000);
    List.of(1, 2, 3, 4).forEach(cluster::crash);
    cluster.disks.get(2).deleteRecursively(SimulatedCluster.DATA_DIRECTORY.resolve("headers"));
    List<BatchDescriptor> loadedBatches = new ArrayList<>();
    cluster.filter =
        (_, _, message) ->
            !message.hasPayloadResponse()
                || loadedBatches.add(message.getPayloadResponse().getBatch());

    cluster.start(2);

    for (BatchDescriptor batch : batches) {
      cluster
          .orderers
          .get(2)
          .handleMessage(
              1,
              OrdererMessage.newBuilder()
                  .setPayloadRequest(PayloadRequest.newBuilder().setBatch(batch))
                  .build());
    }
    assertThat(loadedBatches).hasSizeBetween(50, 61).contains(batches.getLast());
  }

  @Test
  void catchUpLeavesASourceThatRepeatsAnOldBlock() {
    SimulatedCluster cluster = startWithLaggingOrderer();
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (!message.hasBlockResponse()) {
            return !message.hasPayloadResponse();
          }
          OrdererMessage.Builder sent = message.toBuilder();
          if (senderId == 2) {
            sent.getBlockResponseBuilder()
                .clearBlocks()
                .addAllBlocks(
                    Collections.nCopies(
                        message.getBlockResponse().getRequest().getMaxBlockCount(),
                        cluster.chain.get(1L)));
          }
          cluster.events.schedule(
              senderId == 2 ? 1 : 300,
              () -> cluster.orderers.get(recipientId).handleMessage(senderId, sent.build()));
          return false;
        };

    cluster.start(5);

    cluster.waitUntil(() -> cluster.getHeight(5) > 600);
  }

  private static SimulatedCluster orderBlocksAroundUpdateAndStop() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.orderBlocks(1, 5, BUNDLE_BYTES);
    cluster
        .orderers
        .get(1)
        .submitConfigurationUpdate(
            1, TestNetworks.createUpdate(cluster.genesis, next -> next), _ -> {});
    cluster.assertConvergence();
    cluster.orderBlocks(1, 5, BUNDLE_BYTES);
    cluster.assertConvergence();
    List.of(1, 2, 3, 4).forEach(cluster::crash);
    return cluster;
  }

  private static long getFileSize(InMemoryFileSystem disk, Path file) throws IOException {
    try (FileHandle handle = disk.openForReading(file)) {
      return handle.getSize();
    }
  }

  static List<Long> listUnreadableHeights(SimulatedCluster cluster) {
    BlockSource source = cluster.orderers.get(2).getBlockSource();
    return cluster.chain.keySet().stream()
        .filter(height -> source.readBlock(height) == null)
        .toList();
  }

  static List<Path> listSegments(SimulatedCluster cluster, String logName) throws IOException {
    Path directory = SimulatedCluster.DATA_DIRECTORY.resolve(logName);
    return cluster.disks.get(2).listNames(directory).stream()
        .filter(name -> name.endsWith(".log"))
        .map(directory::resolve)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void convergesUnderLossCrashesOldDisksAndPruning(long seed) {
    SimulatedCluster cluster = startWithSmallSegments(seed % 2 == 0 ? "bft" : "raft", 4, seed);
    InMemoryFileSystem oldDisk = new InMemoryFileSystem();
    for (int round = 0; round < 6; round++) {
      cluster.filter = (_, _, _) -> cluster.random.nextInt(100) >= 5;
      int victimId = 2 + round % 3;
      for (int step = 0; step < 120; step++) {
        int ordererId = 1 + cluster.random.nextInt(4);
        if (cluster.orderers.containsKey(ordererId)) {
          cluster.submit(ordererId, 1 + cluster.random.nextInt(20), 500);
        }
        cluster.events.runFor(cluster.random.nextInt(12));
        if (step == 10 && victimId == 2 && round == 0) {
          oldDisk = cluster.disks.get(victimId).copy();
        } else if (step == 60) {
          cluster.crash(victimId);
        } else if (step == 90) {
          if (round == 3) {
            cluster.disks.put(victimId, oldDisk);
          }
          reportPeerHeights(cluster, 3);
          cluster.start(victimId);
        }
      }
      cluster.filter = (_, _, _) -> true;
      cluster.assertConvergence();
    }
    cluster.acceptedBundles.clear();
    cluster.orderers.keySet().forEach(ordererId -> cluster.orderBlocks(ordererId, 1, 0));
    cluster.assertConvergence();
    assertThat(cluster.listOrderedBundles()).containsAll(cluster.acceptedBundles);
    cluster.orderers.keySet().forEach(ordererId -> assertServesRetainedBlocks(cluster, ordererId));
  }

  @Test
  void reportsNoFinalSequenceThatItsHeadDoesNotCover() {
    SimulatedCluster network = SimulatedCluster.startByzantine();
    network.orderBlocks(1, 1, 0);
    network.assertConvergence();
    // Orderer 2 misses the decision, and orderer 3 the signatures that would make its block final.
    network.agreement.deafIds.add(2);
    network.filter =
        (_, recipientId, message) ->
            !message.hasBlockResponse() && !(recipientId == 3 && message.hasHeaderSignature());
    network.orderBlocks(1, 1, 0);
    network.events.runFor(100);

    List<DecisionProgress> answers = new ArrayList<>();
    List.of(1, 2, 3).forEach(id -> network.orderers.get(id).requestFinality(answers::add));

    assertThat(answers)
        .containsExactly(
            new DecisionProgress(2, 2), new DecisionProgress(2, 1), new DecisionProgress(2, 1));
  }
}
