package org.wuhollow.consensus.bft.store;

import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/**
 * What a replica must remember: its view, its lock, the undecided entries and equivocation proofs.
 * A change is visible at once; a message that depends on it waits for {@link #runWhenDurable}.
 *
 * <p>Votes are not stored, because a replica never votes again in a view that it entered before a
 * restart.
 */
public final class ReplicaStore implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStore.class);
  private static final int VIEW_RECORD = 1;
  private static final int LOCK_RECORD = 2;
  private static final int ENTRY_RECORD = 3;
  private static final int EQUIVOCATION_RECORD = 4;

  private final SegmentedLog writeAheadLog;
  private final DecisionLog decisionLog;
  private final GroupCommit groupCommit;
  private final int checkpointIntervalRecords;

  /** Never decreases in view. */
  private Certificate viewCertificate = Certificate.ORIGIN;

  /** The highest prepare certificate seen. Never decreases in rank. */
  private Certificate lock = Certificate.ORIGIN;

  /** Can hold competing branches, because a later view may choose an earlier view's lock. */
  private final Map<EntryId, Entry> undecidedEntries = new LinkedHashMap<>();

  private final Map<Integer, Equivocation> equivocations = new TreeMap<>();
  private long nextCheckpointIndex;
  private long retainedSequence;

  /** Held during blocking I/O, so that closing cannot fail an fsync in flight. */
  private final Object ioLock = new Object();

  private boolean isClosed;

  /**
   * Opens or creates the logs. Damaged records are skipped, which at worst equals an older disk.
   */
  public ReplicaStore(
      FileSystem fileSystem,
      Path directory,
      Scheduler scheduler,
      long segmentBytes,
      int checkpointIntervalRecords) {
    LogOptions options =
        LogOptions.startingAt(1).withSegmentBytes(segmentBytes).withDamagedRecordSkipping();
    this.writeAheadLog = SegmentedLog.open(fileSystem, directory.resolve("wal"), options);
    this.decisionLog =
        new DecisionLog(SegmentedLog.open(fileSystem, directory.resolve("decisions"), options));
    this.groupCommit = new GroupCommit(scheduler, this::prepareSync);
    this.checkpointIntervalRecords = checkpointIntervalRecords;
    this.nextCheckpointIndex = writeAheadLog.getFirstIndex() + checkpointIntervalRecords;
    for (long index = writeAheadLog.getFirstIndex();
        index < writeAheadLog.getNextIndex();
        index++) {
      replayRecord(index);
    }
    if (lock.getView() > getView()) {
      viewCertificate = lock; // The record of that view is damaged.
    }
  }

  public long getView() {
    return Math.max(Membership.FIRST_VIEW, viewCertificate.getView());
  }

  public Certificate getViewCertificate() {
    return viewCertificate;
  }

  public Certificate getLock() {
    return lock;
  }

  public DecisionLog getDecisionLog() {
    return decisionLog;
  }

  public Map<Integer, Equivocation> getEquivocations() {
    return Collections.unmodifiableMap(equivocations);
  }

  public @Nullable Entry findUndecidedEntry(EntryId id) {
    return undecidedEntries.get(id);
  }

  /** Returns whether the certificate's view is higher than the current one, and enters it if so. */
  public boolean raiseView(Certificate certificate) {
    if (certificate.getView() <= getView()) {
      return false;
    }
    viewCertificate = certificate;
    appendRecord(VIEW_RECORD, certificate::encode);
    return true;
  }

  /** Has no effect unless the prepare certificate ranks above the lock. */
  public void raiseLock(Certificate certificate) {
    if (certificate.getRank().isAbove(lock.getRank())) {
      lock = certificate;
      appendRecord(LOCK_RECORD, certificate::encode);
    }
  }

  public void addEntry(Entry entry) {
    if (undecidedEntries.putIfAbsent(entry.id(), entry) == null) {
      appendRecord(ENTRY_RECORD, entry::encode);
    }
  }

  public void removeEntries(Predicate<Entry> isObsolete) {
    undecidedEntries.values().removeIf(isObsolete);
  }

  /** Returns whether this is the first proof against its orderer, and keeps it if so. */
  public boolean addEquivocation(Equivocation proof) {
    if (equivocations.putIfAbsent(proof.getOrdererId(), proof) != null) {
      return false;
    }
    appendEquivocation(proof);
    return true;
  }

  /** Records a chain, oldest first, whose last entry {@code commit} certifies. */
  public void appendDecisions(List<Entry> entries, Certificate commit) {
    for (Entry entry : entries) {
      boolean isLast = entry.id().equals(commit.getEntryId());
      decisionLog.append(new DecisionLog.Decision(entry, isLast ? commit : Certificate.ORIGIN));
    }
    continueAfter(commit.getSequence());
  }

  /** Forgets the undecided entries up to {@code decidedSequence}, and expects the next decision. */
  public void continueAfter(long decidedSequence) {
    decisionLog.continueAt(decidedSequence + 1);
    removeEntries(entry -> entry.getSequence() <= decidedSequence);
  }

  /** Lets the next checkpoint delete decisions below {@code sequence}. */
  public void setRetainedSequence(long sequence) {
    retainedSequence = Math.max(retainedSequence, sequence);
  }

  /** Runs the action after all changes so far are durable, and never inside this call. */
  public void runWhenDurable(Runnable action) {
    groupCommit.runWhenDurable(action);
  }

  @Override
  public void close() {
    synchronized (ioLock) {
      isClosed = true;
      try (writeAheadLog) {
        decisionLog.close();
      }
    }
  }

  private Scheduler.BlockingOperation prepareSync() {
    long checkpointIndex = writeAheadLog.getNextIndex();
    if (checkpointIndex < nextCheckpointIndex) {
      return () -> runUnlessClosed(writeAheadLog::sync);
    }
    appendCheckpoint(undecidedEntries.values());
    nextCheckpointIndex = writeAheadLog.getNextIndex() + checkpointIntervalRecords;
    long firstRetainedSequence = retainedSequence;
    return () ->
        runUnlessClosed(
            () -> {
              // The decisions must be durable before their entries leave the write-ahead log.
              decisionLog.syncAndPrune(firstRetainedSequence);
              writeAheadLog.sync();
              writeAheadLog.deletePrefix(checkpointIndex);
            });
  }

  /** Writes the whole state again, which makes all earlier records obsolete. */
  private void appendCheckpoint(Collection<Entry> entries) {
    appendRecord(VIEW_RECORD, viewCertificate::encode);
    appendRecord(LOCK_RECORD, lock::encode);
    entries.forEach(entry -> appendRecord(ENTRY_RECORD, entry::encode));
    equivocations.values().forEach(this::appendEquivocation);
  }

  private void runUnlessClosed(Runnable operation) {
    synchronized (ioLock) {
      if (!isClosed) {
        operation.run();
      }
    }
  }

  private void appendEquivocation(Equivocation proof) {
    appendRecord(
        EQUIVOCATION_RECORD,
        writer -> {
          proof.first().encode(writer);
          proof.second().encode(writer);
        });
  }

  private void appendRecord(int type, Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter(512).writeByte(type);
    encoder.accept(writer);
    writeAheadLog.append(writer.asByteBuffer());
    groupCommit.recordWrite();
  }

  private void replayRecord(long index) {
    try {
      applyRecord(new ByteReader(writeAheadLog.read(index)));
    } catch (DamagedLogException e) {
      LOGGER.warn("{}; the rejoin recovers its content from other orderers", e.getMessage());
    } catch (MalformedDataException e) {
      throw writeAheadLog.describeMalformedRecord(index, e);
    }
  }

  private void applyRecord(ByteReader reader) {
    int type = reader.readByte();
    switch (type) {
      case VIEW_RECORD -> viewCertificate = Certificate.decode(reader);
      case LOCK_RECORD -> lock = Certificate.decode(reader);
      case ENTRY_RECORD -> {
        Entry entry = Entry.decode(reader);
        undecidedEntries.put(entry.id(), entry);
      }
      case EQUIVOCATION_RECORD -> {
        Equivocation proof = new Equivocation(SignedVote.decode(reader), SignedVote.decode(reader));
        equivocations.put(proof.getOrdererId(), proof);
      }
      default -> throw new MalformedDataException("unknown record type " + type);
    }
  }
}
