package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.peer.concurrent.StageMetrics;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * Validates blocks ahead of their commit. A pool runs stage 1 and prefetches the state for slices
 * of any submitted block; one thread runs stage 2 in order. The submitter bounds the blocks in
 * flight.
 */
public final class ValidationPipeline implements AutoCloseable {
  /** Large enough to amortize a hand-off, and small enough to spread one block over the cores. */
  private static final int SLICE_TRANSACTIONS = 128;

  /**
   * A backlog waits encoded. Decoded, it is three times as large, leaves the processor's caches,
   * and is copied by every garbage collection.
   */
  private static final int STARTED_TRANSACTIONS_PER_THREAD = 1500;

  /** One for each of stage 1, stage 2 and the commit. */
  private static final int MIN_STARTED_BLOCKS = 3;

  /** {@code floorHeight} is at most the height of any snapshot that the slices read. */
  private record PendingBlock(VerifiedBlock block, long floorHeight, List<Future<Slice>> slices) {}

  private final Supplier<StateSnapshot> snapshots;
  private final BlockValidator blockValidator;
  private final Consumer<ValidatedBlock> onValidated;
  private final EndorsementVerifier endorsementVerifier = new EndorsementVerifier();
  private final BlockingQueue<PendingBlock> pendingBlocks = new LinkedBlockingQueue<>();
  private final Deque<Slice> freeSlices = new ConcurrentLinkedDeque<>();
  private final ExecutorService pool;
  private final Thread sequentialThread;
  private final StageMetrics statelessMetrics;
  private final StageMetrics prefetchMetrics;
  private final StageMetrics statefulMetrics;
  private final int maxStartedTransactions;
  private final Deque<VerifiedBlock> waitingBlocks = new ArrayDeque<>();

  /** One element per block that has entered stage 1 and is not committed. */
  private final Deque<Integer> startedTransactionCounts = new ArrayDeque<>();

  private int startedTransactionCount;
  private long committedHeight;

  /** The horizon of the last started block. */
  private long horizon;

  private long maxExpiryHeight;

  /**
   * Starts the threads.
   *
   * @param commitHash the commit hash before the first submitted block
   * @param horizon the horizon of the block before the first submitted one
   * @param maxExpiryHeight the highest expiry height that a block up to that one admits
   * @param snapshots returns the latest committed state
   */
  public ValidationPipeline(
      Hash commitHash,
      long horizon,
      long maxExpiryHeight,
      Supplier<StateSnapshot> snapshots,
      DuplicateIndex duplicateIndex,
      int threadCount,
      MeterRegistry meters,
      Consumer<ValidatedBlock> onValidated,
      Consumer<Throwable> onFatalError) {

    this.horizon = horizon;
    this.maxExpiryHeight = maxExpiryHeight;
    maxStartedTransactions = threadCount * STARTED_TRANSACTIONS_PER_THREAD;
    this.snapshots = snapshots;
    blockValidator = new BlockValidator(commitHash, duplicateIndex);
    this.onValidated = onValidated;
    statelessMetrics = new StageMetrics(meters, "stateless");
    prefetchMetrics = new StageMetrics(meters, "prefetch");
    statefulMetrics = new StageMetrics(meters, "stateful");
    StageMetrics.registerQueue(meters, "validate", this::countUnvalidatedBlocks);
    FunctionCounter.builder(
            "wuhollow.endorsement.verifications",
            endorsementVerifier,
            EndorsementVerifier::getVerificationCount)
        .register(meters);
    pool = Threads.createPool("validate", threadCount);
    sequentialThread = Threads.createLoop("validate-in-order", this::validateBlocks, onFatalError);
    sequentialThread.start();
  }

  public synchronized void submitBlock(VerifiedBlock block) {
    waitingBlocks.add(block);
    startWaitingBlocks();
  }

  /** Called once for each submitted block, in order, when the snapshots have reached it. */
  public synchronized void finishBlock(long height) {
    committedHeight = height;
    startedTransactionCount -= startedTransactionCounts.remove();
    startWaitingBlocks();
  }

  private synchronized int countUnvalidatedBlocks() {
    return waitingBlocks.size() + pendingBlocks.size();
  }

  private void startWaitingBlocks() {
    while (!waitingBlocks.isEmpty()
        && !pool.isShutdown()
        && (startedTransactionCounts.size() < MIN_STARTED_BLOCKS
            || startedTransactionCount < maxStartedTransactions)) {
      startBlock(waitingBlocks.remove());
    }
  }

  private void startBlock(VerifiedBlock block) {
    NetworkConfiguration configuration = block.configuration();
    horizon =
        Horizons.computeHorizon(
            horizon,
            block.height(),
            configuration.getRulesVersion(),
            configuration.getLimits().getExpiryWindowBlocks());
    maxExpiryHeight =
        Horizons.computeMaxExpiryHeight(
            maxExpiryHeight,
            block.height(),
            configuration.getRulesVersion(),
            configuration.getLimits().getExpiryWindowBlocks());
    var validator = new StatelessValidator(block, horizon, maxExpiryHeight, endorsementVerifier);
    List<Future<Slice>> slices = new ArrayList<>();
    List<ByteString> bundles = block.bundles();
    int transactionCount = 0;
    int sliceStart = 0;
    int sliceTransactionCount = 0;
    for (int i = 0; i < bundles.size(); i++) {
      sliceTransactionCount += Bundle.readTransactionCount(bundles.get(i));
      if (sliceTransactionCount >= SLICE_TRANSACTIONS || i == bundles.size() - 1) {
        List<ByteString> slice = bundles.subList(sliceStart, i + 1);
        slices.add(pool.submit(() -> prepareSlice(validator, slice)));
        transactionCount += sliceTransactionCount;
        sliceStart = i + 1;
        sliceTransactionCount = 0;
      }
    }
    startedTransactionCounts.add(transactionCount);
    startedTransactionCount += transactionCount;
    pendingBlocks.add(new PendingBlock(block, committedHeight, slices));
  }

  /** Abandons the blocks in flight. */
  @Override
  public void close() {
    Threads.stopLoop(sequentialThread);
    synchronized (this) {
      pool.shutdownNow();
    }
    pool.close();
  }

  private Slice prepareSlice(StatelessValidator validator, List<ByteString> bundles) {
    long startNanos = System.nanoTime();
    Slice slice = Objects.requireNonNullElseGet(freeSlices.poll(), Slice::new);
    bundles.forEach(bundle -> validator.validateBundle(bundle, slice));
    startNanos = statelessMetrics.recordSince(startNanos);
    try (StateSnapshot snapshot = snapshots.get()) {
      slice.prefetchKeys(snapshot);
    }
    prefetchMetrics.recordSince(startNanos);
    return slice;
  }

  private void validateBlocks() throws InterruptedException {
    while (true) {
      onValidated.accept(validateBlock(pendingBlocks.take()));
    }
  }

  private ValidatedBlock validateBlock(PendingBlock pending) throws InterruptedException {
    List<Slice> slices = new ArrayList<>();
    // Last first: the pool runs slices in order, so this thread is usually woken only once.
    for (Future<Slice> slice : pending.slices().reversed()) {
      slices.add(awaitSlice(slice));
    }
    long startNanos = System.nanoTime();

    try (StateSnapshot snapshot = snapshots.get()) {
      ValidatedBlock validated =
          blockValidator.validateBlock(
              pending.block(), slices.reversed(), snapshot, pending.floorHeight());
      for (Slice slice : slices) {
        if (slice.clearForReuse()) {
          freeSlices.push(slice);
        }
      }
      statefulMetrics.recordSince(startNanos);
      return validated;
    }
  }

  private static Slice awaitSlice(Future<Slice> slice) throws InterruptedException {
    try {
      return slice.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("stage 1 failed", e.getCause());
    }
  }
}
