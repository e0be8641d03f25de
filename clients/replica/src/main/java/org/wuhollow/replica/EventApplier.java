package org.wuhollow.replica;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.LedgerEvent;

/** Applies events in batches. A transaction of the database has whole blocks and their height. */
final class EventApplier {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  /** A commit costs about as much as a few hundred transactions. */
  private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(200);

  /** An idle replica also commits, which shows that it runs, and keeps its session. */
  private static final Duration MAX_COMMIT_INTERVAL = Duration.ofSeconds(2);

  /** Two batches exist at a time, and each is copied while it is written. */
  private static final long MAX_BATCH_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 16, 32 << 20);

  private final Database database;
  private final ReplicaPosition position;
  private final ProgressReporter progress;
  private final Map<String, List<RecordTable>> tablesByContract;
  private final IncompleteRecords incompleteRecords;
  private Batch batch;
  private long commitNanos = System.nanoTime();

  // What has been read since the last commit.
  private long uncommittedBytes;
  private int uncommittedCount;
  private OptionalLong oldestTimeMs = OptionalLong.empty();

  EventApplier(
      Database database,
      ReplicaPosition position,
      ProgressReporter progress,
      LedgerSource ledger,
      Map<String, List<RecordTable>> tablesByContract) {
    this.database = database;
    this.position = position;
    this.progress = progress;
    this.tablesByContract = tablesByContract;
    incompleteRecords = new IncompleteRecords(database, ledger, tablesByContract);
    batch = new Batch(tablesByContract);
  }

  /**
   * Returns true once {@code endHeight} is committed. Returns false, with an open transaction to
   * discard, once {@code isSchemaCurrent} does.
   */
  boolean applyEvents(LedgerSource.Events events, long endHeight, BooleanSupplier isSchemaCurrent)
      throws SQLException {
    long writtenHeight = position.getHeight();
    try (var writer = new BackgroundWriter()) {
      while (writtenHeight < endHeight) {
        readEvent(events);
        EventCursor cursor = events.getCursor();
        boolean isCommit =
            cursor.isEndOfBlock() && isCommitDue(cursor, writtenHeight, endHeight, writer);
        if (!isCommit && batch.estimateBytes() < MAX_BATCH_BYTES) {
          continue;
        }
        if (!isSchemaCurrent.getAsBoolean()) {
          return false;
        }
        writer.startWrite(
            isCommit
                ? takeCommit(
                    events.findBlockHash().map(cursor::withBlockHash).orElse(cursor),
                    events.findBlockTimeMs())
                : takeBatch());
        writtenHeight = isCommit ? cursor.height() : writtenHeight;
      }
      writer.awaitWrite();
      return true;
    }
  }

  private void readEvent(LedgerSource.Events events) {
    Optional<LedgerEvent> event = events.pollEvent(POLL_TIMEOUT);
    if (event.isEmpty()) {
      events
          .findFailure()
          .ifPresent(failure -> progress.reportFailure("Waiting for a peer: " + failure));
      return;
    }
    batch.addEvent(event.get());
    if (events.hasUnrevealedSecret()) {
      batch.markIncomplete(event.get());
    }
    if (uncommittedCount++ == 0) {
      oldestTimeMs = OptionalLong.of(event.get().timeMs());
    }
  }

  private boolean isCommitDue(
      EventCursor cursor, long writtenHeight, long endHeight, BackgroundWriter writer) {
    Duration interval = cursor.height() > writtenHeight ? MIN_COMMIT_INTERVAL : MAX_COMMIT_INTERVAL;
    return cursor.height() >= endHeight
        || uncommittedBytes + batch.estimateBytes() >= MAX_BATCH_BYTES
        || (writer.isIdle() && System.nanoTime() - commitNanos >= interval.toNanos());
  }

  private BackgroundWriter.Write takeBatch() {
    Batch taken = batch;
    uncommittedBytes += taken.estimateBytes();
    batch = new Batch(tablesByContract);
    return () -> taken.writeRows(database);
  }

  private BackgroundWriter.Write takeCommit(EventCursor cursor, OptionalLong blockTimeMs) {
    BackgroundWriter.Write rows = takeBatch();
    int transactionCount = uncommittedCount;
    OptionalLong firstTimeMs = oldestTimeMs;
    uncommittedBytes = 0;
    uncommittedCount = 0;
    oldestTimeMs = OptionalLong.empty();
    commitNanos = System.nanoTime();
    return () -> {
      rows.run();
      incompleteRecords.retryIfDue(cursor.height());
      position.commitHeight(cursor, blockTimeMs, progress.getLedgerHeight());
      progress.recordCommit(cursor.height(), transactionCount, firstTimeMs);
    };
  }
}
