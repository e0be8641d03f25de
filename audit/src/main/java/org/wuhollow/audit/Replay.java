package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.audit.validate.Candidate;
import org.wuhollow.audit.validate.Epoch;
import org.wuhollow.audit.validate.StatefulValidator;
import org.wuhollow.audit.validate.StatelessValidator;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/** Re-validates the chain: stage 1 ahead on an executor, and stage 2 on the calling thread. */
final class Replay {
  /** Bounds on the blocks between the two stages; a decoded block takes ten times its size. */
  private static final int MAX_PENDING_BLOCKS = 64;

  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final long PROGRESS_INTERVAL_NS = Duration.ofSeconds(5).toNanos();

  /** What every peer must have stored at a height, and the epoch whose orderers sign it. */
  record ExpectedBlock(BlockVerdict verdict, Epoch epoch) {}

  private record PendingBlock(
      ChainReader.ChainBlock block,
      long byteCount,
      CompletableFuture<List<Candidate>> candidates,
      CompletableFuture<ReplayState.Prefetch> prefetch) {}

  private final ReplayState state;
  private final StatelessValidator statelessValidator;
  private final StatefulValidator statefulValidator;
  private final List<AuditObserver> observers;
  private final Findings findings;
  private final List<ExpectedBlock> expectedBlocks = new ArrayList<>();
  private final Map<ValidityFlag, Long> flagCounts = new EnumMap<>(ValidityFlag.class);
  private final Deque<PendingBlock> pendingBlocks = new ArrayDeque<>();
  private long pendingBytes;

  /** Starts {@code observers} at height 0. */
  Replay(
      Epoch genesisEpoch,
      ReplayState state,
      SignatureVerifier verifier,
      List<AuditObserver> observers,
      Findings findings) {
    ByteString networkId = genesisEpoch.getHash();
    this.state = state;
    this.statelessValidator = new StatelessValidator(networkId, verifier);
    this.statefulValidator = new StatefulValidator(networkId, state);
    this.observers = observers;
    this.findings = findings;
    expectedBlocks.add(
        new ExpectedBlock(
            new BlockVerdict(networkId, ByteString.EMPTY, List.of(), networkId), genesisEpoch));
    for (AuditObserver observer : observers) {
      observer.onStart(state, findings);
      observer.onConfiguration(genesisEpoch.getConfiguration());
      observer.onBlockEnd(0);
    }
  }

  /** Returns the expected blocks, indexed by height. */
  List<ExpectedBlock> validateChain(ChainReader chain, Executor executor, Consumer<String> progress)
      throws IOException {
    long lastProgressNs = System.nanoTime();
    boolean hasMoreBlocks = true;
    while (true) {
      hasMoreBlocks = hasMoreBlocks && submitBlocks(chain, executor);
      if (pendingBlocks.isEmpty() || !commitBlock(pendingBlocks.removeFirst())) {
        break;
      }
      if (System.nanoTime() - lastProgressNs > PROGRESS_INTERVAL_NS) {
        lastProgressNs = System.nanoTime();
        progress.accept(
            "re-validated block " + (expectedBlocks.size() - 1) + " of " + chain.getLastHeight());
      }
    }
    observers.forEach(observer -> observer.onFinish(expectedBlocks.size() - 1));
    return expectedBlocks;
  }

  SortedMap<String, Long> getFlagCounts() {
    SortedMap<String, Long> countsByName = new TreeMap<>();
    flagCounts.forEach((flag, count) -> countsByName.put(flag.name(), count));
    return countsByName;
  }

  /** Fills the pipeline, and returns false at the end of the chain. */
  private boolean submitBlocks(ChainReader chain, Executor executor) throws IOException {
    while (pendingBlocks.size() < MAX_PENDING_BLOCKS && pendingBytes < MAX_PENDING_BYTES) {
      ChainReader.ChainBlock block = chain.readBlock();
      if (block == null) {
        return false;
      }
      long byteCount = block.payloads().stream().mapToLong(ByteString::size).sum();
      pendingBytes += byteCount;
      CompletableFuture<List<Candidate>> candidates =
          CompletableFuture.supplyAsync(
              () ->
                  statelessValidator.validateBatches(
                      block.epoch(), block.header().height(), block.payloads()),
              executor);
      pendingBlocks.addLast(
          new PendingBlock(
              block, byteCount, candidates, candidates.thenApply(statefulValidator::prefetchKeys)));
    }
    return true;
  }

  /** Returns false if the block cannot be validated, which ends the replay. */
  private boolean commitBlock(PendingBlock pending) {
    Header header = pending.block.header();
    pendingBytes -= pending.byteCount;
    List<Candidate> candidates;
    try {
      candidates = pending.candidates.join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof BadDataException cause)) {
        throw e;
      }
      findings.addFailure(
          null, header.height(), "the orderers signed a malformed batch: " + cause.getMessage());
      return false;
    }
    state.setPrefetch(pending.prefetch.join());
    expectedBlocks.add(
        new ExpectedBlock(
            statefulValidator.commitBlock(
                header,
                pending.block.epoch().getConfiguration().getLimits(),
                candidates,
                this::publishTransaction),
            pending.block.epoch()));
    for (AuditObserver observer : observers) {
      if (header.isConfiguration()) {
        observer.onConfiguration(pending.block.nextEpoch().getConfiguration());
      }
      observer.onBlockEnd(header.height());
    }
    return true;
  }

  private void publishTransaction(ValidatedTransaction transaction) {
    flagCounts.merge(transaction.verdict().flag(), 1L, Long::sum);
    observers.forEach(observer -> observer.onTransaction(transaction));
  }
}
