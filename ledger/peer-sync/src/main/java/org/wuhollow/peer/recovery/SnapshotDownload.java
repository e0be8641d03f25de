package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadChunkRequest;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.StateChunk;

/** Obtains a signed snapshot and stages it in a directory. It resumes an interrupted download. */
final class SnapshotDownload {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

  /** Signers beyond the required count, so that a liar and a crash do not cost a second attempt. */
  private static final int SPARE_SIGNER_COUNT = 2;

  private static final Duration RATE_SAMPLE_INTERVAL = Duration.ofMillis(300);

  /** The snapshot's height lies this far ahead, so that every request arrives before that block. */
  private static final Duration LEAD_TIME = Duration.ofSeconds(2);

  /**
   * Follows a download.
   *
   * @param isObsolete ends it with a {@link CancellationException}
   * @param onStart runs at least once when data begins to flow
   */
  record Observer(
      BooleanSupplier isObsolete, Runnable onStart, ChunkPrefetcher.Listener chunkListener) {
    static Observer forChunks(ChunkPrefetcher.Listener listener) {
      return new Observer(() -> false, () -> {}, listener);
    }
  }

  private final FileSystem fileSystem;
  private final NetworkConfiguration genesis;
  private final Function<NetworkConfiguration, TrustRule> trustRules;
  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final RecoveryProgress progress;

  /** A snapshot that failed is not shared again, nor is a lower one. */
  private SnapshotRange lastAttempt = SnapshotRange.getDefaultInstance();

  /** Both count the attempts since the last manifest that was accepted. */
  private int failedAttemptCount;

  private int timeoutCount;
  private Observer observer = Observer.forChunks(ChunkPrefetcher.Listener.NONE);

  SnapshotDownload(
      FileSystem fileSystem,
      NetworkConfiguration genesis,
      PeerConnections connections,
      PeerSurvey survey,
      Function<NetworkConfiguration, TrustRule> trustRules,
      RecoveryProgress progress) {
    this.fileSystem = fileSystem;
    this.genesis = genesis;
    this.trustRules = trustRules;
    this.connections = connections;
    this.survey = survey;
    this.progress = progress;
  }

  /**
   * Returns the height of the complete snapshot in {@code directory}, above {@code
   * committedHeight}. It holds the changes from {@code firstHeight} on, or from an earlier height.
   * It is the whole state if that is 0, or if too few sources have those changes.
   */
  long stageSnapshot(
      Path directory,
      List<NodeDefinition> candidates,
      long committedHeight,
      long firstHeight,
      @Nullable SigningKey adminKey)
      throws IOException, InterruptedException {
    long resumedHeight = resumeSnapshot(directory, candidates, committedHeight, firstHeight);
    if (resumedHeight > 0) {
      return resumedHeight;
    }
    Map<NodeDefinition, LedgerDescription> ledgers = describeReadyLedgers(candidates);
    ChunkFiles chunks = StagedSnapshot.resetDirectory(fileSystem, directory);
    ManifestCollector.SignedManifest signed =
        obtainManifest(ledgers, committedHeight, firstHeight, adminKey, chunks);
    try (StagedSnapshot staged =
        StagedSnapshot.create(fileSystem, directory, signed.manifest(), chunks)) {
      downloadParts(staged, signed.signers());
    }
    return signed.manifest().getHeight();
  }

  /**
   * Completes the snapshot in {@code directory} and returns its height. Returns 0 if it is absent,
   * not above {@code committedHeight}, starts above {@code maxFirstHeight}, was tried already, or
   * is held by no candidate.
   */
  long resumeSnapshot(
      Path directory, List<NodeDefinition> candidates, long committedHeight, long maxFirstHeight)
      throws IOException, InterruptedException {
    try (StagedSnapshot staged = StagedSnapshot.open(fileSystem, directory).orElse(null)) {
      if (staged == null) {
        return 0;
      }
      SnapshotRange range = SnapshotHeights.getRange(staged.getManifest());
      long height = range.getHeight();
      if (range.getFirstHeight() > maxFirstHeight || !isNewCandidate(range, committedHeight)) {
        return 0;
      }
      List<NodeDefinition> holders =
          SnapshotHeights.listHolders(describeReadyLedgers(candidates), range);
      if (holders.isEmpty()) {
        return 0;
      }
      LOG.info("Resuming the download of the snapshot at height {}", height);
      lastAttempt = range;
      downloadParts(staged, holders);
      return height;
    }
  }

  void setObserver(Observer newObserver) {
    observer = newObserver;
  }

  /** Returns a call that fetches one chunk of a snapshot, or of the initial state at height 0. */
  static PeerConnections.Call<ByteString> createChunkCall(
      SnapshotRange range, int index, ByteString hash) {
    var request = ReadChunkRequest.newBuilder().setSnapshot(range).setIndex(index).build();
    return stub -> {
      ByteString records = stub.readChunk(request).getRecords();
      if (!StateChunk.computeHash(records).toByteString().equals(hash)) {
        throw new MalformedDataException("chunk " + index + " does not have the expected hash");
      }
      return records;
    };
  }

  private boolean isNewCandidate(SnapshotRange range, long committedHeight) {
    return range.getHeight() > committedHeight
        && range.getHeight() >= lastAttempt.getHeight()
        && !range.equals(lastAttempt);
  }

  private Map<NodeDefinition, LedgerDescription> describeReadyLedgers(List<NodeDefinition> peers)
      throws InterruptedException {
    Map<NodeDefinition, LedgerDescription> ledgers = survey.describeLedgers(peers, 0);
    ledgers.values().removeIf(ledger -> !ledger.getIsReady());
    return ledgers;
  }

  private ManifestCollector.SignedManifest obtainManifest(
      Map<NodeDefinition, LedgerDescription> ledgers,
      long committedHeight,
      long firstHeight,
      @Nullable SigningKey adminKey,
      ChunkFiles chunks)
      throws SourcesUnavailableException, InterruptedException {
    TrustRule rule = trustRules.apply(survey.getConfiguration());

    List<NodeDefinition> sources =
        SnapshotHeights.listPeers(
            ledgers, ledger -> SnapshotHeights.canServeChanges(ledger, firstHeight));
    boolean isIncremental = firstHeight > 0 && rule.isSatisfiedBy(sources);
    long servedFirstHeight = isIncremental ? firstHeight : 0;
    long maxSharedHeight = computeMaxSharedHeight(ledgers);
    SnapshotRange range =
        SnapshotHeights.findSharedSnapshot(
                ledgers,
                rule,
                servedFirstHeight,
                shared ->
                    shared.getHeight() <= maxSharedHeight
                        && isNewCandidate(shared, committedHeight))
            .orElse(null);
    List<NodeDefinition> candidates;
    if (range != null) {
      candidates = SnapshotHeights.listHolders(ledgers, range);
    } else {
      List<NodeDefinition> readyPeers = isIncremental ? sources : List.copyOf(ledgers.keySet());
      long leadBlocks = measureLeadBlocks(readyPeers);
      // A second requester sees this request only if it surveys later, so the survey comes last.
      Map<NodeDefinition, LedgerDescription> latest = describeReadyLedgers(readyPeers);
      long headHeight = SnapshotHeights.computeMedian(latest, LedgerDescription::getHeight);
      range =
          SnapshotHeights.createRange(
              servedFirstHeight, SnapshotHeights.computeNewHeight(headHeight, leadBlocks));
      candidates = PeerSurvey.listLeastBusyPeers(latest, connections::hasFailedRecently);
    }
    List<NodeDefinition> peers =
        PeerSurvey.selectOnePerOrganization(
            candidates, rule.getMinOrganizationCount() + getSpareSignerCount(rule));
    if (peers.isEmpty() || (adminKey == null && !rule.isSatisfiedBy(peers))) {
      throw new SourcesUnavailableException(
          String.format(
              Locale.ROOT,
              "a snapshot needs ready peers of %d organizations, this one among them",
              rule.getMinOrganizationCount()));
    }
    if (range.getHeight() <= committedHeight) {
      throw new SourcesUnavailableException("no peer is above height " + committedHeight);
    }
    lastAttempt = range;
    LOG.info(
        "Requesting a snapshot of heights {} to {} from {}",
        range.getFirstHeight(),
        range.getHeight(),
        peers.stream().map(NodeDefinition::getName).toList());
    long stateBytes =
        Math.max(1, SnapshotHeights.computeMedian(ledgers, LedgerDescription::getStateBytes));
    try (var prefetcher =
        new ChunkPrefetcher(connections, peers, range, chunks, observer.chunkListener())) {
      var collector =
          new ManifestCollector(connections, survey, trustRules, genesis, adminKey, range);
      return collectManifest(collector, peers, stateBytes, prefetcher);
    }
  }

  /** Any member can request a snapshot at a height that the ledger does not reach soon. */
  private long computeMaxSharedHeight(Map<NodeDefinition, LedgerDescription> ledgers)
      throws InterruptedException {
    long headHeight = SnapshotHeights.computeMedian(ledgers, LedgerDescription::getHeight);
    boolean isAnyPending =
        ledgers.values().stream()
            .flatMap(ledger -> ledger.getSnapshotsList().stream())
            .anyMatch(range -> range.getHeight() > headHeight);
    return headHeight + (isAnyPending ? 4 * measureLeadBlocks(List.copyOf(ledgers.keySet())) : 0);
  }

  private ManifestCollector.SignedManifest collectManifest(
      ManifestCollector collector,
      List<NodeDefinition> peers,
      long stateBytes,
      ChunkPrefetcher prefetcher)
      throws SourcesUnavailableException, InterruptedException {
    // Another organization's hashes could fill the disk, and repeated failures starve the replay.
    boolean shouldPrefetch =
        failedAttemptCount == 0
            && peers.getFirst().getOrganizationId() == survey.getOwnOrganizationId();
    LongConsumer onProgress =
        hashedBytes -> {
          reportProgress(
              RecoveryProgress.Phase.HASHING_SNAPSHOT,
              (double) hashedBytes / stateBytes,
              CatchUpEstimates.estimateInstallSeconds(stateBytes));
          if (shouldPrefetch && hashedBytes > 0) {
            observer.onStart().run();
            prefetcher.startOnce();
          }
        };
    var deadline = new SigningDeadline(System::nanoTime, stateBytes, timeoutCount);
    try {
      ManifestCollector.SignedManifest signed =
          collector.collectManifest(peers, deadline, onProgress);
      failedAttemptCount = 0;
      timeoutCount = 0;
      return signed;
    } catch (SourcesUnavailableException e) {
      failedAttemptCount++;
      timeoutCount += deadline.isExpired() ? 1 : 0;
      throw e;
    }
  }

  /** After a failure, the spare signers cover every organization that may be faulty. */
  private int getSpareSignerCount(TrustRule rule) {
    return Math.max(
        SPARE_SIGNER_COUNT, failedAttemptCount == 0 ? 0 : rule.getMinOrganizationCount() - 1);
  }

  /**
   * Returns the blocks that the network commits in {@link #LEAD_TIME}, which is 0 if it is idle.
   */
  private long measureLeadBlocks(List<NodeDefinition> peers) throws InterruptedException {
    long earlierHeight = sampleHeight(peers);
    long startNanos = System.nanoTime();
    Thread.sleep(RATE_SAMPLE_INTERVAL);
    long laterHeight = sampleHeight(peers);
    double leadFactor = (double) LEAD_TIME.toNanos() / (System.nanoTime() - startNanos);
    return (long) Math.ceil(Math.max(0, laterHeight - earlierHeight) * leadFactor);
  }

  private long sampleHeight(List<NodeDefinition> peers) throws InterruptedException {
    return SnapshotHeights.computeMedian(
        survey.describeLedgers(peers, 0), LedgerDescription::getHeight);
  }

  private void downloadParts(StagedSnapshot staged, List<NodeDefinition> sources)
      throws IOException, InterruptedException {
    SnapshotManifest manifest = staged.getManifest();
    List<Integer> missingChunks = staged.listMissingChunks();
    double partCount = manifest.getStateChunkHashesCount() + manifest.getWindowBlocksCount() / 8.0;
    double installSeconds = CatchUpEstimates.estimateInstallSeconds(manifest.getStateBytes());
    IntConsumer onPart =
        missingChunkCount ->
            reportProgress(
                RecoveryProgress.Phase.FETCHING_SNAPSHOT,
                1 - (missingChunkCount + staged.listMissingBlocks().size() / 8.0) / partCount,
                installSeconds);
    onPart.accept(missingChunks.size());
    observer.onStart().run();
    new ParallelDownload(connections, sources, ParallelDownload.CATCH_UP_WINDOW_PARTS)
        .downloadParts(
            missingChunks.size(),
            i ->
                createChunkCall(
                    SnapshotHeights.getRange(manifest),
                    missingChunks.get(i),
                    manifest.getStateChunkHashes(missingChunks.get(i))),
            (i, records) -> {
              staged.writeChunk(missingChunks.get(i), records);
              onPart.accept(missingChunks.size() - i - 1);
            });
    new BlockDownload(
            connections,
            ConfigurationChain.of(genesis, manifest),
            ParallelDownload.CATCH_UP_WINDOW_PARTS)
        .downloadBlocks(
            sources,
            staged.getNextWindowHeight(),
            staged.listMissingBlocks(),
            block -> {
              staged.appendWindowBlock(block);
              onPart.accept(0);
            });
    staged.markComplete();
  }

  private void reportProgress(RecoveryProgress.Phase phase, double fraction, double laterSeconds) {
    if (observer.isObsolete().getAsBoolean()) {
      throw new CancellationException("the snapshot is no longer needed");
    }
    progress.update(phase, fraction, laterSeconds);
  }
}
