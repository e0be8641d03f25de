package org.wuhollow.replica;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.OperationContent;
import org.wuhollow.client.reader.RevealedSecrets;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.contract.RecordType;
import org.wuhollow.core.crypto.Hash;

/** A ledger of the contract "shop", whose stored records are their own JSON. */
final class FakeLedger implements LedgerSource {
  private static final int PAGE_ROW_COUNT = 3;

  private record Version(int number, List<RecordType> types, UnaryOperator<String> formatter) {}

  /** By height. The state that pages show has writes and deletions, but no additions. */
  private final List<List<TransactionContent>> blocks = new CopyOnWriteArrayList<>();

  private volatile Version version;
  private ReplicaPosition.Owner owner = new ReplicaPosition.Owner("network1", 1, "bank1");
  private volatile Runnable readListener = () -> {};
  private volatile Map<Integer, String> memberNames = Map.of(1, "bank1");
  private volatile long chainId;
  private volatile boolean isKeyMissing;
  private volatile long firstStateHeight;
  private volatile long lagBlockCount;

  FakeLedger(List<RecordType> types, KeyChange... openingState) {
    version = new Version(1, types, json -> json);
    blocks.add(List.of(createTransaction("", ByteString.EMPTY, List.of(openingState))));
  }

  static KeyChange createWrite(String key, @Nullable String json) {
    return new KeyChange("shop", key, KeyChange.Kind.WRITE, ByteString.EMPTY, 0L, json);
  }

  static KeyChange createDeletion(String key) {
    return new KeyChange("shop", key, KeyChange.Kind.DELETE, ByteString.EMPTY, 0L);
  }

  /** A null {@code amount} is a payment that the member may not read. */
  static KeyChange createAddition(String key, @Nullable Long amount) {
    return new KeyChange(
        "shop", key, KeyChange.Kind.ADD, ByteString.EMPTY, amount, "{\"delta\":" + amount + "}");
  }

  static TransactionContent createTransaction(
      String text, ByteString result, List<KeyChange> changes) {
    var call =
        new OperationContent("shop", "call", Map.of("text", text), List.of(), 0, false, result);
    return new TransactionContent(
        new Hash(1, 2, 3, 4),
        "bank1",
        "admin",
        "shop",
        "call",
        call.arguments(),
        List.of(),
        text,
        changes,
        List.of(),
        result,
        RevealedSecrets.NONE,
        List.of(call));
  }

  /** Adds a block with one transaction for each change. */
  void addBlock(KeyChange... changes) {
    List<TransactionContent> transactions = new ArrayList<>();
    for (KeyChange change : changes) {
      transactions.add(createTransaction("", ByteString.EMPTY, List.of(change)));
    }
    addBlock(transactions);
  }

  void addBlock(List<TransactionContent> transactions) {
    blocks.add(transactions);
  }

  void installVersion(int number, List<RecordType> types, UnaryOperator<String> formatter) {
    version = new Version(number, types, formatter);
  }

  void setMemberNames(Map<Integer, String> namesById) {
    memberNames = namesById;
  }

  /** Gives every block another hash and time. */
  void replaceChain() {
    chainId = 1;
  }

  /** Lowers what {@link #fetchHeight} returns. */
  void setLagBlockCount(long blockCount) {
    lagBlockCount = blockCount;
  }

  void setFirstStateHeight(long height) {
    firstStateHeight = height;
  }

  /** Events then report an unrevealed secret, and the state is unavailable. */
  void setKeyMissing(boolean isMissing) {
    isKeyMissing = isMissing;
  }

  void setOwner(ReplicaPosition.Owner newOwner) {
    owner = newOwner;
  }

  /** {@code listener} runs before each page, each poll, and each request for the types. */
  void setReadListener(Runnable listener) {
    readListener = listener;
  }

  @Override
  public ReplicaPosition.Owner getOwner() {
    return owner;
  }

  @Override
  public List<ContractVersion> listContracts() {
    return List.of(new ContractVersion("shop", version.number()));
  }

  @Override
  public List<RecordType> listRecordTypes(String contract) {
    readListener.run();
    return version.types();
  }

  @Override
  public Map<Integer, String> getMemberNames() {
    return memberNames;
  }

  /** Member 1 loses its name at height 2. */
  @Override
  public Optional<NameReuse> fetchNameReuse(int memberId) {
    return Optional.of(new NameReuse("bank1", 2));
  }

  @Override
  public Hash fetchBlockHash(long height, long ledgerHeight) {
    return new Hash(height << 8 | chainId, 0, 0, 0);
  }

  @Override
  public void prepareSession() {}

  @Override
  public long fetchHeight() {
    return fetchHighestHeight() - lagBlockCount;
  }

  @Override
  public long fetchHighestHeight() {
    return blocks.size() - 1L;
  }

  @Override
  public long fetchBlockTimeMs(long height) {
    return 1_000 * height + chainId;
  }

  @Override
  public StatePage readState(StateQuery query) {
    readListener.run();
    NavigableMap<String, KeyChange> state = new TreeMap<>();
    long height = query.height().orElseThrow();
    if (height < firstStateHeight || isKeyMissing) {
      throw new LedgerException(ErrorCode.UNAVAILABLE, "no peer serves that state");
    }
    blocks.stream()
        .limit(height + 1)
        .flatMap(List::stream)
        .flatMap(content -> content.changes().stream())
        .filter(change -> change.kind() != KeyChange.Kind.ADD)
        .forEach(change -> state.put(change.key(), change));
    List<StatePage.Row> rows =
        state.tailMap(query.cursor(), false).values().stream()
            .filter(change -> change.kind() == KeyChange.Kind.WRITE)
            .filter(change -> change.key().startsWith(query.keyPrefix()))
            .limit(PAGE_ROW_COUNT)
            .map(
                change ->
                    new StatePage.Row(
                        change.key(), ByteString.EMPTY, formatRecord(change).record()))
            .toList();
    return new StatePage(height, rows, rows.size() < PAGE_ROW_COUNT ? "" : rows.getLast().key());
  }

  @Override
  public Events openEvents(EventCursor startCursor) {
    return new Events() {
      private EventCursor cursor = startCursor;

      @Override
      public Optional<LedgerEvent> pollEvent(Duration timeout) {
        readListener.run();
        int height = (int) cursor.height() + (cursor.isEndOfBlock() ? 1 : 0);
        int index = cursor.isEndOfBlock() ? 0 : cursor.index() + 1;
        if (height >= blocks.size()) {
          LockSupport.parkNanos(timeout.toNanos());
          return Optional.empty();
        }
        List<TransactionContent> block = blocks.get(height);
        cursor =
            index + 1 >= block.size()
                ? EventCursor.atEndOfBlock(height)
                : new EventCursor(height, index);
        return block.stream()
            .skip(index)
            .findFirst()
            .map(
                content ->
                    new LedgerEvent(
                        new EventCursor(height, index), 1_000L * height, formatRecords(content)));
      }

      @Override
      public EventCursor getCursor() {
        return cursor;
      }

      @Override
      public OptionalLong findBlockTimeMs() {
        return OptionalLong.of(fetchBlockTimeMs(cursor.height()));
      }

      @Override
      public boolean hasUnrevealedSecret() {
        return isKeyMissing;
      }

      @Override
      public Optional<Hash> findBlockHash() {
        return Optional.of(fetchBlockHash(cursor.height(), fetchHeight()));
      }

      @Override
      public Optional<String> findFailure() {
        return Optional.empty();
      }

      @Override
      public void close() {}
    };
  }

  private TransactionContent formatRecords(TransactionContent content) {
    return createTransaction(
        content.reference(),
        content.returnValue(),
        content.changes().stream().map(this::formatRecord).toList());
  }

  private KeyChange formatRecord(KeyChange change) {
    String json = change.record();
    return json == null || change.kind() != KeyChange.Kind.WRITE
        ? change
        : createWrite(change.key(), version.formatter().apply(json));
  }
}
