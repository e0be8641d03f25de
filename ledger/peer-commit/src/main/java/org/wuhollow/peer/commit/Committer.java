package org.wuhollow.peer.commit;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.peer.concurrent.StageMetrics;
import org.wuhollow.peer.ledger.CommitListener;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.validate.ValidatedBlock;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Commits all waiting blocks as one group: one sync of the log, one write to the state store, and
 * only then publication. A block that the log holds already is a replay, and must reproduce the
 * stored commit hash.
 */
final class Committer {
  private final LedgerStorage storage;
  private final PublishedState published;
  private final HeightPins pins;
  private final PipelineBudget budget;
  private final long stateFlushIntervalBytes;
  private final BlockingQueue<ValidatedBlock> pendingBlocks = new LinkedBlockingQueue<>();
  private final List<CommitListener> listeners = new CopyOnWriteArrayList<>();
  private final Map<Integer, Counter> counterByFlagNumber = new HashMap<>();
  private final StageMetrics logMetrics;
  private final StageMetrics applyMetrics;
  private final StageMetrics notifyMetrics;
  private long unflushedBytes;

  Committer(
      LedgerStorage storage,
      PublishedState published,
      HeightPins pins,
      PipelineBudget budget,
      LedgerSettings settings,
      MeterRegistry meters) {
    this.storage = storage;
    this.published = published;
    this.pins = pins;
    this.budget = budget;
    this.stateFlushIntervalBytes = settings.stateFlushIntervalBytes();
    unflushedBytes = settings.stateFlushOffsetBytes();
    logMetrics = new StageMetrics(meters, "log");
    applyMetrics = new StageMetrics(meters, "apply");
    notifyMetrics = new StageMetrics(meters, "notify");
    StageMetrics.registerQueue(meters, "commit", pendingBlocks::size);
    for (ValidityFlag flag : ValidityFlag.values()) {
      if (flag != ValidityFlag.UNRECOGNIZED && flag != ValidityFlag.VALIDITY_FLAG_UNSPECIFIED) {
        counterByFlagNumber.put(
            flag.getNumber(), meters.counter("wuhollow.transactions", "flag", flag.name()));
      }
    }
  }

  void addListener(CommitListener listener) {
    listeners.add(listener);
  }

  void submitBlock(ValidatedBlock block) {
    pendingBlocks.add(block);
  }

  /** Runs until the thread is interrupted. */
  void commitBlocks() throws InterruptedException {
    while (true) {
      List<ValidatedBlock> group = new ArrayList<>();
      group.add(pendingBlocks.take());
      long firstHeight = group.getFirst().height();
      pendingBlocks.drainTo(
          group, Math.clamp(pins.getGroupLimit(firstHeight) - firstHeight, 0, Integer.MAX_VALUE));
      long startNanos = System.nanoTime();
      makeDurable(group);
      startNanos = logMetrics.recordSince(startNanos);
      applyAndPublish(group);
      pins.completePins();
      startNanos = applyMetrics.recordSince(startNanos);
      group.forEach(this::announceBlock);
      notifyMetrics.recordSince(startNanos);
    }
  }

  private void makeDurable(List<ValidatedBlock> group) {
    BlockLog blockLog = storage.blockLog();
    for (ValidatedBlock block : group) {
      if (block.height() > blockLog.getLastHeight()) {
        blockLog.appendBlock(block.height(), block.storedBlock());
        countFlags(block);
      } else if (!blockLog.readBlock(block.height()).equals(block.storedBlock())) {
        throw new StateDamagedException(
            "validating stored block " + block.height() + " again gives another result", null);
      }
    }
    blockLog.sync();
    for (ValidatedBlock block : group) {
      VerifiedBlock source = block.source();
      storage.blockHashes().writeHash(block.height(), source.blockHash());
      if (source.isConfigurationBlock()) {
        storage
            .configurations()
            .appendUpdate(
                block.height(), source.block().getPayloads(0), source.nextConfiguration());
      }
    }
  }

  private void applyAndPublish(List<ValidatedBlock> group) {
    ChainHead head = published.getHead();
    try {
      for (ValidatedBlock block : group) {
        VerifiedBlock source = block.source();
        head =
            new ChainHead(
                source.height(),
                source.block().getSignedHeader(),
                source.blockHash(),
                block.commitHash(),
                source.nextConfiguration());
        storage.stateStore().apply(block.changes(), Savepoint.of(head).encode());
        unflushedBytes += PipelineBudget.getChargedBytes(source.block());
      }
      published.publish(head, storage.stateStore().createSnapshot());
      if (unflushedBytes >= stateFlushIntervalBytes) {
        unflushedBytes = 0;
        storage.stateStore().startFlush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the state store: " + e.getMessage(), e);
    }
  }

  private void announceBlock(ValidatedBlock block) {
    CommittedBlock committed = block.committed();
    listeners.forEach(listener -> listener.onBlockCommitted(committed));
    for (CommittedTransaction transaction : committed.transactions()) {
      if (ValidityFlags.isFinal(transaction.flag())) {
        storage.statusIndex().addEntry(transaction.id(), block.height(), transaction.index());
      }
    }
    storage.finishIndexing(block.height());
    storage.duplicateIndex().saveThrough(block.height(), block.commitHash());
    budget.release(block.source().block());
  }

  private void countFlags(ValidatedBlock block) {
    int[] countByFlagNumber = new int[Byte.MAX_VALUE];
    for (byte flagNumber : block.storedBlock().getFlags().toByteArray()) {
      countByFlagNumber[flagNumber]++;
    }
    counterByFlagNumber.forEach((number, counter) -> counter.increment(countByFlagNumber[number]));
  }
}
