package org.wuhollow.peer.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * An index from one starting point on: its runs, and a buffer for the latest blocks. One thread at
 * a time uses it.
 */
final class Generation {
  private static final String MANIFEST_NAME = "manifest";
  private static final int SCAN_ROW_COUNT = 256;

  /** Bounds the blocks that a restart reads again when few transactions have postings. */
  private static final long MAX_BUFFERED_TRANSACTION_COUNT = 16_000_000;

  /** Below this many runs' worth of postings, stale ones cost too little for a new scan to pay. */
  private static final int MIN_RUN_COUNT_FOR_RESCAN = 2;

  private final IndexEnvironment environment;
  private final IndexDefinition definition;
  private final Path directory;
  private final List<Run> runs = new ArrayList<>();
  private IndexBuffer buffer;
  private long height;
  private long minHeight;
  private long minTimeMs;
  private long scannedPostingCount;
  private long sealedPostingCount;
  private long bufferedTransactionCount;

  private Generation(IndexEnvironment environment, IndexDefinition definition, Path directory) {
    this.environment = environment;
    this.definition = definition;
    this.directory = directory;
    buffer = definition.createBuffer();
  }

  static Generation create(
      IndexEnvironment environment,
      IndexDefinition definition,
      Path directory,
      Consumer<String> progress)
      throws IOException {
    Files.createDirectories(directory);
    var generation = new Generation(environment, definition, directory);
    switch (definition.kind()) {
      case TERMS -> generation.scanState(progress);
      case TOTALS -> generation.skipOfflineBlocks();
      case INVARIANTS -> generation.sumInvariants(progress);
    }
    generation.writeManifest();
    return generation;
  }

  /** Throws if a file is missing or damaged, or is of another version of the contract's indexer. */
  static Generation load(IndexEnvironment environment, IndexDefinition definition, Path directory)
      throws IOException {
    ByteReader manifest =
        new ByteReader(ChecksummedFile.readContent(directory.resolve(MANIFEST_NAME)));
    if (!Hash.decode(manifest).equals(environment.ledger().getConfiguration().getNetworkId())
        || manifest.readInt() != definition.indexer().getVersion()) {
      throw new IOException(directory + " is of another network or indexer version");
    }
    var generation = new Generation(environment, definition, directory);
    generation.height = manifest.readUvarint();
    generation.minHeight = manifest.readUvarint();
    if (Math.max(generation.height, generation.minHeight - 1) > environment.ledger().getHeight()) {
      throw new IOException(directory + " includes blocks that the ledger does not have");
    }
    generation.minTimeMs = manifest.readUvarint();
    generation.scannedPostingCount = manifest.readUvarint();
    generation.sealedPostingCount = manifest.readUvarint();
    boolean hasSumsWithoutHeight = manifest.readInt() != 0;
    boolean hasUnboundedGap =
        generation.minTimeMs != 0
            && !environment.summary().get().boundsTimesBelow(generation.minHeight);
    if (hasUnboundedGap || hasSumsWithoutHeight) {
      throw new IOException(directory + " has sums of an earlier release that can be incomplete");
    }
    var _ = manifest.readUvarint();
    int runCount = manifest.readInt();
    while (generation.runs.size() < runCount) {
      generation.runs.add(Run.open(generation.getNextRunPath()));
    }
    return generation;
  }

  Path getDirectory() {
    return directory;
  }

  /** Returns the last block that is included. */
  long getHeight() {
    return height;
  }

  /** Returns the lowest height whose state, or for totals whose block, is included. */
  long getMinHeight() {
    return minHeight;
  }

  /** Returns the time from which the totals are complete. */
  long getMinTimeMs() {
    return minTimeMs == 0
        ? Long.MIN_VALUE
        : Math.max(minTimeMs, environment.summary().get().maxStepBackTimeMs() + 1);
  }

  /** Returns false if only a new generation can reach a later height. */
  boolean canAdvance() {
    boolean hasNextBlock = height + 1 >= environment.blocks().getFirstHeight();
    return switch (definition.kind()) {
      case TERMS -> hasNextBlock;
      case TOTALS -> hasNextBlock || selectFirstTotalsHeight() == 1;
      case INVARIANTS -> hasNextBlock && definition.tracker().canContinueFrom(height);
    };
  }

  /** For terms, a new scan is due once dropping the stale postings costs less than keeping them. */
  boolean needsRescan() {
    return definition.kind() == IndexDefinition.Kind.TERMS
        && sealedPostingCount - scannedPostingCount
            > Math.max(
                scannedPostingCount,
                (long) MIN_RUN_COUNT_FOR_RESCAN * environment.runPostingCount());
  }

  List<PostingSource> listSources() {
    List<PostingSource> sources = new ArrayList<>(runs);
    sources.add(buffer);
    return sources;
  }

  ReplacedIntegers getReplacedIntegers() {
    return new ReplacedIntegers(this, definition);
  }

  /** Sums by name the postings from {@code startPosition} up to but excluding the end. */
  Map<String, BigInteger> sumPostings(String namePrefix, long startPosition, long endPosition) {
    Map<String, BigInteger> sums = new TreeMap<>();
    for (PostingSource source : listSources()) {
      for (Iterator<PostingSource.Term> names = source.iterateTerms(namePrefix);
          names.hasNext(); ) {
        PostingSource.Term total = names.next();
        if (!total.name().startsWith(namePrefix)) {
          break;
        }
        for (byte[] posting : total.postings()) {
          long position = TotalBuffer.decodePosition(posting);
          if (position >= startPosition && position < endPosition) {
            sums.merge(total.name(), TotalBuffer.decodeSum(posting), BigInteger::add);
          }
        }
      }
    }
    return sums;
  }

  /** After an exception, the buffer can hold a part of the block and must not be used. */
  void addNextBlock() throws IOException {
    environment.checkOpen();
    StoredBlock block = environment.blocks().readBlock(height + 1);
    ContractDefinition contract = getContract(environment.ledger().getConfiguration());
    if (definition.kind() == IndexDefinition.Kind.INVARIANTS
        && buffer instanceof TotalBuffer sums) {
      definition
          .tracker()
          .addBlock(block, contract)
          .forEach((name, change) -> sums.addAmount(name, height + 1, change));
    } else if (buffer instanceof TotalBuffer totals) {
      addTotals(block, contract, totals);
    } else if (buffer instanceof TermBuffer terms) {
      addTerms(block, contract, terms);
    }
    height++;
    bufferedTransactionCount += block.getFlags().size();
    if (buffer.getPostingCount() >= environment.runPostingCount()
        || bufferedTransactionCount >= MAX_BUFFERED_TRANSACTION_COUNT) {
      sealBuffer(buffer);
      buffer = definition.createBuffer();
      bufferedTransactionCount = 0;
      writeManifest();
    }
  }

  private void addTotals(StoredBlock block, ContractDefinition contract, TotalBuffer totals) {
    long timeMs = BlockSource.decodeHeader(block).timeMs();
    ReplacedIntegers integers = getReplacedIntegers();
    for (String keyPrefix : definition.indexer().getTotalKeyPrefixes()) {
      KeyChange.streamChanges(block, contract, keyPrefix.getBytes(UTF_8))
          .forEach(change -> integers.addChange(change, timeMs, totals));
    }
  }

  private static void addTerms(StoredBlock block, ContractDefinition contract, TermBuffer terms) {
    for (StoredTransaction stored : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction entry = stored.findValidEntry();
      if (entry != null) {
        Proposal proposal = Proposal.decode(entry.proposal());
        if (proposal.contractId() == contract.getId()) {
          terms.addTransaction(TransactionResult.decode(proposal, entry.result()));
        }
      }
    }
  }

  /**
   * Holds no snapshot for long. A key that changes during the scan is also in the blocks after its
   * start, so the postings are complete for every height from the scan's end on.
   */
  private void scanState(Consumer<String> progress) throws IOException {
    height = environment.ledger().getHeight();
    minHeight = height;
    var scanned = new TermBuffer(definition.contractId(), definition.indexer());
    long keyCount = 0;
    for (ByteString prefix : scanned.getKeyPrefixes()) {
      ByteString endKey = createEndKey(prefix);
      for (List<StateRow> rows = scanRows(prefix, endKey);
          !rows.isEmpty();
          rows = scanRows(StateKeys.createSuccessor(rows.getLast().stateKey()), endKey)) {
        for (StateRow row : rows) {
          scanned.addEntry(row.stateKey(), row.entry().value());
        }
        keyCount += rows.size();
        progress.accept("scanned " + keyCount + " keys of the state");
        if (scanned.getPostingCount() >= environment.runPostingCount()) {
          sealBuffer(scanned);
          scanned = new TermBuffer(definition.contractId(), definition.indexer());
        }
      }
    }
    sealBuffer(scanned);
    scannedPostingCount = sealedPostingCount;
  }

  private List<StateRow> scanRows(ByteString startKey, ByteString endKey) {
    environment.checkOpen();
    try (LedgerSnapshot snapshot = environment.ledger().acquireSnapshot()) {
      minHeight = snapshot.getHeight();
      return snapshot.scan(startKey, endKey, SCAN_ROW_COUNT);
    }
  }

  /** Unlike terms, sums need all their rows from one snapshot. */
  private void sumInvariants(Consumer<String> progress) throws IOException {
    LedgerSnapshot snapshot = environment.ledger().acquireSnapshot();
    try {
      height = snapshot.getHeight();
      minHeight = height;
      sumRows(snapshot, progress);
    } catch (IOException | RuntimeException e) {
      snapshot.close();
      throw e;
    }
    definition.tracker().startTracking(snapshot);
    definition.tracker().scheduleIdleTimeout();
  }

  private void sumRows(LedgerSnapshot snapshot, Consumer<String> progress) throws IOException {
    var amounts = new InvariantAmounts(definition.indexer());
    var sums = new TotalBuffer(definition.indexer());
    long keyCount = 0;

    for (String keyPrefix : definition.indexer().getInvariantKeyPrefixes()) {
      ByteString prefix = StateKeys.create(definition.contractId(), keyPrefix);
      ByteString endKey = createEndKey(prefix);
      List<StateRow> rows = snapshot.scan(prefix, endKey, SCAN_ROW_COUNT);
      while (!rows.isEmpty()) {
        environment.checkOpen();
        for (StateRow row : rows) {
          for (var amount :
              amounts
                  .computeAmounts(
                      row.stateKey(),
                      row.entry().value().toByteArray(),
                      row.entry().storedGuards().toList())
                  .entrySet()) {
            sums.addAmount(amount.getKey(), height, amount.getValue());
          }
        }
        keyCount += rows.size();
        progress.accept("summed " + keyCount + " keys of the state");
        if (sums.getPostingCount() >= environment.runPostingCount()) {
          sealBuffer(sums);
          sums = new TotalBuffer(definition.indexer());
        }
        rows =
            snapshot.scan(
                StateKeys.createSuccessor(rows.getLast().stateKey()), endKey, SCAN_ROW_COUNT);
      }
    }
    sealBuffer(sums);
  }

  private ContractDefinition getContract(NetworkConfiguration configuration) {
    return Objects.requireNonNull(configuration.findContract(definition.contractId()));
  }

  /** No UTF-8 text has the byte 0xff. */
  private static ByteString createEndKey(ByteString prefix) {
    return prefix.concat(ByteString.fromHex("ff"));
  }

  /** Block time can step back, so an absent block whose time has no bound can be in any period. */
  private long selectFirstTotalsHeight() {
    long firstHeight = environment.blocks().getFirstHeight();
    return environment.summary().get().boundsTimesBelow(firstHeight) ? firstHeight : 1;
  }

  private void skipOfflineBlocks() {
    minHeight = selectFirstTotalsHeight();
    height = minHeight - 1;
    if (minHeight > 1) {
      // A block that the peer lacks can have the same time as the first one that it holds.
      minTimeMs = BlockSource.decodeHeader(environment.blocks().readBlock(minHeight)).timeMs() + 1;
    }
  }

  private void sealBuffer(IndexBuffer full) throws IOException {
    if (full.getPostingCount() > 0) {
      runs.add(Run.create(getNextRunPath(), full));
      sealedPostingCount += full.getPostingCount();
    }
  }

  private void writeManifest() throws IOException {
    ByteWriter writer = ChecksummedFile.createWriter();
    environment.ledger().getConfiguration().getNetworkId().encode(writer);
    // The zeros are fields that only earlier releases used.
    LongStream.of(
            definition.indexer().getVersion(),
            height,
            minHeight,
            minTimeMs,
            scannedPostingCount,
            sealedPostingCount,
            0,
            0,
            runs.size())
        .forEach(writer::writeUvarint);
    ChecksummedFile.writeFile(directory.resolve(MANIFEST_NAME), writer);
  }

  private Path getNextRunPath() {
    return directory.resolve(String.format(Locale.ROOT, "%08d.run", runs.size()));
  }
}
