package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.audit.model.HistoryIndexer;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.PaymentChain;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.history.fixture.RandomLedger;
import org.wuhollow.peer.history.fixture.TestHistory;

/** Audits the stores that the peer's own code writes. */
class HistoryAuditTest {
  /** A service that the audit loads. */
  public static final class RandomLedgerIndexer extends ReplayIndexer implements HistoryIndexer {
    public RandomLedgerIndexer() {
      super(RandomLedger.INDEXER);
    }
  }

  @TempDir private Path peer;
  private Path store;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storePassesUntilAnyRowIsChangedOrLost(boolean isRecent) throws Exception {
    writePeer(isRecent);
    assertThat(runAudit().failures()).isEmpty();
    assertThat(runAudit().warnings()).isEmpty();

    for (byte space : new byte[] {StoreKeys.OPEN, StoreKeys.CLOSED}) {
      byte[] prefix =
          space == StoreKeys.OPEN
              ? new byte[] {space}
              : StoreKeys.startWindowKey(StoreKeys.MIN_WINDOW_BITS, 0).toByteArray();
      byte[] key;
      byte[] value;
      try (RocksDB database = RocksDB.open(store.toString());
          RocksIterator items = database.newIterator()) {
        items.seek(Bytes.concat(prefix, new byte[] {StoreKeys.ROW}));
        key = items.key();
        value = items.value();
      }
      for (byte[] edited : Arrays.asList(Bytes.concat(value, new byte[1]), null)) {
        storeValue(key, edited);
        assertThat(runAudit().failures()).singleElement().asString().contains(store + " is wrong");
      }
      storeValue(key, value);
    }
    assertThat(runAudit().failures()).isEmpty();
  }

  /** RocksDB writes each change with valid checksums. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changedOrLostTermOrSumFails(boolean isRecent) throws Exception {
    writePeer(isRecent);
    byte[] window = StoreKeys.startWindowKey(StoreKeys.MIN_WINDOW_BITS, 0).toByteArray();

    for (byte[] prefix :
        List.of(
            new byte[] {StoreKeys.OPEN, StoreKeys.TERM},
            Bytes.concat(window, new byte[] {StoreKeys.TERM}),
            new byte[] {StoreKeys.OPEN, StoreKeys.INVARIANT},
            Bytes.concat(window, new byte[] {StoreKeys.INVARIANT}),
            new byte[] {StoreKeys.OPEN, StoreKeys.TOTAL},
            new byte[] {StoreKeys.SUM_LOG, StoreKeys.INVARIANT},
            new byte[] {StoreKeys.SUM_LOG, StoreKeys.TOTAL})) {
      byte[] key;
      byte[] value;
      try (RocksDB database = RocksDB.open(store.toString());
          RocksIterator items = database.newIterator()) {
        items.seek(prefix);
        key = items.key();
        value = items.value();
      }
      assertThat(key).startsWith(prefix);
      byte[] changed = value.clone();
      changed[changed.length - 1] ^= 2;
      if (prefix[prefix.length - 1] == StoreKeys.TERM) {
        // A term's value is its start version, which matters only above the base.
        changed = new ByteWriter().writeUvarint(Versions.of(12, 9)).toByteArray();
      }
      for (byte[] edited : Arrays.asList(changed, null)) {
        storeValue(key, edited);
        assertThat(runAudit().failures())
            .as("key %s", Arrays.toString(key))
            .singleElement()
            .asString()
            .contains(store + " is wrong");
      }
      storeValue(key, value);
    }
    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void postingThatDoesNotAddUpFails() throws Exception {
    writePeer(false);
    var posting = new StoredPosting(9, 0, 0, BigInteger.TWO, BigInteger.TEN, false);
    storeValue(
        posting.createKey(StoreKeys.POSTING, ByteString.copyFromUtf8("a")), posting.encodeValue());

    assertThat(runAudit().failures()).singleElement().asString().contains("do not add up");
  }

  @Test
  void postingWithoutAPaymentFails() throws Exception {
    writePeer(true);
    var posting =
        new StoredPosting(Versions.of(12, 0), 0, 0, BigInteger.TWO, BigInteger.TWO, false);
    storeValue(
        posting.createKey(StoreKeys.POSTING, ByteString.copyFromUtf8("a")), posting.encodeValue());
    // A peer gives that name to a further recent store.
    Files.move(store, store.resolveSibling(store.getFileName() + "-10"));

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .contains("differ from its re-validated payments");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wrongBlockTimeFails(boolean isInTimeIndex) throws Exception {
    writePeer(false);

    if (isInTimeIndex) {
      storeValue(
          StoreKeys.createOpenKey(StoreKeys.createTimeKey(5)),
          new ByteWriter().writeUvarint(Versions.of(12, 0)).toByteArray());
    } else {
      storeValue(StoreKeys.createNumberKey(StoreKeys.BLOCK_TIME, 12), new byte[Long.BYTES]);
    }

    assertThat(runAudit().failures()).singleElement().asString().contains("its times differ");
  }

  @Test
  void wrongPostingsThatCancelOutFail() throws Exception {
    writePeer(false);
    for (StoredPosting posting :
        List.of(
            new StoredPosting(Versions.of(12, 0), 0, 0, BigInteger.TWO, BigInteger.TWO, false),
            new StoredPosting(
                Versions.of(13, 0), 0, 0, BigInteger.TWO.negate(), BigInteger.ZERO, false))) {
      storeValue(
          posting.createKey(StoreKeys.POSTING, ByteString.copyFromUtf8("a")),
          posting.encodeValue());
    }

    assertThat(runAudit().failures()).isNotEmpty();
  }

  /** The audit has no private key here, and the peer lacks that of the last payments. */
  @Test
  void everyChangedOrLostPostingFails() throws Exception {
    var payments = new PaymentChain();
    Keyring keyring = payments.createKeyring(1);
    payments.addPublicPayment("2/bank", "1/a", 100);
    payments.addPublicPayment("1/a", "1/a", 7);
    payments.appendBlock();
    payments.addPayment("1/a", "2/bank", 3);
    payments.addInvalidPayment("1/a", "2/bank", 4);
    payments.appendBlock();
    payments.rotateKey(1);
    payments.addPayment("1/a", "1/b", 5);
    payments.appendBlock();
    writePeer(payments.getChain(), keyring);
    assertThat(listStoreFailures()).isEmpty();

    List<StoreSnapshot.Item> items = new ArrayList<>();
    try (RocksDB database = RocksDB.open(store.toString());
        RocksIterator cursor = database.newIterator()) {
      for (cursor.seek(new byte[] {StoreKeys.POSTING}); cursor.isValid(); cursor.next()) {
        items.add(new StoreSnapshot.Item(cursor.key(), cursor.value()));
      }
    }
    assertThat(items).hasSize(6 + 2);
    for (StoreSnapshot.Item item : items) {
      List<byte[]> edits = new ArrayList<>(Collections.singleton(null));
      // The last byte is a posting's flag, which is only harmful if it is missing.
      for (int index :
          item.value()[item.value().length - 1] == 0
              ? new int[] {0}
              : new int[] {0, item.value().length - 1}) {
        edits.add(item.value().clone());
        edits.getLast()[index] ^= 1;
      }
      for (byte[] edited : edits) {
        storeValue(item.key(), edited);
        assertThat(listStoreFailures()).as("key %s", Arrays.toString(item.key())).hasSize(1);
      }
      storeValue(item.key(), item.value());
    }
  }

  private void writePeer(TestChain chain, Keyring keyring) throws Exception {
    Path data = Files.createDirectory(peer.resolve("data"));
    try (TestLedger ledger = TestLedger.openOnDisk(chain, data);
        var history = new TestHistory(ledger, data, (_, _) -> BatchIndexer.of(Indexer.NONE))) {
      ledger.catchUp();
      history.setSecrets(keyring, (_, _) -> Optional.of(BigInteger.ZERO));
      history.awaitHead();
      store = history.getStoreDirectory("complete");
    }
    Files.write(peer.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    Files.writeString(peer.resolve("node.yaml"), "{role: peer, name: node1, node_id: 1}");
  }

  private List<String> listStoreFailures() throws IOException {
    return runAudit().failures().stream()
        .map(String::valueOf)
        .filter(failure -> failure.contains(store + " is wrong"))
        .toList();
  }

  @Test
  void damagedStoreGetsAWarning() throws Exception {
    writePeer(false);
    try (Stream<Path> files = Files.list(store)) {
      Path table =
          files
              .filter(file -> file.toString().endsWith(".sst"))
              .max(Comparator.naturalOrder())
              .orElseThrow();
      byte[] bytes = Files.readAllBytes(table);
      bytes[10] ^= 1;
      Files.write(table, bytes);
    }

    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings()).singleElement().asString().contains(store + " is damaged");
  }

  /** The ledger ends above the store, as that of a running peer does. */
  private void writePeer(boolean isRecent) throws Exception {
    Path data = Files.createDirectory(peer.resolve("data"));
    try (var model = new RandomLedger(data, 1)) {
      try (var history = new TestHistory(model.getLedger(), data, RandomLedger::getIndexer)) {
        model.commitBlocks(10);
        history.setFirstHeight(isRecent ? 5 : 1);
        history.awaitHead();
        model.commitBlocks(10);
        history.awaitHead();
        // A start writes a checkpoint of the sums.
        history.close();
        model.commitBlocks(5);
        history.awaitHead();
        store = history.getStoreDirectory(isRecent ? "recent" : "complete");
      }
      model.commitBlocks(3);
      Files.write(peer.resolve("genesis.bin"), model.getChain().getGenesisBytes().toByteArray());
    }
    Files.move(data.resolve("initial-state.bin"), peer.resolve("initial-state.bin"));
  }

  private void storeValue(byte[] key, byte[] value) throws RocksDBException {
    try (RocksDB database = RocksDB.open(store.toString())) {
      if (value == null) {
        database.delete(key);
      } else {
        database.put(key, value);
      }
    }
  }

  private AuditReport runAudit() throws IOException {
    return Auditor.audit(AuditOptions.of(peer));
  }
}
