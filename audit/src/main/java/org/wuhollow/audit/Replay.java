package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.validate.BlockContext;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.audit.validate.Candidate;
import org.wuhollow.audit.validate.Epoch;
import org.wuhollow.audit.validate.StatefulValidator;
import org.wuhollow.audit.validate.StatelessValidator;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/** Re-validates the chain: stage 1 ahead on an executor, and stage 2 on the calling thread. */
final class Replay {
  private static final long PROGRESS_INTERVAL_NS = Duration.ofSeconds(5).toNanos();

  /** What every peer must have stored at a height, and the epoch whose orderers sign it. */
  record ExpectedBlock(BlockVerdict verdict, Epoch epoch) {}

  /** A block after stage 1. */
  private record PreparedBlock(
      ChainReader.ChainBlock block, List<StatefulValidator.LocatedCandidate> candidates) {}

  private final StatelessValidator statelessValidator;
  private final StatefulValidator statefulValidator;
  private final List<AuditObserver> observers;
  private final Findings findings;
  private final List<ExpectedBlock> expectedBlocks = new ArrayList<>();
  private final Map<ValidityFlag, Long> flagCounts = new EnumMap<>(ValidityFlag.class);

  /** Starts {@code observers} at height 0. */
  Replay(
      Epoch genesisEpoch,
      ReplayState state,
      SignatureVerifier verifier,
      List<AuditObserver> observers,
      Findings findings) {
    ByteString networkId = genesisEpoch.getHash();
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
    ReadAhead<PreparedBlock> blocks = new ReadAhead<>(() -> readTask(chain), executor);
    for (PreparedBlock block = takeBlock(blocks); block != null; block = takeBlock(blocks)) {
      commitBlock(block);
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

  private ReadAhead.@Nullable Task<PreparedBlock> readTask(ChainReader chain) throws IOException {
    ChainReader.ChainBlock block = chain.readBlock();
    return block == null
        ? null
        : new ReadAhead.Task<>(
            block.payloads().stream().mapToLong(ByteString::size).sum(), () -> prepareBlock(block));
  }

  private PreparedBlock prepareBlock(ChainReader.ChainBlock block) {
    List<Candidate> candidates =
        statelessValidator.validateBatches(block.context(), block.payloads());
    return new PreparedBlock(block, statefulValidator.locateKeys(candidates));
  }

  /** Returns null at the chain's end, or at a block that cannot be validated. */
  private @Nullable PreparedBlock takeBlock(ReadAhead<PreparedBlock> blocks) throws IOException {
    try {
      return blocks.takeResult();
    } catch (BadDataException e) {
      findings.addFailure(
          null,
          (long) expectedBlocks.size(),
          "the orderers signed a malformed batch: " + e.getMessage());
      return null;
    }
  }

  private void commitBlock(PreparedBlock prepared) {
    BlockContext context = prepared.block.context();
    Header header = context.header();
    expectedBlocks.add(
        new ExpectedBlock(
            statefulValidator.commitBlock(context, prepared.candidates, this::publishTransaction),
            context.epoch()));
    for (AuditObserver observer : observers) {
      if (header.isConfiguration()) {
        observer.onConfiguration(prepared.block.nextEpoch().getConfiguration());
      }
      observer.onBlockEnd(header.height());
    }
  }

  private void publishTransaction(ValidatedTransaction transaction) {
    flagCounts.merge(transaction.verdict().flag(), 1L, Long::sum);
    observers.forEach(observer -> observer.onTransaction(transaction));
  }
}
