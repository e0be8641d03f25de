package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Amount;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.model.HistoryIndexer;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Compares the rows in the peers' histories, at all their heights, with the replay. Both sides sum
 * hashes: of the rows at the first height, and for each later change, of its version with the new
 * row, less that with the old row. A change that keeps the row, such as a credit, thus adds 0. A
 * store of a known indexer also has its terms and sums compared: see {@link HistoryIndexHashes}.
 */
final class HistoryStoreComparison implements AuditObserver, AutoCloseable {
  private static final Pattern STORE_NAME =
      Pattern.compile("([0-9]{1,3})-(complete|recent(-[0-9]+)?)");

  /** A running peer can replace a file between the listing and the opening. */
  private static final int MAX_OPEN_ATTEMPTS = 5;

  private static final class Comparison {
    private final String peer;
    private final int nodeId;
    private final Path directory;
    private final int contractId;
    private final HistoryStore store;
    private final HistoryStore.Head head;
    private final PostingComparison postings;
    private long firstHeight = -1;
    private long expectedTimeSum;
    private long expectedSum;
    private long expectedIndexSum;
    private @Nullable IndexKey indexKey;
    private boolean isOfOtherChain;

    Comparison(
        PeerLedger peer,
        Path directory,
        int contractId,
        HistoryStore store,
        HistoryStore.Head head) {
      this.peer = peer.name();
      nodeId = peer.nodeId();
      this.directory = directory;
      this.contractId = contractId;
      this.store = store;
      this.head = head;
      postings = new PostingComparison(store, contractId);
    }
  }

  private record IndexKey(int contractId, HistoryIndexer indexer) {}

  private final Findings findings;
  private final List<HistoryIndexer> indexers =
      ServiceLoader.load(HistoryIndexer.class).stream().map(ServiceLoader.Provider::get).toList();
  private final Map<Integer, ContractDefinition> contractsById = new HashMap<>();
  private final Map<Integer, Integer> organizationIdsByPeerId = new HashMap<>();
  private final Map<IndexKey, Long> blockIndexSums = new HashMap<>();
  private final Map<IndexKey, Long> stateIndexSums = new HashMap<>();

  /** The current block's. All cores index their rows at its end. */
  private final List<ValidatedTransaction> transactions = new ArrayList<>();

  private final List<Comparison> comparisons = new ArrayList<>();

  /** By contract ID, for the contracts that have a store. */
  private final Map<Integer, Long> blockSums = new HashMap<>();

  private final Map<Integer, Long> stateSums = new HashMap<>();
  private StateView state = ReplayState.createEmpty();
  private Function<Amount, Optional<Long>> amountOpener = _ -> Optional.empty();
  private long height;

  HistoryStoreComparison(Findings findings) {
    this.findings = findings;
  }

  /** Call this once the replay has started, and before its first block. */
  void addStores(PeerLedger peer) {
    Path parent = peer.directory().resolve("data/history");
    String[] names = Objects.requireNonNullElse(parent.toFile().list(), new String[0]);
    for (Matcher name :
        Stream.of(names).sorted().map(STORE_NAME::matcher).filter(Matcher::matches).toList()) {
      openStore(peer, parent.resolve(name.group()), Integer.parseInt(name.group(1)));
    }
    startComparisons();
  }

  void setAmountOpener(Function<Amount, Optional<Long>> opener) {
    amountOpener = opener;
  }

  @Override
  public void onStart(StateView replayState, Findings unused) {
    state = replayState;
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    configuration
        .getContractsList()
        .forEach(contract -> contractsById.put(contract.getId(), contract));
    configuration
        .getPeersList()
        .forEach(peer -> organizationIdsByPeerId.put(peer.getId(), peer.getOrganizationId()));
  }

  @Override
  public void onBlockStart(Header header) {
    blockSums.replaceAll((_, _) -> 0L);
    stateSums.clear();
    blockIndexSums.replaceAll((_, _) -> 0L);
    stateIndexSums.clear();
    for (Comparison comparison : comparisons) {
      if (comparison.firstHeight >= 0 && header.height() <= comparison.head.height()) {
        comparison.expectedTimeSum += hashTime(header.height(), header.timeMs());
      }
      comparison.isOfOtherChain |=
          header.height() == comparison.head.height()
              && !comparison.head.blockHash().isEmpty()
              && !comparison.head.blockHash().equals(header.blockHash());
    }
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    if (!comparisons.isEmpty() && !validated.changes().isEmpty()) {
      transactions.add(validated);
    }
    for (AppliedChange change : validated.changes()) {
      blockSums.computeIfPresent(
          change.contractId(),
          (id, sum) ->
              sum
                  + hashRow(id, change.key(), change.after(), validated.getPosition())
                  - hashRow(id, change.key(), change.before(), validated.getPosition()));
    }
  }

  @Override
  public void onBlockEnd(long blockHeight) {
    height = blockHeight;
    blockIndexSums.replaceAll(
        (key, _) -> transactions.parallelStream().mapToLong(each -> hashIndexes(key, each)).sum());
    List<Comparison> active =
        comparisons.stream()
            .filter(comparison -> comparison.firstHeight >= 0 && height <= comparison.head.height())
            .toList();
    for (Comparison comparison : active) {
      comparison.expectedSum += blockSums.getOrDefault(comparison.contractId, 0L);
      comparison.expectedIndexSum += blockIndexSums.getOrDefault(comparison.indexKey, 0L);
    }
    if (!active.isEmpty()) {
      transactions.parallelStream().forEach(each -> comparePostings(each, active));
    }
    transactions.clear();
    startComparisons();
  }

  private void comparePostings(ValidatedTransaction validated, List<Comparison> active) {
    List<ExpectedPosting> postings =
        ExpectedPosting.listPostings(validated, contractsById, amountOpener);
    for (Comparison comparison : active) {
      comparison.postings.comparePostings(
          postings, organizationIdsByPeerId.getOrDefault(comparison.nodeId, 0));
    }
  }

  @Override
  public void onFinish(long lastHeight) {
    comparisons.parallelStream().forEach(comparison -> finishComparison(comparison, lastHeight));
  }

  @Override
  public void close() {
    comparisons.forEach(comparison -> comparison.store.close());
  }

  private void openStore(PeerLedger peer, Path directory, int contractId) {
    for (int attempt = 1; directory.toFile().exists(); attempt++) {
      HistoryStore store = null;
      try {
        store = new HistoryStore(directory);
        HistoryStore.Head head = store.findHead().orElse(null);
        if (head != null) {
          var comparison = new Comparison(peer, directory, contractId, store, head);
          for (HistoryIndexer indexer : indexers) {
            if (indexer.describeScope().equals(head.scope())) {
              comparison.indexKey = new IndexKey(contractId, indexer);
              blockIndexSums.put(comparison.indexKey, 0L);
            }
          }
          comparisons.add(comparison);
          blockSums.put(contractId, 0L);
          store = null;
        }
        return;
      } catch (RocksDBException | BadDataException e) {
        if (attempt == MAX_OPEN_ATTEMPTS) {
          // Without this file, the peer was stopped before it had created the store.
          if (directory.resolve("CURRENT").toFile().exists()) {
            reportDamage(peer.name(), directory, e);
          }
          return;
        }
      } finally {
        if (store != null) {
          store.close();
        }
      }
    }
  }

  private void startComparisons() {
    for (Comparison comparison : comparisons) {
      if (comparison.firstHeight < 0
          && height >= comparison.head.baseHeight()
          && height <= comparison.head.height()) {
        comparison.firstHeight = height;
        comparison.expectedSum = stateSums.computeIfAbsent(comparison.contractId, this::sumState);
        if (comparison.indexKey != null) {
          comparison.expectedIndexSum =
              stateIndexSums.computeIfAbsent(
                  comparison.indexKey,
                  index ->
                      HistoryIndexHashes.hashState(index.indexer(), state, index.contractId()));
        }
      }
    }
  }

  private long sumState(int contractId) {
    var sum = new LongAdder();
    state.forEachRowInParallel(
        contractId, (key, value) -> sum.add(hashRow(contractId, key, value, 0)));
    return sum.sum();
  }

  private long hashIndexes(IndexKey index, ValidatedTransaction validated) {
    ContractDefinition contract = contractsById.get(index.contractId());
    long sum =
        contract == null
            ? 0
            : HistoryIndexHashes.hashTotals(index.indexer(), contract, validated, state);
    for (AppliedChange change : validated.changes()) {
      if (change.contractId() == index.contractId()) {
        long version = validated.getPosition();
        sum +=
            HistoryIndexHashes.hashRow(index.indexer(), change.key(), change.after(), version)
                - HistoryIndexHashes.hashRow(
                    index.indexer(), change.key(), change.before(), version);
      }
    }
    return sum;
  }

  /** A peer discards a store of another chain. */
  private void finishComparison(Comparison comparison, long lastHeight) {
    long endHeight = Math.min(lastHeight, comparison.head.height());
    try {
      if (comparison.firstHeight >= 0 && !comparison.isOfOtherChain) {
        compareStore(comparison, endHeight);
      } else {
        comparison.store.verifyChecksums();
      }
    } catch (RocksDBException e) {
      reportDamage(comparison.peer, comparison.directory, e);
    } catch (BadDataException e) {
      findings.addFailure(
          comparison.peer,
          endHeight,
          comparison.directory
              + " is wrong: "
              + e.getMessage()
              + "; delete it while the peer is stopped");
    }
  }

  private static void compareStore(Comparison comparison, long lastHeight) throws RocksDBException {
    var rowSum = new LongAdder();
    var timeSum = new LongAdder();
    var indexSum = new StoredIndexSum(comparison.firstHeight, lastHeight);
    comparison.store.visitEntries(
        (space, parts, payload, startVersion, endVersion) -> {
          if (space == HistoryStore.ROW) {
            StateValue row = decodeRow(payload, startVersion);
            rowSum.add(hashStoredRow(comparison, lastHeight, parts.getFirst(), row, endVersion));
          } else if (space == HistoryStore.TIME) {
            long timeMs = ~ByteBuffer.wrap(parts.getFirst()).getLong();
            timeSum.add(
                hashStoredTime(
                    comparison, lastHeight, (startVersion - 1) / VERSIONS_PER_BLOCK, timeMs));
          } else if (comparison.indexKey != null) {
            indexSum.addEntry(space, parts, payload, startVersion, endVersion);
          }
        });
    require(rowSum.sum() == comparison.expectedSum, "its rows differ from the re-validated blocks");
    require(
        comparison.indexKey == null
            || indexSum.finishSum(comparison.store) == comparison.expectedIndexSum,
        "its terms or sums differ from the re-validated blocks");
    var blockTimeSum = new LongAdder();
    comparison.store.visitBlockTimes(
        (blockHeight, timeMs) ->
            blockTimeSum.add(hashStoredTime(comparison, lastHeight, blockHeight, timeMs)));
    require(
        timeSum.sum() == comparison.expectedTimeSum
            && blockTimeSum.sum() == comparison.expectedTimeSum,
        "its times differ from those of the blocks");
    comparison.postings.finishComparison(
        comparison.firstHeight == comparison.head.baseHeight() ? -1 : comparison.firstHeight,
        lastHeight);
  }

  private static long hashStoredTime(
      Comparison comparison, long lastHeight, long blockHeight, long timeMs) {
    return blockHeight > comparison.firstHeight && blockHeight <= lastHeight
        ? hashTime(blockHeight, timeMs)
        : 0;
  }

  private static long hashTime(long blockHeight, long timeMs) {
    return Hashing.murmur3_128().newHasher().putLong(blockHeight).putLong(timeMs).hash().asLong();
  }

  private static StateValue decodeRow(byte[] payload, long startVersion) {
    var fields = new Decoder(payload);
    List<Integer> guards = fields.readIds();
    return new StateValue(
        startVersion, guards, fields.readRaw(payload.length - fields.getOffset()));
  }

  private static long hashStoredRow(
      Comparison comparison, long lastHeight, byte[] key, StateValue row, long endVersion) {
    long firstVersion = (comparison.firstHeight + 1) * VERSIONS_PER_BLOCK;
    long lastVersion = (lastHeight + 1) * VERSIONS_PER_BLOCK;
    if (row.version() > lastVersion || endVersion <= firstVersion) {
      return 0;
    }
    int contractId = comparison.contractId;
    return hashRow(contractId, key, row, row.version() <= firstVersion ? 0 : row.version())
        - (endVersion <= lastVersion ? hashRow(contractId, key, row, endVersion) : 0);
  }

  private static long hashRow(int contractId, byte[] key, @Nullable StateValue row, long version) {
    if (row == null || !HistoryStore.hasRowsOf(contractId, key)) {
      return 0;
    }
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addUvarint(version);
    digest.addBytes(key);
    digest.addBytes(row.value());
    row.guards().forEach(digest::addUvarint);
    return digest.finish().asReadOnlyByteBuffer().getLong();
  }

  private void reportDamage(String peer, Path directory, Exception cause) {
    findings.addWarning(
        peer,
        directory + " is damaged, which the peer repairs when it reads it: " + cause.getMessage());
  }
}
