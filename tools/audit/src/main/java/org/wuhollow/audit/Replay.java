package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.validate.BlockContext;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.audit.validate.Candidate;
import org.wuhollow.audit.validate.StatefulValidator;
import org.wuhollow.audit.validate.StatelessValidator;
import org.wuhollow.audit.validate.ValidatedTransaction;

/**
 * Re-validates the chain: stage 1 ahead on an executor, and stage 2 on the calling thread. It works
 * in passes, each of which fits a share of the heap.
 */
final class Replay {
  private static final long PROGRESS_INTERVAL_NS = Duration.ofSeconds(5).toNanos();
  private static final int POSITION_HEAP_BYTES = 300;
  private static final int SUBJECT_HEAP_BYTES = 40;

  /** A block after stage 1. */
  private record PreparedBlock(
      ChainReader.ChainBlock block, List<StatefulValidator.LocatedCandidate> candidates) {}

  private final ReplayState state;
  private final DelegationHistory delegations;
  private final StatelessValidator statelessValidator;
  private final StatefulValidator statefulValidator;
  private final ClientSignatureChecker signatureChecker;
  private final List<AuditObserver> observers = new ArrayList<>();
  private final StateComparison stateComparison;
  private final Findings findings;
  private final Executor executor;
  private final SortedMap<String, Long> flagCounts = new TreeMap<>();
  private ChainPosition position;
  private long lastProgressNs = System.nanoTime();
  private boolean hasChainEnded;

  /** The blocks of the current pass that have been read, and the heap of their positions. */
  private int passBlockCount;

  private long passHeapBytes;

  /** Of the blocks whose transactions the observers' deferred checks can still retain. */
  private long uncheckedBytes;

  /** Starts {@code otherObservers} at {@code start}, which {@code state} must match. */
  Replay(
      ChainPosition start,
      ReplayState state,
      DelegationHistory delegations,
      SignatureVerifier verifier,
      List<AuditObserver> otherObservers,
      StateComparison stateComparison,
      Findings findings,
      Executor executor) {
    this.position = start;
    this.state = state;
    this.delegations = delegations;
    this.stateComparison = stateComparison;
    this.findings = findings;
    this.executor = executor;
    statelessValidator = new StatelessValidator(verifier.getNetworkId(), verifier);
    statefulValidator = new StatefulValidator(start.verdict().commitHash(), state);
    signatureChecker = new ClientSignatureChecker(verifier, delegations, executor, findings);
    observers.add(signatureChecker);
    observers.addAll(otherObservers);
    for (AuditObserver observer : observers) {
      observer.onStart(state, findings);
      observer.onConfiguration(start.epoch().getConfiguration());
      observer.onBlockEnd(start.height());
    }
    stateComparison.compareAtStart(start, state);
  }

  ChainPosition getPosition() {
    return position;
  }

  DelegationHistory getDelegations() {
    return delegations;
  }

  /** Moves the changed keys and the new delegations from the heap to their stores. */
  void flushChanges() throws IOException {
    state.flushChanges();
    delegations.rows().flushChanges();
    for (AuditObserver observer : observers) {
      observer.flushChanges();
    }
  }

  /** Returns the counts since the genesis, by flag name. */
  SortedMap<String, Long> getFlagCounts() {
    return flagCounts;
  }

  boolean hasChainEnded() {
    return hasChainEnded;
  }

  /**
   * Validates blocks until the chain ends, or they take about {@code maxHeapBytes}. Returns the
   * position before the pass, followed by those of its blocks.
   */
  List<ChainPosition> validatePass(ChainReader chain, long maxHeapBytes, Consumer<String> progress)
      throws IOException {
    passBlockCount = 0;
    passHeapBytes = 0;
    List<ChainPosition> positions = new ArrayList<>(List.of(position));
    ReadAhead<PreparedBlock> blocks =
        new ReadAhead<>(() -> readTask(chain, maxHeapBytes), executor);
    for (PreparedBlock block = takeBlock(blocks); block != null; block = takeBlock(blocks)) {
      commitBlock(block);
      positions.add(position);
      if (System.nanoTime() - lastProgressNs > PROGRESS_INTERVAL_NS) {
        lastProgressNs = System.nanoTime();
        progress.accept("re-validated block " + position.height() + " of " + chain.getLastHeight());
      }
    }
    if (hasChainEnded) {
      observers.forEach(observer -> observer.onFinish(position.height()));
    }
    return positions;
  }

  /** Writes what a replay needs besides its position and its state. */
  void saveTo(DataOutputStream output) throws IOException {
    RecordStream.writeEntries(
        output,
        flagCounts,
        (name, count) ->
            new FieldWriter().writeBytes(ByteString.copyFromUtf8(name)).writeUvarint(count));
    statefulValidator.saveWindow(output);
    signatureChecker.saveCredentials(output);
  }

  void loadFrom(DataInputStream input) throws IOException {
    RecordStream.readEntries(input, entry -> flagCounts.put(entry.readText(), entry.readUvarint()));
    statefulValidator.loadWindow(input);
    signatureChecker.loadCredentials(input);
  }

  private ReadAhead.@Nullable Task<PreparedBlock> readTask(ChainReader chain, long maxHeapBytes)
      throws IOException {
    if (passBlockCount++ > 0 && estimateHeapBytes() >= maxHeapBytes) {
      return null;
    }
    ChainReader.ChainBlock block = chain.readBlock();
    if (block == null) {
      hasChainEnded = true;
      return null;
    }
    return new ReadAhead.Task<>(block.countPayloadBytes(), () -> prepareBlock(block));
  }

  private long estimateHeapBytes() {
    return passHeapBytes
        + state.estimateHeapBytes()
        + delegations.rows().estimateHeapBytes()
        + observers.stream().mapToLong(AuditObserver::estimateHeapBytes).sum();
  }

  private PreparedBlock prepareBlock(ChainReader.ChainBlock block) {
    List<Candidate> candidates =
        statelessValidator.validateBatches(block.context(), block.payloads());
    return new PreparedBlock(block, statefulValidator.locateKeys(candidates));
  }

  /** Returns null at the end of the pass, or at a block that cannot be validated. */
  private @Nullable PreparedBlock takeBlock(ReadAhead<PreparedBlock> blocks) throws IOException {
    try {
      return blocks.takeResult();
    } catch (BadDataException e) {
      findings.addFailure(
          null, position.height() + 1, "the orderers signed a malformed batch: " + e.getMessage());
      hasChainEnded = true;
      return null;
    }
  }

  private void commitBlock(PreparedBlock prepared) {
    BlockContext context = prepared.block.context();
    Header header = context.header();
    observers.forEach(observer -> observer.onBlockStart(header));
    BlockVerdict verdict =
        statefulValidator.commitBlock(context, prepared.candidates, this::publishTransaction);
    position =
        new ChainPosition(header.height(), verdict, prepared.block.nextEpoch(), context.horizon());
    passHeapBytes +=
        (long) SUBJECT_HEAP_BYTES * verdict.flagSubjects().size()
            + verdict.flags().size()
            + POSITION_HEAP_BYTES;
    for (AuditObserver observer : observers) {
      if (header.isConfiguration()) {
        observer.onConfiguration(position.epoch().getConfiguration());
      }
      observer.onBlockEnd(header.height());
    }
    stateComparison.compareAtPosition(position, state);
    uncheckedBytes += prepared.block.countPayloadBytes();
    if (uncheckedBytes >= ReadAhead.MAX_PENDING_BYTES) {
      uncheckedBytes = 0;
      observers.forEach(AuditObserver::awaitChecks);
    }
  }

  private void publishTransaction(ValidatedTransaction transaction) {
    flagCounts.merge(transaction.verdict().flag().name(), 1L, Long::sum);
    observers.forEach(observer -> observer.onTransaction(transaction));
  }
}
