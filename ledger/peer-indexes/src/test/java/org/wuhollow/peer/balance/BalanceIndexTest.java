package org.wuhollow.peer.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.peer.fixture.PaymentChain;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.run.LocalPeers;
import org.wuhollow.peer.run.RunService;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.transport.CallerIdentity;

class BalanceIndexTest {
  private static final Path DATA_DIRECTORY = Path.of("/data");
  private static final Path INDEX_DIRECTORY = DATA_DIRECTORY.resolve("balance-index");
  private static final List<String> OWN_ACCOUNTS = List.of("1/a", "1/b", "1/c", "1/d");

  private final Random random = new Random(1);
  private final PaymentChain payments = new PaymentChain();
  private final List<Peer> peers = new ArrayList<>();

  @AfterEach
  void closePeers() throws IOException {
    for (Peer peer : peers) {
      peer.closeIndex();
    }
    for (Peer peer : peers) {
      peer.ledger.close();
      assertThat(peer.ledger.getFatalErrors()).isEmpty();
    }
  }

  @Test
  void sumsAreExactAtEveryOpenSnapshotAcrossRestartsAndMerges() throws Exception {
    var peer = new Peer();
    List<LedgerSnapshot> snapshots = new ArrayList<>();
    for (int round = 0; round < 24; round++) {
      appendRandomBlocks(2);
      peer.ledger.catchUp();
      snapshots.add(peer.ledger.get().acquireSnapshot());
      peer.waitUntilExact();
      assertThat(snapshots).allMatch(peer::knowsAllSums);
      if (random.nextInt(3) == 0) {
        peer.restartIndex();
      }
    }
    payments.getChain().appendEmptyBlocks(600);
    peer.ledger.catchUp();
    peer.waitUntilExact();
    assertThat(snapshots).allMatch(peer::knowsAllSums);
    snapshots.forEach(LedgerSnapshot::close);
    Conditions.waitUntil("the runs are merged", () -> peer.listRunNames().size() <= 2);
  }

  @Test
  void refusalForALaggingIndexIsRecordedWithItsCause() throws Exception {
    var peer = new Peer();
    appendRandomBlocks(1);
    peer.ledger.catchUp();
    BalanceIndex stoppedIndex = peer.balances;
    peer.closeIndex();
    appendRandomBlocks(1);
    peer.ledger.catchUp();

    try (LedgerSnapshot snapshot = peer.ledger.get().acquireSnapshot()) {
      assertThat(stoppedIndex.findSum(snapshot, TestTransaction.createKey("owned/1/a"))).isEmpty();
      assertThat(stoppedIndex.findLastRefusal().orElseThrow())
          .endsWith("it has not reached height " + snapshot.getHeight());
    }
    peer.openIndex();
  }

  @Test
  void sumsExceed64Bits() throws Exception {
    var peer = new Peer();
    for (int i = 0; i < 5; i++) {
      payments.addPayment("1/a", "1/b", Long.MAX_VALUE);
      payments.appendBlock();
      peer.ledger.catchUp();
      peer.waitUntilExact();
    }
    assertThat(peer.findSum("1/a")).contains(new BigInteger("-46116860184273879035"));
  }

  @Test
  void powerLossAtAnyOperationNeverChangesASum() throws Exception {
    var peer = new Peer();
    for (int round = 0; round < 60; round++) {
      peer.waitUntilExact();
      assertThat(peer.ledger.getFatalErrors()).isEmpty();
      peer.fileSystem.failAfterOperations(random.nextInt(20));
      appendRandomBlocks(1);
      peer.ledger.catchUp();
      try {
        peer.closeIndex();
      } catch (IOException injectedFailure) {
        // The power is lost in either case.
      }
      peer.fileSystem.crash(random);
      peer.ledger.getFatalErrors().clear();
      peer.openIndex();
    }
  }

  @Test
  void snapshotLeavesNoSumUntilAnOwnPeerWithOtherBoundariesSuppliesIt() throws Exception {
    var peer = new Peer();
    var source = new Peer();
    writeInterleavedRuns(peer, source);
    appendRandomBlocks(3 * TestChain.WINDOW_BLOCKS);
    peer.installSnapshot(source);
    appendRandomBlocks(3);
    source.ledger.catchUp();

    assertThat(peer.findSum("1/a")).isEmpty();
    peer.connectTo(5, source);
    appendRandomBlocks(3);
    peer.ledger.catchUp();

    peer.waitUntilExact();
    peer.restartIndex();
    peer.waitUntilExact();
  }

  @Test
  void heightsOfEarlierRulesNeedNoBlocks() throws Exception {
    var peer = new Peer();
    appendRandomBlocks(3);

    peer.installSnapshot(new Peer());

    assertThat(peer.ledger.get().getFirstHeight()).isGreaterThan(1);
    peer.waitUntilExact();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingKeyMakesOnlyItsAccountsUnavailableUntilItArrives(boolean shouldRestart)
      throws Exception {
    var peer = new Peer();
    appendRandomBlocks(2);
    EncryptionKey key = payments.rotateKey(1);
    payments.addPayment("2/a", "1/a", 5);
    payments.appendBlock();
    peer.ledger.catchUp();
    if (shouldRestart) {
      peer.restartIndex();
    }

    Conditions.waitUntil("another account is available", () -> peer.findSum("1/b").isPresent());
    assertThat(peer.findSum("1/a")).isEmpty();
    assertThat(
            peer.balances
                .getIndex()
                .findIncompleteSpan()
                .orElseThrow()
                .contains(payments.getChain().getHeight()))
        .isTrue();

    peer.keyring.addKey(key);
    peer.waitUntilExact();
    assertThat(peer.balances.getIndex().findIncompleteSpan()).isEmpty();
  }

  @Test
  void unreadablePaymentIsNeverSkipped() throws Exception {
    var peer = new Peer();
    payments.addUnreadablePayment("2/a", "1/a");
    for (int round = 0; round < 8; round++) {
      appendRandomBlocks(1);
      peer.ledger.catchUp();
      Conditions.waitUntil("another account is available", () -> peer.findSum("1/b").isPresent());
      assertThat(peer.findSum("1/a")).isEmpty();
      assertThat(peer.balances.getIndex().findIncompleteSpan()).isPresent();
      assertThat(peer.balances.getIndex().findDamagedSpan()).isEmpty();
      peer.restartIndex();
    }
  }

  @Test
  void damagedRunIsRebuiltFromBlocks() throws Exception {
    var peer = new Peer();
    writeInterleavedRuns(peer, new Peer());
    peer.closeIndex();
    peer.damageRun(peer.listRunNames().getFirst());
    peer.openIndex();

    peer.waitUntilExact();
  }

  @Test
  void damagedRunIsReplacedFromAnOwnPeerWithOtherBoundaries() throws Exception {
    var peer = new Peer();
    var source = new Peer();
    writeInterleavedRuns(peer, source);
    appendRandomBlocks(3 * TestChain.WINDOW_BLOCKS);
    peer.ledger.catchUp();
    peer.waitUntilExact();
    peer.closeIndex();
    for (String name : peer.listRunNames()) {
      peer.damageRun(name);
    }
    var peerWithoutBlocks = new Peer();
    peerWithoutBlocks.fileSystem = peer.fileSystem;
    peerWithoutBlocks.installSnapshot(source);
    appendRandomBlocks(2);
    source.ledger.catchUp();
    appendRandomBlocks(2);
    peerWithoutBlocks.ledger.catchUp();
    assertThat(peerWithoutBlocks.findSum("1/a")).isEmpty();

    peerWithoutBlocks.connectTo(5, source);

    Conditions.waitUntil(
        "the runs are repaired",
        () -> {
          assertThat(peerWithoutBlocks.balances.getIndex().findGap()).isEmpty();
          return peerWithoutBlocks.findSum("1/a").isPresent();
        });
    peerWithoutBlocks.waitUntilExact();
  }

  @Test
  void runAboveTheLedgerIsDiscardedSinceItsChainCanBeLost() throws Exception {
    var discarded = new PaymentChain();
    discarded.addPayment("1/a", "1/b", 99);
    discarded.appendBlock();
    var peer = new Peer();
    peer.closeIndex();
    try (TestLedger ledger = TestLedger.openInMemory(discarded.getChain())) {
      ledger.catchUp();
      try (var balances =
          new BalanceIndex(
              peer.ownPeers.createFactory(peer.fileSystem, DATA_DIRECTORY, ledger),
              ledger.get(),
              peer.keyring)) {
        Conditions.waitUntil("the run is written", () -> balances.getIndex().findGap().isEmpty());
      }
    }
    peer.ledger.catchUp();
    peer.openIndex();
    appendRandomBlocks(2);
    peer.ledger.catchUp();
    peer.restartIndex();

    peer.waitUntilExact();
  }

  @Test
  void onlyACurrentPeerServesRuns() throws Exception {
    var source = new Peer();
    writeInterleavedRuns(source, new Peer());
    var request = ReadReferencePagesRequest.newBuilder().setIsBalanceIndex(true).build();
    try (RunService service = source.createService()) {
      assertThat(LocalPeers.callService(service, new CallerIdentity(1, 5), request).getPageCount())
          .isPositive();
      source.ledger.get().setReady(false);

      assertThatThrownBy(() -> LocalPeers.callService(service, new CallerIdentity(1, 5), request))
          .hasMessageContaining("UNAVAILABLE");
    }
  }

  private void writeInterleavedRuns(Peer first, Peer second) throws Exception {
    for (Peer peer : List.of(first, second, first, second)) {
      appendRandomBlocks(3);
      peer.ledger.catchUp();
      peer.waitUntilExact();
      peer.restartIndex();
    }
  }

  private void appendRandomBlocks(int blockCount) {
    for (int i = 0; i < 6 * blockCount; i++) {
      String payer = OWN_ACCOUNTS.get(random.nextInt(OWN_ACCOUNTS.size()));
      String payee = random.nextInt(4) == 0 ? "2/a" : OWN_ACCOUNTS.get(i % OWN_ACCOUNTS.size());
      long units = random.nextLong() >>> random.nextInt(1, Long.SIZE);
      switch (random.nextInt(5)) {
        case 0 -> payments.addPublicPayment(payer, payee, units);
        case 1 -> payments.addInvalidPayment(payer, payee, units);
        default -> payments.addPayment(payer, payee, units);
      }
      if (i % 6 == 5) {
        payments.appendBlock();
      }
    }
  }

  /** A peer of member 1. Every sum that it returns is compared with the model. */
  private final class Peer {
    final TestLedger ledger = TestLedger.openInMemory(payments.getChain());
    final Keyring keyring = payments.createKeyring(1);
    final LocalPeers ownPeers = new LocalPeers();
    InMemoryFileSystem fileSystem = new InMemoryFileSystem();
    BalanceIndex balances;

    Peer() throws IOException {
      peers.add(this);
      openIndex();
    }

    void openIndex() {
      balances =
          new BalanceIndex(
              ownPeers.createFactory(fileSystem, DATA_DIRECTORY, ledger), ledger.get(), keyring);
    }

    void closeIndex() throws IOException {
      balances.close();
    }

    void restartIndex() throws IOException {
      closeIndex();
      openIndex();
    }

    void installSnapshot(Peer source) throws Exception {
      closeIndex();
      source.ledger.catchUp();
      try (LedgerSnapshot snapshot = source.ledger.get().acquireSnapshot()) {
        ledger.installSnapshot(source.ledger.get(), snapshot);
      }
      openIndex();
    }

    RunService createService() {
      ledger.get().setReady(true);
      return new RunService(balances.getIndex(), balances.getIndex(), ledger.get());
    }

    void connectTo(int peerId, Peer source) {
      ownPeers.addPeer(peerId, source.createService());
    }

    List<String> listRunNames() {
      try {
        return fileSystem.listNames(INDEX_DIRECTORY);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    void damageRun(String name) throws IOException {
      try (FileHandle file = fileSystem.openForWriting(INDEX_DIRECTORY.resolve(name))) {
        file.write(4096, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
      }
    }

    Optional<BigInteger> findSum(String account) {
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        return findSum(snapshot, account);
      }
    }

    Optional<BigInteger> findSum(LedgerSnapshot snapshot, String account) {
      Optional<BigInteger> sum =
          balances.findSum(snapshot, TestTransaction.createKey("owned/" + account));
      sum.ifPresent(
          units ->
              assertThat(units)
                  .as("%s at height %d", account, snapshot.getHeight())
                  .isEqualTo(payments.getExpectedSum(account, snapshot.getHeight())));
      return sum;
    }

    boolean knowsAllSums(LedgerSnapshot snapshot) {
      return OWN_ACCOUNTS.stream().allMatch(account -> findSum(snapshot, account).isPresent());
    }

    void waitUntilExact() throws InterruptedException {
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        Conditions.waitUntil("all sums are known", () -> knowsAllSums(snapshot));
      }
    }
  }
}
