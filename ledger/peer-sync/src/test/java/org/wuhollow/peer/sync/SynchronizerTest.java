package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.Halt;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.testsupport.ExpectedFailure;

/** Runs peer 6, whose parent is orderer 11, against scripted nodes in simulated time. */
class SynchronizerTest {
  private static final int PARENT_ID = 11;
  private static final int STANDBY_ID = 2;
  private static final long TIMEOUT_MS = 90_000;

  private TestChain chain = new TestChain();
  private SimulatedSyncScheduler scheduler = new SimulatedSyncScheduler(chain);
  private ScriptedNetwork network = scheduler.getNetwork();
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final ScriptedHistory history = new ScriptedHistory();
  private TestLedger ledger;
  private Synchronizer synchronizer;

  @BeforeEach
  void createPeer() throws Exception {
    ledger = TestLedger.openInMemory(chain);
    createSynchronizer();
  }

  private void restartPeer() throws Exception {
    synchronizer.close();
    ledger.reopen();
    scheduler = new SimulatedSyncScheduler(chain);
    network = scheduler.getNetwork();
    meters.clear();
    createSynchronizer();
  }

  private void createSynchronizer() {
    synchronizer =
        new Synchronizer(
            6,
            ledger.get(),
            network,
            scheduler,
            1 << 20,
            meters,
            _ -> {},
            ledger.getFatalErrors()::add);
  }

  @AfterEach
  void closePeer() throws Exception {
    synchronizer.close();
    ledger.close();
    assertThat(ledger.getFatalErrors()).isEmpty();
  }

  private void appendBlocks(int count) {
    for (int i = 0; i < count; i++) {
      long height = chain.getHeight() + 1;
      chain.appendTransactions(
          new TestTransaction(1, height),
          new TestTransaction(2, height),
          new TestTransaction(3, height));
    }
    network.deliverBlocks();
  }

  /** Time advances only while the receiver and the ledger, which have real threads, are idle. */
  private void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineMs = scheduler.getTimeMs() + TIMEOUT_MS;
    while (true) {
      scheduler.awaitIdleReceiver(synchronizer.getStatus().sourceId());
      ledger.get().awaitCommit();
      if (condition.getAsBoolean()) {
        return;
      }
      assertThat(scheduler.runNextTask(deadlineMs))
          .as("%s within %d ms", description, TIMEOUT_MS)
          .isTrue();
    }
  }

  private void waitUntilCurrent() throws InterruptedException {
    waitUntil(
        "the peer is current",
        () -> ledger.get().getHeight() == chain.getHeight() && ledger.get().isReady());
    for (long height = 1; height <= chain.getHeight(); height++) {
      assertThat(ledger.get().readBlock(height).getBlock()).isEqualTo(chain.getBlock(height));
    }
  }

  /** Appends a block of {@code sizeBytes}, and returns the time until the peer has committed it. */
  private long measureTransferMs(long sizeBytes, Runnable appendBlock) throws InterruptedException {
    long startMs = scheduler.getTimeMs();
    long height = chain.getHeight() + 1;
    network.blockBytes = sizeBytes;
    appendBlock.run();
    transferBytesPeriodically();
    waitUntil("the block arrives", () -> ledger.get().getHeight() >= height);
    return scheduler.getTimeMs() - startMs;
  }

  private void transferBytesPeriodically() {
    network.transferBytes(10);
    scheduler.schedule(10, this::transferBytesPeriodically);
  }

  @Test
  void receivesABlockThatTakesSecondsFromAnySource() throws Exception {
    appendBlocks(1);
    startCurrentPeer();
    network.linkBytesPerMs = 250;

    assertThat(measureTransferMs(15_000 * 250, () -> appendBlocks(1))).isBetween(15_000L, 18_000L);
    assertThat(getSourceChangeCount("lagging")).isZero();
  }

  @Test
  void briefSilencesOfTheSourceDoNotInterruptASlowTransfer() throws Exception {
    appendBlocks(1);
    startCurrentPeer();
    network.linkBytesPerMs = 250;
    ScriptedNetwork.Node parent = network.getNode(PARENT_ID);
    for (long startMs = 8_000; startMs < 25_000; startMs += 2_000) {
      scheduler.schedule(startMs, () -> parent.bytesPerMs = 0);
      scheduler.schedule(startMs + 900, () -> parent.bytesPerMs = Long.MAX_VALUE);
    }

    assertThat(measureTransferMs(15_000 * 250, () -> appendBlocks(1))).isLessThan(28_000);
    assertThat(getSourceChangeCount("lagging")).isZero();
  }

  @Test
  void headsOfALaterConfigurationDoNotInterruptASlowTransfer() throws Exception {
    appendBlocks(1);
    startCurrentPeer();
    network.linkBytesPerMs = 250;
    Runnable appendUpdate =
        () -> {
          chain.appendWindowUpdate(30);
          appendBlocks(1);
        };

    assertThat(measureTransferMs(15_000 * 250, appendUpdate)).isLessThan(18_000);
  }

  @Test
  void neighborThatSendsASmallForgedBlockDoesNotInterruptASlowTransfer() throws Exception {
    appendBlocks(1);
    startCurrentPeer();
    network.linkBytesPerMs = 250;
    network.getNode(STANDBY_ID).maxBlockBytes = 100;
    network.getNode(STANDBY_ID).blockFilter = block -> block.toBuilder().clearPayloads().build();

    assertThat(measureTransferMs(15_000 * 250, () -> appendBlocks(1))).isLessThan(18_000);
    assertThat(network.getNode(STANDBY_ID).openedStreamCount).hasPositiveValue();
    assertThat(getSourceChangeCount("lagging")).isZero();
  }

  /** The link needs 10 ms or 2 s for the block, and a trickling node needs 1,000 s. */
  @ParameterizedTest
  @CsvSource({"100000, false, 400", "500, false, 4000", "100000, true, 4000", "500, true, 6000"})
  void sourceThatTricklesABlockIsReplaced(long linkBytesPerMs, boolean doOthersTrickle, long maxMs)
      throws Exception {
    appendBlocks(1);
    startCurrentPeer();
    network.linkBytesPerMs = linkBytesPerMs;
    (doOthersTrickle ? List.of(PARENT_ID, STANDBY_ID, 12) : List.of(PARENT_ID))
        .forEach(nodeId -> network.getNode(nodeId).bytesPerMs = 1);

    assertThat(measureTransferMs(1_000_000, () -> appendBlocks(1))).isLessThan(maxMs);
  }

  @Test
  void peerThatOnlyCommitsItsBacklogDoesNotAskForUpdates() throws Exception {
    IntStream.rangeClosed(12, 14).forEach(nodeId -> network.getNode(nodeId).isDown = true);
    var commitPermits = new Semaphore(0);
    ledger.get().addCommitListener(_ -> commitPermits.acquireUninterruptibly());
    appendBlocks(1);
    synchronizer.start(history);
    try {
      advanceTimeWithoutCommit(100);
      Conditions.waitUntil("block 1 is in its commit", commitPermits::hasQueuedThreads);
      appendBlocks(1);
      advanceTimeWithoutCommit(8_000);
    } finally {
      commitPermits.release(3);
    }
    advanceTime(8_000);
    appendBlocks(1);
    waitUntil("block 3 arrives", () -> ledger.get().getHeight() == 3);

    assertThat(history.updateRequestCount).hasValue(1);
  }

  private void advanceTimeWithoutCommit(long durationMs) throws InterruptedException {
    long endMs = scheduler.getTimeMs() + durationMs;
    do {
      scheduler.awaitIdleReceiver(synchronizer.getStatus().sourceId());
    } while (scheduler.runNextTask(endMs));
  }

  static Stream<Named<UnaryOperator<Block>>> listAlterations() {
    return Stream.of(
        Named.of(
            "bundle moved to the other batch",
            block -> {
              List<ByteString> second = Batches.decode(block.getPayloads(1));
              List<ByteString> first = new ArrayList<>(Batches.decode(block.getPayloads(0)));
              first.add(second.getFirst());
              return block.toBuilder()
                  .setPayloads(0, Batches.encode(first))
                  .setPayloads(1, Batches.encode(second.subList(1, second.size())))
                  .build();
            }),
        Named.of(
            "batch added", block -> block.toBuilder().addPayloads(block.getPayloads(0)).build()),
        Named.of(
            "one orderer signs twice",
            block -> {
              var header = block.getSignedHeader();
              return block.toBuilder()
                  .setSignedHeader(header.toBuilder().setSignatures(1, header.getSignatures(0)))
                  .build();
            }),
        Named.of("empty message", _ -> Block.getDefaultInstance()));
  }

  @ParameterizedTest
  @MethodSource("listAlterations")
  void alteredBlockIsRefusedAndFetchedElsewhere(UnaryOperator<Block> alteration) throws Exception {
    network.getNode(PARENT_ID).blockFilter = alteration;
    appendBlocks(5);

    synchronizer.start(HistorySource.NONE);

    waitUntilCurrent();
    assertThat(synchronizer.getStatus().sourceId()).isNotEqualTo(PARENT_ID);
  }

  @Test
  void withholdingSourceIsReplaced() throws Exception {
    network.getNode(PARENT_ID).maxDeliveredHeight = 3;
    appendBlocks(3);
    synchronizer.start(HistorySource.NONE);
    waitUntilCurrent();

    appendBlocks(3);

    waitUntilCurrent();
  }

  @Test
  void standbyReplacesAStalledParentUntilThatIsLevelAgain() throws Exception {
    network.getNode(PARENT_ID).maxDeliveredHeight = 3;
    appendBlocks(3);
    synchronizer.start(HistorySource.NONE);
    waitUntilCurrent();
    List.of(12, 13, 14).forEach(ordererId -> network.getNode(ordererId).isDown = true);

    appendBlocks(3);

    waitUntilCurrent();
    assertThat(getSourceChangeCount("lagging")).isPositive();
    network.getNode(PARENT_ID).maxDeliveredHeight = Long.MAX_VALUE;
    waitUntil("the parent is the source", () -> synchronizer.getStatus().sourceId() == PARENT_ID);
  }

  @Test
  void standbyWithAnUnsignedHeadIsNotUsed() throws Exception {
    var fork = new TestChain();
    fork.appendEmptyBlocks(50);
    var standby = network.getNode(STANDBY_ID);
    standby.headFilter =
        head ->
            head.setHead(
                fork.getBlock(50).getSignedHeader().toBuilder()
                    .removeSignatures(2)
                    .removeSignatures(1));
    appendBlocks(2);

    synchronizer.start(HistorySource.NONE);

    waitUntil("the standby is asked repeatedly", () -> standby.headRequestCount.get() > 8);
    assertThat(getSourceChangeCount("lagging")).isZero();
  }

  @Test
  void standbyThatWithholdsItsProvenBlocksDoesNotDisplaceTheNextSource() throws Exception {
    network.getNode(PARENT_ID).isDown = true;
    var standby = network.getNode(STANDBY_ID);
    standby.maxDeliveredHeight = 0;
    var orderers = Stream.of(12, 13, 14).map(network::getNode).toList();
    for (var orderer : orderers) {
      // As for a peer deeper in the tree, no orderer serves as a standby.
      orderer.headFilter = head -> head.setIsCurrent(false);
      orderer.maxDeliveredHeight = 0;
    }
    appendBlocks(3);
    synchronizer.start(HistorySource.NONE);
    waitUntil("the standby is tried", () -> standby.openedStreamCount.get() > 0);
    waitUntil("the standby is left", () -> synchronizer.getStatus().sourceId() != STANDBY_ID);

    int requestCount = standby.headRequestCount.get();
    waitUntil("the standby answers again", () -> standby.headRequestCount.get() > requestCount + 7);

    assertThat(standby.openedStreamCount).hasValue(1);
    for (var orderer : orderers) {
      orderer.headFilter = UnaryOperator.identity();
      orderer.maxDeliveredHeight = Long.MAX_VALUE;
    }
    network.deliverBlocks();
    waitUntilCurrent();
  }

  @Test
  void configurationThatRemovesTheStandbyEndsItsStream() throws Exception {
    network.getNode(PARENT_ID).maxDeliveredHeight = 0;
    List.of(11, 12, 13, 14)
        .forEach(id -> network.getNode(id).headFilter = head -> head.setIsCurrent(false));
    appendBlocks(2);
    synchronizer.start(HistorySource.NONE);
    waitUntil("the standby is the source", () -> synchronizer.getStatus().sourceId() == STANDBY_ID);

    chain.appendUpdate(
        next ->
            next.removePeers(next.getPeersList().indexOf(chain.getGenesis().findPeer(STANDBY_ID))));
    network.getNode(STANDBY_ID).maxDeliveredHeight = chain.getHeight();
    List.of(12, 13, 14).forEach(id -> network.getNode(id).headFilter = UnaryOperator.identity());
    chain.appendEmptyBlocks(2);
    network.deliverBlocks();

    waitUntilCurrent();
    assertThat(synchronizer.getStatus().sourceId()).isNotEqualTo(STANDBY_ID);
  }

  private double getSourceChangeCount(String reason) {
    return meters.counter("wuhollow.delivery.source.changes", "reason", reason).count();
  }

  @Test
  void sourceThatWithholdsAConfigurationBlockIsReplaced() throws Exception {
    network.getNode(PARENT_ID).maxDeliveredHeight = 0;
    chain.appendWindowUpdate(30);
    appendBlocks(2);

    synchronizer.start(HistorySource.NONE);

    waitUntilCurrent();
  }

  @Test
  void deadSourceIsReplacedAndPreferredAgainOnceItReturns() throws Exception {
    appendBlocks(2);
    synchronizer.start(HistorySource.NONE);
    waitUntilCurrent();

    network.getNode(PARENT_ID).isDown = true;
    appendBlocks(2);
    waitUntilCurrent();
    network.getNode(PARENT_ID).isDown = false;

    waitUntil("the parent is the source", () -> synchronizer.getStatus().sourceId() == PARENT_ID);
    appendBlocks(2);
    waitUntilCurrent();
    waitUntil(
        "the parent knows the progress", () -> network.getNode(PARENT_ID).reportedHeight == 6);
  }

  @Test
  void peersServeWhatTheOrderersHavePruned() throws Exception {
    List.of(11, 12, 13, 14).forEach(ordererId -> network.getNode(ordererId).firstHeight = 8);
    appendBlocks(10);

    synchronizer.start(HistorySource.NONE);

    waitUntilCurrent();
  }

  static Stream<Named<UnaryOperator<HeadResponse.Builder>>> listUselessAnswers() {
    return Stream.of(
        Named.of("not current", head -> head.setIsCurrent(false)),
        Named.of("replayed", head -> head.setNonce(ByteString.copyFromUtf8("earlier nonce"))),
        Named.of("malformed", head -> head.setHead(head.getHead().toBuilder().clearHeader())));
  }

  @ParameterizedTest
  @MethodSource("listUselessAnswers")
  void readinessNeedsAQuorumOfCurrentNonceBoundAnswers(UnaryOperator<HeadResponse.Builder> filter)
      throws Exception {
    network.getNode(13).isDown = true;
    network.getNode(14).headFilter = filter;
    appendBlocks(2);
    synchronizer.start(HistorySource.NONE);

    waitUntil(
        "the orderer is asked repeatedly", () -> network.getNode(14).headRequestCount.get() > 3);
    assertThat(ledger.get().isReady()).isFalse();
    assertThat(synchronizer.getStatus().awaitedOrderers()).containsExactly("node13", "node14");

    network.getNode(14).headFilter = UnaryOperator.identity();
    waitUntilCurrent();
  }

  @Test
  void unsignedHeadDoesNotDelayReadiness() throws Exception {
    var fork = new TestChain();
    fork.appendEmptyBlocks(50);
    network.getNode(12).headFilter =
        head ->
            head.setHead(
                fork.getBlock(50).getSignedHeader().toBuilder()
                    .removeSignatures(2)
                    .removeSignatures(1));
    appendBlocks(2);

    synchronizer.start(HistorySource.NONE);

    waitUntilCurrent();
    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(2);
  }

  /** Orderer 14 shows block 5 and is lost, while all other nodes end at block 3. */
  @Test
  void peerReportsAnAbsentFinalHeadAndWaitsForIt() throws Exception {
    appendBlocks(3);
    startCurrentPeer();
    for (int nodeId : List.of(1, 2, 3, 4, 5, 11, 12, 13, 14)) {
      network.getNode(nodeId).maxDeliveredHeight = 3;
      showHead(nodeId, chain.getBlock(3));
    }
    appendBlocks(2);
    showHead(14, chain.getBlock(5));
    advanceTime(60_000);
    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(5);
    assertThat(synchronizer.getStatus().isKnownHeadAbsent()).isFalse();
    network.getNode(14).isDown = true;

    advanceTime(60_000);

    assertThat(synchronizer.getStatus().isKnownHeadAbsent()).isTrue();
    assertThat(ledger.get().isReady()).isFalse();
    network.getNode(14).maxDeliveredHeight = Long.MAX_VALUE;
    network.getNode(14).isDown = false;
    waitUntilCurrent();
    assertThat(synchronizer.getStatus().isKnownHeadAbsent()).isFalse();
  }

  /** Orderer 14 shows block 5 of a chain that nobody can supply, and is lost. */
  private void loseTheOnlyHolderOfAHead() throws InterruptedException {
    chain.appendEmptyBlocks(3);
    startCurrentPeer();
    showHead(14, createOtherChain(5).getBlock(5));
    waitUntil("the head is known", () -> synchronizer.getStatus().knownHeight() == 5);
    network.getNode(14).isDown = true;
    advanceTime(30_000);
    assertThat(ledger.get().isReady()).isFalse();
  }

  private void reportVouch(List<Integer> ordererIds, long ageMs) {
    long timeMs = scheduler.getTimeMs() - ageMs;
    for (int ordererId : ordererIds) {
      network.getNode(ordererId).headFilter =
          head -> head.setPeersVouchAgeMs(scheduler.getTimeMs() - timeMs);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 10_000})
  void peerContinuesAfterAVouchHasGivenUpAKnownHead(long idleMs) throws Exception {
    loseTheOnlyHolderOfAHead();

    reportVouch(List.of(11, 12, 13), 0);
    if (idleMs > 0) {
      advanceTime(idleMs);
      assertThat(ledger.get().isReady()).isTrue();
    }
    appendBlocks(4);

    waitUntilCurrent();
    assertThat(synchronizer.getStatus().fork()).isNull();
  }

  /** The vouch is claimed by too few orderers, or the head was still shown after it. */
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 40000"})
  void headThatNoVouchHasGivenUpStillHaltsThePeer(int ordererCount, long ageMs) throws Exception {
    loseTheOnlyHolderOfAHead();

    reportVouch(List.of(11, 12, 13).subList(0, ordererCount), ageMs);
    advanceTime(10_000);
    assertThat(ledger.get().isReady()).isFalse();
    appendBlocks(4);

    waitUntil("the peer halts", () -> ledger.get().findHalt().isPresent());
  }

  /** Among 185 further own peers, this one has a delegate, and no orderer as a neighbor. */
  @Test
  void headThatTheOrderersStillShowIsNotAbsentAtAPeerWithADelegate() throws Exception {
    closePeer();
    Genesis.Builder genesis = TestChain.createGenesis();
    IntStream.range(15, 200)
        .forEach(id -> genesis.getConfigurationBuilder().addPeers(TestChain.createNode(id, 1)));
    genesis.getConfigurationBuilder().setNextNodeId(200);
    chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    scheduler = new SimulatedSyncScheduler(chain);
    network = scheduler.getNetwork();
    createPeer();
    chain.appendEmptyBlocks(300);
    for (int nodeId = 1; nodeId < 200; nodeId++) {
      network.getNode(nodeId).maxDeliveredHeight = 3;
      if (chain.getGenesis().findPeer(nodeId) != null) {
        showHead(nodeId, chain.getBlock(3));
      } else {
        network.getNode(nodeId).firstHeight = 250;
      }
    }
    synchronizer.start(HistorySource.NONE);

    waitUntil(
        "60 s have passed",
        () -> synchronizer.getStatus().isKnownHeadAbsent() || scheduler.getTimeMs() > 60_000);

    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(300);
    assertThat(synchronizer.getStatus().isKnownHeadAbsent()).isFalse();
  }

  /** The parent shows block 5 of another chain, and later this chain's block 7. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockThatContradictsAnEarlierHeadHaltsThePeerOnlyIfAQuorumSignedThatHead(boolean hasQuorum)
      throws Exception {
    chain.appendEmptyBlocks(3);
    startCurrentPeer();
    Block otherBlock = createOtherChain(5).getBlock(5);
    showHead(PARENT_ID, hasQuorum ? otherBlock : retainTwoSignatures(otherBlock));
    advanceTime(60_000);
    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(5);

    IntStream.rangeClosed(1, 14).forEach(nodeId -> network.getNode(nodeId).maxDeliveredHeight = 3);
    network.getNode(PARENT_ID).headFilter = UnaryOperator.identity();
    appendBlocks(4);
    waitUntil("the later head is known", () -> synchronizer.getStatus().knownHeight() == 7);
    assertThat(synchronizer.getStatus().fork()).isNull();
    IntStream.rangeClosed(1, 14)
        .forEach(nodeId -> network.getNode(nodeId).maxDeliveredHeight = Long.MAX_VALUE);
    network.deliverBlocks();
    waitUntil(
        "the peer halts or catches up",
        () -> ledger.get().findHalt().isPresent() || ledger.get().getHeight() == 7);

    assertThat(ledger.get().findHalt().isPresent()).isEqualTo(hasQuorum);
    assertThat(ledger.get().getHeight()).isEqualTo(hasQuorum ? 3 : 7);
    assertThat(synchronizer.getStatus().fork().height()).isEqualTo(4);
  }

  /** Orderers 15 and 16 sign the head, and only orderer 14 of the peer's verified configuration. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void headOfALearnedConfigurationRaisesTheKnownHeightOnlyWithEnoughSignatures(boolean hasQuorum)
      throws Exception {
    for (int id : new int[] {15, 16, 17}) {
      chain.appendUpdate(
          next ->
              next.removeOrderers(0)
                  .addOrderers(TestChain.createNode(id, id - 14))
                  .setNextNodeId(id + 1));
    }
    chain.appendEmptyBlocks(2);
    network.areUpdatesKnown = true;
    Block.Builder head = chain.getBlock(5).toBuilder();
    if (!hasQuorum) {
      head.getSignedHeaderBuilder().removeSignatures(0).removeSignatures(0);
    }
    for (int nodeId = 1; nodeId <= 17; nodeId++) {
      network.getNode(nodeId).maxDeliveredHeight = 0;
      showHead(nodeId, head.build());
    }

    synchronizer.start(HistorySource.NONE);
    advanceTime(5_000);

    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(hasQuorum ? 5 : 0);
  }

  /** The orderers show the head. All other peers, the delegate among them, lag too. */
  @Test
  void headThatTheOrderersStillShowIsNotReportedAsAbsent() throws Exception {
    chain.appendEmptyBlocks(300);
    IntStream.rangeClosed(1, 14).forEach(nodeId -> network.getNode(nodeId).maxDeliveredHeight = 3);
    IntStream.rangeClosed(1, 5).forEach(peerId -> showHead(peerId, chain.getBlock(3)));
    synchronizer.start(HistorySource.NONE);

    waitUntil(
        "60 s have passed",
        () -> synchronizer.getStatus().isKnownHeadAbsent() || scheduler.getTimeMs() > 60_000);

    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(300);
    assertThat(synchronizer.getStatus().isKnownHeadAbsent()).isFalse();
  }

  /** The other chain ends below, at, just above or far above this peer's height. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 50})
  void finalHeaderOfAnotherChainRaisesAnAlarm(int otherHeight) throws Exception {
    appendBlocks(3);
    synchronizer.start(HistorySource.NONE);
    waitUntilCurrent();
    assertThat(synchronizer.getStatus().fork()).isNull();
    var other = new TestChain();
    other.appendEmptyBlocks(otherHeight);

    for (int nodeId = 1; nodeId <= 14; nodeId++) {
      network.getNode(nodeId).blockFilter = _ -> other.getBlock(4);
      network.getNode(nodeId).headFilter =
          head -> head.setHead(other.getBlock(otherHeight).getSignedHeader());
    }
    // The scripted sources deliver only heights that this peer's chain has.
    appendBlocks(otherHeight > 4 ? 1 : 0);
    waitUntil("the alarm is raised", () -> synchronizer.getStatus().fork() != null);

    assertThat(synchronizer.getStatus().fork().height()).isEqualTo(Math.min(3, otherHeight - 1));
    assertThat(meters.get("wuhollow.chain.forked").gauge().value()).isOne();
    assertThat(synchronizer.getStatus().receivedHeight()).isEqualTo(3);
  }

  @Test
  void differentCommitHashRaisesAnAlarmAndCommitsContinue() throws Exception {
    List.of(2, 4).forEach(peerId -> network.getNode(peerId).isDown = true);
    network.getNode(3).headFilter = head -> head.setCommitHash(ByteString.copyFromUtf8("other"));
    appendBlocks(2);
    synchronizer.start(HistorySource.NONE);

    waitUntil(
        "the alarm is raised", () -> !synchronizer.getStatus().commitHashMismatches().isEmpty());

    assertThat(synchronizer.getStatus().commitHashMismatches())
        .containsExactly(new CommitHashComparator.Mismatch(3, 2));
    appendBlocks(1);
    waitUntilCurrent();
  }

  private void startCurrentPeer() throws InterruptedException {
    synchronizer.start(HistorySource.NONE);
    waitUntilCurrent();
  }

  private void advanceTime(long durationMs) throws InterruptedException {
    long endMs = scheduler.getTimeMs() + durationMs;
    waitUntil("the time has passed", () -> scheduler.getTimeMs() >= endMs);
  }

  private void showHead(int nodeId, Block block) {
    network.getNode(nodeId).headFilter = head -> head.setHead(block.getSignedHeader());
  }

  private TestChain createOtherChain(int height) {
    var other = new TestChain(chain.getGenesis().getGenesisBytes(), TestChain::getKey);
    other.appendEmptyBlocks(height);
    return other;
  }

  @Test
  void peerIsNeverReadyBelowTheHeadOfARunningPeer() throws Exception {
    appendBlocks(9);
    for (int nodeId = 1; nodeId <= 14; nodeId++) {
      network.getNode(nodeId).maxDeliveredHeight = 2;
    }
    List.of(11, 12, 13, 14).forEach(ordererId -> showHead(ordererId, chain.getBlock(2)));
    synchronizer.start(HistorySource.NONE);

    waitUntil("30 s have passed", () -> ledger.get().isReady() || scheduler.getTimeMs() > 30_000);
    assertThat(ledger.get().isReady()).isFalse();

    network.getNode(STANDBY_ID).maxDeliveredHeight = Long.MAX_VALUE;
    network.deliverBlocks();
    waitUntilCurrent();
  }

  @Test
  void forkHaltsThePeerAlsoAfterARestart() throws Exception {
    appendBlocks(3);
    startCurrentPeer();
    showHead(STANDBY_ID, createOtherChain(3).getBlock(3));
    waitUntil("the fork is found", () -> synchronizer.getStatus().fork() != null);
    assertThat(ledger.get().isReady()).isFalse();

    restartPeer();
    appendBlocks(1);
    synchronizer.start(HistorySource.NONE);
    advanceTime(15_000);

    assertThat(ledger.get().isReady()).isFalse();
    assertThat(ledger.get().getHeight()).isEqualTo(3);
    assertThat(synchronizer.getStatus().fork()).isNotNull();
  }

  @Test
  void headerOfADiscardedChainDoesNotHaltThePeerAgain() throws Exception {
    appendBlocks(3);
    startCurrentPeer();
    Block discardedBlock = createOtherChain(3).getBlock(3);
    showHead(STANDBY_ID, discardedBlock);
    waitUntil("the fork is found", () -> synchronizer.getStatus().fork() != null);
    var environment = ledger.createEnvironment();
    environment.fileSystem().deleteIfExists(environment.dataDirectory().resolve("halt"));
    restartPeer();
    startCurrentPeer();

    showHead(STANDBY_ID, discardedBlock);
    advanceTime(15_000);

    assertThat(ledger.get().findHalt()).isEmpty();
  }

  /** Restarts the peer as its operator does after a halt. */
  private void resolveHalt() throws Exception {
    ledger.get().haltPeer(new Halt("the chain has forked"));
    var environment = ledger.createEnvironment();
    environment.fileSystem().deleteIfExists(environment.dataDirectory().resolve("halt"));
    restartPeer();
  }

  @Test
  void longerDiscardedChainDoesNotDelayReadiness() throws Exception {
    appendBlocks(3);
    resolveHalt();
    Block discardedBlock = createOtherChain(50).getBlock(50);
    List.of(STANDBY_ID, 12).forEach(nodeId -> showHead(nodeId, discardedBlock));

    startCurrentPeer();

    assertThat(synchronizer.getStatus().knownHeight()).isEqualTo(3);
  }

  @Test
  void peerThatKeepsTheDiscardedChainHaltsAgain() throws Exception {
    appendBlocks(3);
    startCurrentPeer();
    resolveHalt();
    Block keptBlock = createOtherChain(3).getBlock(3);
    List.of(11, 12, 13, 14).forEach(ordererId -> showHead(ordererId, keptBlock));
    synchronizer.start(HistorySource.NONE);

    waitUntil(
        "the start ends", () -> ledger.get().isReady() || ledger.get().findHalt().isPresent());

    assertThat(ledger.get().findHalt()).isPresent();
  }

  @Test
  void forkAfterAResolvedHaltHaltsThePeerAlsoAfterARestart() throws Exception {
    appendBlocks(3);
    resolveHalt();
    restartPeer();
    startCurrentPeer();
    var other = new TestChain();
    other.setClockOffsetMs(120_000);
    other.appendEmptyBlocks(3);

    showHead(STANDBY_ID, other.getBlock(3));

    waitUntil("the peer halts", () -> ledger.get().findHalt().isPresent());
  }

  @Test
  void emptiedPeerRefusesTheBlocksOfADiscardedChain() throws Exception {
    appendBlocks(3);
    resolveHalt();

    assertOtherFirstBlockIsRefused(3);
  }

  @Test
  void toleratedLiarCannotForgeABlockOfAnEarlierConfiguration() throws Exception {
    replaceOrdererAfterFirstBlock();
    network.areUpdatesKnown = true;

    assertOtherFirstBlockIsRefused(3);
  }

  @Test
  void peerThatMissedTheUpdateRefusesABlockOfTheFormerOrderers() throws Exception {
    replaceOrdererAfterFirstBlock();

    assertOtherFirstBlockIsRefused(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void peerThatCannotLearnTheUpdateRefusesABlockOfTheFormerOrderers(int rulesVersion)
      throws Exception {
    closePeer();
    chain = TestChain.createWithRulesVersion(rulesVersion);
    scheduler = new SimulatedSyncScheduler(chain);
    network = scheduler.getNetwork();
    createPeer();
    replaceOrdererAfterFirstBlock();
    history.areUpdatesServed = false;

    assertOtherFirstBlockIsRefused(2);
  }

  @Test
  @ExpectedFailure("a peer that cannot learn an update accepts a block of a former quorum")
  void peerThatCannotLearnTheUpdateRefusesABlockOfAQuorumOfFormerOrderers() throws Exception {
    replaceOrdererAfterFirstBlock();
    history.areUpdatesServed = false;

    assertOtherFirstBlockIsRefused(3);
  }

  @Test
  void peerAsksForUpdatesAfterAnIsolationButNotAfterIdleTime() throws Exception {
    appendBlocks(1);
    synchronizer.start(history);
    waitUntilCurrent();
    advanceTime(60_000);
    appendBlocks(1);
    waitUntilCurrent();
    assertThat(history.updateRequestCount).hasValue(1);

    IntStream.rangeClosed(1, 14).forEach(nodeId -> network.getNode(nodeId).isDown = true);
    advanceTime(35_000);
    IntStream.rangeClosed(1, 14).forEach(nodeId -> network.getNode(nodeId).isDown = false);
    appendBlocks(1);
    waitUntilCurrent();

    assertThat(history.updateRequestCount).hasValue(2);
  }

  private void replaceOrdererAfterFirstBlock() {
    appendBlocks(1);
    // Retires orderer 12, which signs the other block.
    chain.appendUpdate(
        next -> next.removeOrderers(1).addOrderers(TestChain.createNode(15, 2)).setNextNodeId(16));
    appendBlocks(1);
  }

  /** The first {@code signerCount} of orderers 11 to 13 sign the other block. */
  private void assertOtherFirstBlockIsRefused(int signerCount) throws InterruptedException {
    Block original = createOtherChain(1).getBlock(1);
    Block.Builder otherBlock = original.toBuilder();
    otherBlock
        .getSignedHeaderBuilder()
        .clearSignatures()
        .addAllSignatures(original.getSignedHeader().getSignaturesList().subList(0, signerCount));
    network.getNode(PARENT_ID).blockFilter = _ -> otherBlock.build();
    synchronizer.start(history);

    waitUntil("a block arrives", () -> ledger.get().getHeight() > 0);

    assertThat(ledger.get().readBlock(1).getBlock()).isEqualTo(chain.getBlock(1));
    waitUntilCurrent();
  }

  /** Only orderers 11 and 12 have finalized block 3, and the peer has lost it. */
  @Test
  void peerIsNotReadyBelowABlockThatTheQuorumHasOnlyAccepted() throws Exception {
    appendBlocks(2);
    network.getNode(11).isDown = true;
    // Orderer 12 lies, 13 missed the decision, and 14 voted for it and restarts with damaged files.
    var restarted = network.getNode(14);
    restarted.headFilter = head -> head.setIsCurrent(false);
    synchronizer.start(HistorySource.NONE);
    advanceTime(15_000);
    assertThat(ledger.get().isReady()).isFalse();

    restarted.headFilter = head -> head.setAcceptedSequence(3).setFinalSequence(2);
    advanceTime(15_000);
    assertThat(ledger.get().getHeight()).isEqualTo(2);
    assertThat(ledger.get().isReady()).isFalse();

    appendBlocks(1);
    restarted.headFilter = head -> head.setAcceptedSequence(4).setFinalSequence(3);
    waitUntil("the peer is ready", () -> ledger.get().isReady());
    assertThat(ledger.get().getHeight()).isEqualTo(3);
  }

  @Test
  void forkThatStartsBeforeAnUpdateHaltsThePeer() throws Exception {
    chain.appendWindowUpdate(30);
    appendBlocks(5);
    startCurrentPeer();

    showHead(PARENT_ID, createOtherChain(4).getBlock(4));

    waitUntil("the fork is found", () -> synchronizer.getStatus().fork() != null);
    assertThat(ledger.get().isReady()).isFalse();
  }

  @Test
  void forkBelowTheHeightOfTheStartHaltsThePeer() throws Exception {
    appendBlocks(8);
    startCurrentPeer();
    restartPeer();
    showHead(PARENT_ID, createOtherChain(3).getBlock(3));
    synchronizer.start(HistorySource.NONE);
    advanceTime(1_000);

    Conditions.waitUntil("the fork is found", () -> synchronizer.getStatus().fork() != null);
    assertThat(ledger.get().isReady()).isFalse();
  }

  @Test
  void oneOrdererCannotHaltThePeer() throws Exception {
    appendBlocks(3);
    var header = createOtherChain(3).getBlock(3).getSignedHeader();
    network.getNode(PARENT_ID).headFilter =
        head ->
            head.setHead(
                header.toBuilder().removeSignatures(2).setSignatures(1, header.getSignatures(0)));
    startCurrentPeer();
    advanceTime(15_000);

    assertThat(ledger.get().isReady()).isTrue();
    assertThat(synchronizer.getStatus().fork()).isNull();
  }

  /** Returns the header of {@code block} with the signatures of orderers 11 and 12 only. */
  private static Block retainTwoSignatures(Block block) {
    return block.toBuilder()
        .setSignedHeader(block.getSignedHeader().toBuilder().removeSignatures(2))
        .build();
  }

  /** The network grows to 7 orderers after block 3, and the peer restarts at block 3. */
  private void missGrowthToSevenOrderers(boolean hasResolvedHalt) throws Exception {
    appendBlocks(3);
    startCurrentPeer();
    if (hasResolvedHalt) {
      resolveHalt();
    } else {
      restartPeer();
    }
    chain.setClockOffsetMs(120_000);
    chain.growToSevenOrderers();
    IntStream.rangeClosed(1, 17).forEach(nodeId -> network.getNode(nodeId).maxDeliveredHeight = 3);
  }

  private void assertPeerCatchesUpDespiteLiars(Block shownBlock) throws InterruptedException {
    List.of(11, 12).forEach(ordererId -> showHead(ordererId, shownBlock));
    synchronizer.start(HistorySource.NONE);
    advanceTime(15_000);
    assertThat(ledger.get().findHalt()).isEmpty();

    IntStream.rangeClosed(1, 17)
        .forEach(nodeId -> network.getNode(nodeId).maxDeliveredHeight = Long.MAX_VALUE);
    network.deliverBlocks();
    waitUntilCurrent();
  }

  @Test
  void twoLiarsOfSevenCannotHaltAPeerThatKnowsFourOrderers() throws Exception {
    missGrowthToSevenOrderers(false);

    assertPeerCatchesUpDespiteLiars(retainTwoSignatures(createOtherChain(3).getBlock(3)));
  }

  @Test
  void twoLiarsOfSevenCannotHaltThatPeerWithADiscardedChain() throws Exception {
    missGrowthToSevenOrderers(true);

    assertPeerCatchesUpDespiteLiars(createOtherChain(3).getBlock(3));
  }

  /** Release 0.2.0 stored headers with f + 1 signatures. */
  @Test
  void headWithTwoSignaturesHaltsThePeerOnceAThirdOrdererShowsIt() throws Exception {
    appendBlocks(3);
    startCurrentPeer();

    showHead(14, retainTwoSignatures(createOtherChain(3).getBlock(3)));

    waitUntil("the peer halts", () -> ledger.get().findHalt().isPresent());
  }

  /** The heads of the longer chain are too high to conflict with this peer's blocks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blockWithTwoSignaturesThatDoesNotLinkHaltsThePeerOnlyIfItIsConfirmed(boolean isConfirmed)
      throws Exception {
    closePeer();
    chain = TestChain.createWithRulesVersion(2);
    scheduler = new SimulatedSyncScheduler(chain);
    network = scheduler.getNetwork();
    createPeer();
    appendBlocks(3);
    startCurrentPeer();
    restartPeer();
    appendBlocks(1);
    Block otherBlock = retainTwoSignatures(createOtherChain(4).getBlock(4));
    network.getNode(PARENT_ID).blockFilter = _ -> otherBlock;

    // HistorySource.NONE confirms every block, and history only those of this peer's chain.
    synchronizer.start(isConfirmed ? HistorySource.NONE : history);

    waitUntil(
        "the start ends", () -> ledger.get().isReady() || ledger.get().findHalt().isPresent());
    assertThat(ledger.get().findHalt().isPresent()).isEqualTo(isConfirmed);
  }

  @Test
  void clockFarAheadAtTheEndOfAHaltDelaysNoLaterStart() throws Exception {
    appendBlocks(3);
    ledger.get().haltPeer(new Halt("the chain has forked"));
    var environment = ledger.createEnvironment();
    environment.fileSystem().deleteIfExists(environment.dataDirectory().resolve("halt"));
    ledger.reopen();
    ledger.get().resolveLastHalt(Duration.ofDays(365).toMillis());
    restartPeer();
    startCurrentPeer();
    advanceTime(80_000);

    // Under load, each orderer has another head.
    chain.setClockOffsetMs(scheduler.getTimeMs());
    appendBlocks(4);
    restartPeer();
    IntStream.range(0, 4).forEach(index -> showHead(11 + index, chain.getBlock(4 + index)));

    startCurrentPeer();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void otherCommitHashHaltsThePeerOnlyIfOverAThirdOfTheMembersReportIt(int memberCount)
      throws Exception {
    appendBlocks(2);
    startCurrentPeer();
    for (int peerId = 2; peerId < 2 + memberCount; peerId++) {
      network.getNode(peerId).headFilter =
          head -> head.setCommitHash(ByteString.copyFromUtf8("other"));
    }
    advanceTime(60_000);

    assertThat(synchronizer.getStatus().commitHashMismatches()).hasSize(memberCount);
    assertThat(ledger.get().isReady()).isEqualTo(memberCount == 1);
  }

  @Test
  void peerIsReadyWithoutOrderersButNotWithoutAnyOtherMember() throws Exception {
    appendBlocks(2);
    startCurrentPeer();
    List.of(2, 3, 12, 13, 14).forEach(nodeId -> network.getNode(nodeId).isDown = true);
    long endMs = scheduler.getTimeMs() + 80_000;
    waitUntil("80 s have passed", () -> !ledger.get().isReady() || scheduler.getTimeMs() > endMs);
    assertThat(ledger.get().isReady()).isTrue();

    network.getNode(4).isDown = true;
    advanceTime(25_000);
    assertThat(ledger.get().isReady()).isFalse();

    network.getNode(3).isDown = false;
    waitUntilCurrent();
  }

  private void setNodesDown(boolean isDown, List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> network.getNode(nodeId).isDown = isDown);
  }

  private void assertReadLeaseLasts(long durationMs) throws InterruptedException {
    long endMs = scheduler.getTimeMs() + durationMs;
    waitUntil(
        "the lease ends or the time has passed",
        () -> !ledger.get().hasReadLease() || scheduler.getTimeMs() > endMs);
    assertThat(ledger.get().hasReadLease()).isTrue();
  }

  /** Peers 1 and 5 are its siblings. Other members and one orderer are cut off with it. */
  @Test
  void readLeaseEndsWithinFiveSecondsWithoutASiblingAndMostOrderers() throws Exception {
    appendBlocks(2);
    startCurrentPeer();
    assertThat(ledger.get().hasReadLease()).isTrue();
    advanceTime(10_000);

    setNodesDown(true, List.of(5, 12, 13, 14));
    advanceTime(ReadLease.DURATION_MS);
    assertThat(ledger.get().hasReadLease()).isFalse();
    advanceTime(60_000);
    assertThat(ledger.get().hasReadLease()).isFalse();

    setNodesDown(false, List.of(5));
    advanceTime(1_500);
    assertThat(ledger.get().hasReadLease()).isTrue();
  }

  /** Two of the four orderers are no quorum. */
  @Test
  void readLeaseLastsWithoutBlocksWhileAllSiblingsOrTwoOrderersAnswer() throws Exception {
    appendBlocks(2);
    startCurrentPeer();

    setNodesDown(true, List.of(11, 12, 13, 14));
    assertReadLeaseLasts(30_000);
    setNodesDown(false, List.of(11, 14));
    setNodesDown(true, List.of(1, 5));
    assertReadLeaseLasts(30_000);
    setNodesDown(false, List.of(12));
    setNodesDown(true, List.of(14));
    assertReadLeaseLasts(30_000);
  }

  @Test
  void readLeaseEndsAfterThePeersRemoval() throws Exception {
    appendBlocks(2);
    startCurrentPeer();

    chain.appendUpdate(
        next -> next.removePeers(next.getPeersList().indexOf(chain.getGenesis().findPeer(6))));
    network.deliverBlocks();
    waitUntil("the update is committed", () -> ledger.get().getHeight() == 3);
    advanceTime(SourceMonitor.SLOW_INTERVAL_MS + ReadLease.DURATION_MS);

    assertThat(ledger.get().hasReadLease()).isFalse();
  }

  @Test
  void peerTakesOverTheReadLeaseOfASibling() throws Exception {
    appendBlocks(2);
    startCurrentPeer();

    setNodesDown(true, List.of(5, 11, 12, 13, 14));
    network.getNode(1).headFilter = head -> head.setReadLeaseMs(3_000);
    assertReadLeaseLasts(15_000);

    setNodesDown(true, List.of(1));
    advanceTime(3_000);
    assertThat(ledger.get().hasReadLease()).isFalse();
  }

  @Test
  void readLeaseEndsWithinFiveSecondsOfABlockThatThePeerDoesNotGet() throws Exception {
    appendBlocks(2);
    startCurrentPeer();
    IntStream.rangeClosed(1, 14).forEach(nodeId -> network.getNode(nodeId).maxDeliveredHeight = 2);

    advanceTime(1);
    appendBlocks(1);
    advanceTime(ReadLease.DURATION_MS);

    assertThat(ledger.get().hasReadLease()).isFalse();
  }

  /** Its open connections to peers that missed the same update still work. */
  @Test
  void peerWithAnExpiredCertificateIsNotReadyOnThePeersAnswersAlone() throws Exception {
    appendBlocks(2);
    startCurrentPeer();

    network.isCertificateAccepted = false;
    List.of(11, 12, 13, 14).forEach(ordererId -> network.getNode(ordererId).isDown = true);
    advanceTime(25_000);
    assertThat(ledger.get().isReady()).isFalse();

    network.isCertificateAccepted = true;
    waitUntilCurrent();
  }

  @Test
  void peerLeavesAStalledSourceForAPeerThatHoldsPrunedBlocks() throws Exception {
    chain.appendEmptyBlocks(300);
    List.of(11, 12, 13, 14).forEach(ordererId -> network.getNode(ordererId).firstHeight = 250);
    List.of(1, 2, 3, 4)
        .forEach(
            peerId -> {
              network.getNode(peerId).maxDeliveredHeight = 0;
              network.getNode(peerId).headFilter = HeadResponse.Builder::clearHead;
            });
    network.getNode(5).isDown = true;
    synchronizer.start(HistorySource.NONE);
    advanceTime(1_000);
    network.getNode(5).isDown = false;

    waitUntilCurrent();
  }

  private final class ScriptedHistory implements HistorySource {
    final AtomicInteger updateRequestCount = new AtomicInteger();
    volatile boolean areUpdatesServed = true;

    @Override
    public void replayBlocks(ChainVerifier verifier, long lastHeight, BlockAcceptor acceptor) {}

    @Override
    public void learnConfiguration(Predicate<SignedHeader> mayBeDiscarded) {
      updateRequestCount.incrementAndGet();
      network.areUpdatesKnown = areUpdatesServed;
    }

    @Override
    public boolean confirmBlock(long height, Hash blockHash) {
      return blockHash.equals(
          BlockHeader.computeHash(chain.getBlock(height).getSignedHeader().getHeader()));
    }
  }
}
