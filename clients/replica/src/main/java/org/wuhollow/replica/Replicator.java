package org.wuhollow.replica;

import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.contract.RecordType;
import org.wuhollow.replica.LedgerSource.ContractVersion;

/**
 * Keeps a database in step with the ledger. The database holds all of its state, so a crash, a lost
 * connection and a contract's upgrade have one remedy: a new session that starts from there.
 */
public final class Replicator {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(60);

  /** For the statements that read or change a whole table. */
  private static final int SETUP_TIMEOUT_FACTOR = 60;

  private static final int MAX_TIMEOUT_DOUBLINGS = 6;

  /**
   * The heights to replicate.
   *
   * @param startHeight whose state a new replica loads, or empty for the current one
   * @param endHeight after which {@link #replicate} returns
   */
  public record Range(OptionalLong startHeight, long endHeight) {}

  private final LedgerSource ledger;
  private final DatabaseAddress address;
  private final Range range;
  private final Consumer<String> progressConsumer;
  private final Duration statementTimeout;
  private boolean hasConnected;

  /** Doubles the timeout until a batch commits, since the database may just be that slow. */
  private int timeoutCount;

  /** {@code reader} must have been opened with {@code client}. */
  public Replicator(
      LedgerClient client,
      LedgerReader reader,
      ClientIdentity identity,
      DatabaseAddress address,
      Range range,
      Consumer<String> progressConsumer) {
    this(
        new ReaderSource(client, reader, identity),
        address,
        range,
        progressConsumer,
        STATEMENT_TIMEOUT);
  }

  Replicator(
      LedgerSource ledger,
      DatabaseAddress address,
      Range range,
      Consumer<String> progressConsumer,
      Duration statementTimeout) {
    this.statementTimeout = statementTimeout;
    this.ledger = ledger;
    this.address = address;
    this.range = range;
    this.progressConsumer = progressConsumer;
  }

  /**
   * Returns the replica's height once it has reached the end of the range. It waits for peers, for
   * another replicator to stop, and for a database that it has reached before.
   *
   * @throws ReplicaException if the database refuses it, or is another member's replica
   * @throws LedgerException if the peers refuse it
   */
  public long replicate() throws InterruptedException {
    try (var progress = new ProgressReporter(ledger, progressConsumer)) {
      while (true) {
        try (Database database = Database.open(address, getTimeout())) {
          hasConnected = true;
          OptionalLong height = runSession(database, progress);
          if (height.isPresent()) {
            return height.getAsLong();
          }
          continue;
        } catch (SQLException e) {
          String message = "database " + address + ": " + e.getMessage();
          if (!hasConnected || !Database.isTransient(e)) {
            throw new ReplicaException(message);
          }
          timeoutCount += e instanceof SQLTimeoutException ? 1 : 0;
          progress.reportFailure("Reconnecting to " + message);
        } catch (LedgerException e) {
          if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.OVERLOADED) {
            throw e;
          }
          progress.reportFailure("Waiting for a peer: " + e.getMessage());
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private Duration getTimeout() {
    return statementTimeout.multipliedBy(1L << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLINGS));
  }

  /** Returns empty if a contract or a member's name has changed, or a load is still pending. */
  private OptionalLong runSession(Database database, ProgressReporter progress)
      throws SQLException, InterruptedException {
    Optional<ReplicaPosition> stored = awaitLock(database, progress);
    long ledgerHeight = ledger.fetchHeight();
    ledger.prepareSession();
    ReplicaPosition position =
        stored.isPresent()
            ? stored.get()
            : ReplicaPosition.createPosition(
                database, ledger.getOwner(), chooseStart(ledgerHeight));
    position.checkChain(ledger, ledgerHeight);
    var loader = new StateLoader(database, position, ledger, progress);
    Map<Integer, String> memberNames = ledger.getMemberNames();
    database.setTimeout(getTimeout().multipliedBy(SETUP_TIMEOUT_FACTOR));
    List<ContractVersion> contracts = ledger.listContracts();
    Map<String, List<RecordTable>> tablesByContract = new LinkedHashMap<>();
    for (ContractVersion contract : contracts) {
      tablesByContract.put(contract.name(), updateSchema(database, loader, contract));
    }
    IncompleteRecords.createTable(database);
    new MemberNameUpdater(database, loader, ledger)
        .updateNames(
            memberNames,
            tablesByContract.values().stream().flatMap(List::stream).toList(),
            stored.isEmpty());
    database.setTimeout(getTimeout());
    database.commit();
    progress.reportStatus("Replicating to " + address + " from height " + position.getHeight());

    OptionalLong loadHeight = completeLoads(loader, tablesByContract);
    if (loadHeight.isEmpty()) {
      createIndexes(database, tablesByContract);
    }
    database.commit();
    long startHeight = position.getHeight();
    try (LedgerSource.Events events = ledger.openEvents(position.getCursor())) {
      boolean isDone =
          new EventApplier(database, position, progress, ledger, tablesByContract)
              .applyEvents(
                  events,
                  loadHeight.orElse(range.endHeight()),
                  () ->
                      ledger.listContracts().equals(contracts)
                          && ledger.getMemberNames().equals(memberNames));
      return isDone && loadHeight.isEmpty()
          ? OptionalLong.of(position.getHeight())
          : OptionalLong.empty();
    } finally {
      timeoutCount = position.getHeight() > startHeight ? 0 : timeoutCount;
    }
  }

  /**
   * Returns a later height at which to try again if no peer serves the state at the replica's.
   * After an upgrade, a peer with offline blocks has it only from the height of its new history on.
   */
  private OptionalLong completeLoads(
      StateLoader loader, Map<String, List<RecordTable>> tablesByContract) throws SQLException {
    try {
      loader.completeLoads(tablesByContract);
      return OptionalLong.empty();
    } catch (LedgerException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE || !loader.canPostponeLoads()) {
        throw e;
      }
      long height = Math.min(ledger.fetchHeight(), range.endHeight());
      if (height <= loader.position().getHeight()) {
        throw e;
      }
      loader
          .progress()
          .reportFailure("Loading at height " + height + " instead: " + e.getMessage());
      loader.restartLoads();
      return OptionalLong.of(height);
    }
  }

  private void createIndexes(Database database, Map<String, List<RecordTable>> tablesByContract)
      throws SQLException {
    database.setTimeout(getTimeout().multipliedBy(SETUP_TIMEOUT_FACTOR));
    for (Map.Entry<String, List<RecordTable>> entry : tablesByContract.entrySet()) {
      new SchemaUpdater(database, entry.getKey())
          .createIndexes(entry.getValue().stream().map(RecordTable::getType).toList());
    }
    database.setTimeout(getTimeout());
  }

  /** Checks the owner before it waits, so that a wrong database is refused at once. */
  private Optional<ReplicaPosition> awaitLock(Database database, ProgressReporter progress)
      throws SQLException, InterruptedException {
    while (true) {
      boolean isLocked = ReplicaPosition.tryLock(database);
      Optional<ReplicaPosition> position =
          ReplicaPosition.findPosition(database, ledger.getOwner());
      database.commit();
      if (isLocked) {
        return position;
      }
      progress.reportStatus("Another replicator is writing to " + address + "; standing by");
      Thread.sleep(RETRY_DELAY);
    }
  }

  private long chooseStart(long ledgerHeight) {
    long height = range.startHeight().orElse(Math.min(ledgerHeight, range.endHeight()));
    long highestHeight = height > ledgerHeight ? ledger.fetchHighestHeight() : ledgerHeight;
    if (height > highestHeight) {
      throw new ReplicaException(
          "the start height, " + height + ", is above the ledger's height, " + highestHeight);
    }
    return height;
  }

  /** The peers can get a contract's JAR after its approval. */
  private List<RecordType> fetchRecordTypes(String contract) {
    try {
      return ledger.listRecordTypes(contract);
    } catch (LedgerException e) {
      throw e.getCode() == ErrorCode.REJECTED
          ? new LedgerException(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()))
          : e;
    }
  }

  private List<RecordTable> updateSchema(
      Database database, StateLoader loader, ContractVersion version) throws SQLException {
    String contract = version.name();
    List<RecordType> types = fetchRecordTypes(contract);
    var updater = new SchemaUpdater(database, contract);
    Optional<List<RecordType>> storedTypes = updater.findStoredTypes();
    if (storedTypes.isEmpty()) {
      updater.createSchema();
    }
    if (!updater.tryRaiseVersion(version.version())) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          "the peers have version "
              + version.version()
              + " of "
              + contract
              + ", but the replica a later one");
    }
    List<String> prefixes = updater.updateTables(storedTypes.orElse(List.of()), types);
    if (storedTypes.isPresent()) {
      for (String prefix : prefixes) {
        loader.scheduleLoad(contract, prefix);
      }
    } else {
      loader.scheduleLoad(contract, "");
    }
    return types.stream().map(type -> new RecordTable(contract, type)).toList();
  }
}
