package org.wuhollow.orderer.store;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.LaneCursors;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/** The payload log, and an index of its batches that are not in a final block yet. */
public final class PayloadStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PayloadStore.class);
  private static final int MAX_RECENT_COUNT = 128;

  /** An estimate of the heap that a live batch takes besides its payload. */
  private static final long BATCH_OVERHEAD_BYTES = 384;

  /** A lane's budget covers its owner's window, this orderer's lag, and what crashes left. */
  public static final int WINDOWS_PER_BUDGET = 3;

  /** A batch that is not in a final block yet. */
  private record LiveBatch(BatchDescriptor descriptor, ByteString payload, long logIndex) {}

  /** What one lane's live batches occupy. */
  public record LaneUsage(int batchCount, long sizeBytes) {}

  /** A faulty lane can have several batches at one position. None may displace another. */
  private record BatchKey(BatchId id, ByteString digest) {
    static final Comparator<BatchKey> ORDER =
        Comparator.comparing(BatchKey::id)
            .thenComparing(BatchKey::digest, ByteString.unsignedLexicographicalComparator());

    static BatchKey of(BatchDescriptor descriptor) {
      return new BatchKey(BatchId.of(descriptor), descriptor.getDigest());
    }
  }

  private final SegmentedLog log;
  private final PayloadSyncer syncer;
  private final SequencedMap<BatchDescriptor, ByteString> recentPayloads = new LinkedHashMap<>();
  private final long maxRecentBytes;
  private final long laneBudgetBytes;
  private long recentBytes;
  private long relocationEndIndex;
  private final NavigableMap<BatchKey, LiveBatch> liveBatches = new TreeMap<>(BatchKey.ORDER);

  PayloadStore(OrdererEnvironment environment) {
    maxRecentBytes = environment.settings().laneWindowBytes();
    laneBudgetBytes = WINDOWS_PER_BUDGET * environment.settings().laneWindowBytes();
    log =
        SegmentedLog.open(
            environment.fileSystem(),
            environment.dataDirectory().resolve("payloads"),
            LogOptions.startingAt(0)
                .withSegmentBytes(environment.settings().segmentBytes())
                .withDamagedRecordSkipping());
    syncer = new PayloadSyncer(log, environment.scheduler(), environment.metrics());
  }

  /**
   * Indexes the batches from {@code startIndex} on that {@code cursors} have not passed. Without a
   * recent header that is every retained batch, so beyond a total of {@code unlimitedBytes} it
   * keeps only each lane's latest within its budget.
   */
  void recoverLiveBatches(long startIndex, LaneCursors cursors, long unlimitedBytes) {
    long totalBytes = 0;
    Map<Integer, Long> sizeBytesByLane = new HashMap<>();
    for (long index = log.getNextIndex() - 1;
        index >= Math.max(startIndex, log.getFirstIndex());
        index--) {
      try {
        BatchPayload record = log.read(index, BatchPayload::parseFrom);
        BatchId id = BatchId.of(record.getBatch());
        if (record.hasBatch()
            && !cursors.hasPassed(id)
            && !liveBatches.containsKey(BatchKey.of(record.getBatch()))
            && (totalBytes < unlimitedBytes
                || sizeBytesByLane.getOrDefault(id.laneId(), 0L) <= laneBudgetBytes)) {
          long heapBytes = BATCH_OVERHEAD_BYTES + record.getPayload().size();
          totalBytes += heapBytes;
          sizeBytesByLane.merge(id.laneId(), heapBytes, Long::sum);
          liveBatches.put(
              BatchKey.of(record.getBatch()),
              new LiveBatch(record.getBatch(), record.getPayload(), index));
        }
      } catch (DamagedFileException e) {
        LOG.warn("{}; the batch is fetched from another orderer if it is decided", e.getMessage());
      }
    }
  }

  public boolean hasBatchAt(BatchId id) {
    BatchKey key = liveBatches.ceilingKey(new BatchKey(id, ByteString.EMPTY));
    return key != null && key.id().equals(id);
  }

  /** Returns the payload of the live batch that has exactly {@code descriptor}. */
  public @Nullable ByteString findPayload(BatchDescriptor descriptor) {
    LiveBatch batch = liveBatches.get(BatchKey.of(descriptor));
    return batch != null && batch.descriptor().equals(descriptor) ? batch.payload() : null;
  }

  /**
   * Runs {@code onDurable}, possibly inside this call, once {@code batches} and those of all
   * earlier calls are durable.
   */
  public void runWhenDurable(List<BatchDescriptor> batches, Runnable onDurable) {
    long nextIndex = 0;
    for (BatchDescriptor descriptor : batches) {
      LiveBatch batch = liveBatches.get(BatchKey.of(descriptor));
      // A batch that has just become final can still be unsynced.
      nextIndex = Math.max(nextIndex, batch == null ? log.getNextIndex() : batch.logIndex() + 1);
    }
    syncer.runWhenDurable(nextIndex, onDurable);
  }

  /** Appends a batch. It is durable after a sync of {@link #getSyncer}. */
  public void storeBatch(BatchDescriptor descriptor, ByteString payload) {
    long index =
        log.append(
            BatchPayload.newBuilder()
                .setBatch(descriptor)
                .setPayload(payload)
                .build()
                .toByteArray());
    liveBatches.put(BatchKey.of(descriptor), new LiveBatch(descriptor, payload, index));
  }

  /** Forgets a live batch that nothing depends on. */
  public void discardBatch(BatchDescriptor descriptor) {
    liveBatches.remove(BatchKey.of(descriptor));
  }

  public LaneUsage getLaneUsage(long epoch, int laneId) {
    Collection<LiveBatch> batches = getLane(epoch, laneId).values();
    return new LaneUsage(
        batches.size(), batches.stream().mapToLong(batch -> batch.payload().size()).sum());
  }

  public long getHighestIncarnation(long epoch, int laneId) {
    NavigableMap<BatchKey, LiveBatch> lane = getLane(epoch, laneId);
    return lane.isEmpty() ? 0 : lane.lastKey().id().incarnation();
  }

  public PayloadSyncer getSyncer() {
    return syncer;
  }

  /** Returns the index of the oldest live batch, or of the next record if there is none. */
  long getMinLiveIndex() {
    return liveBatches.values().stream()
        .mapToLong(LiveBatch::logIndex)
        .min()
        .orElse(log.getNextIndex());
  }

  /**
   * Removes the live batches that {@code cursors} have passed, and returns the log index of each
   * payload of a final block. Only a payload that was not among those batches is appended.
   */
  List<Long> commitPayloads(BlockHeader header, List<ByteString> payloads, LaneCursors cursors) {
    Map<ByteString, Long> indexesByDigest = new HashMap<>();
    for (var iterator = liveBatches.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      if (cursors.hasPassed(entry.getKey().id())) {
        indexesByDigest.put(entry.getValue().descriptor().getDigest(), entry.getValue().logIndex());
        retainPayload(entry.getValue());
        iterator.remove();
      }
    }
    List<Long> indexes = new ArrayList<>();
    for (int i = 0; i < payloads.size(); i++) {
      Long index = indexesByDigest.get(header.payloadDigests().get(i).toByteString());
      indexes.add(
          index != null
              ? index
              : log.append(
                  BatchPayload.newBuilder().setPayload(payloads.get(i)).build().toByteArray()));
    }
    return indexes;
  }

  private void retainPayload(LiveBatch batch) {
    if (recentPayloads.put(batch.descriptor(), batch.payload()) == null) {
      recentBytes += batch.payload().size();
    }
    while (recentBytes > maxRecentBytes || recentPayloads.size() > MAX_RECENT_COUNT) {
      recentBytes -= recentPayloads.pollFirstEntry().getValue().size();
    }
  }

  /** Also finds a batch that has just become final, for a requester that does not know that yet. */
  public @Nullable ByteString findLiveOrRecentPayload(BatchDescriptor descriptor) {
    ByteString payload = findPayload(descriptor);
    return payload != null ? payload : recentPayloads.get(descriptor);
  }

  /** Appends the live batches below {@code index} again, so that they do not block pruning. */
  void relocateLiveBatches(long index) {
    // Otherwise copies that fill several segments would be old at once, and be copied without end.
    if (index < relocationEndIndex) {
      return;
    }
    long startIndex = log.getNextIndex();
    liveBatches.values().stream()
        .filter(batch -> batch.logIndex() < index)
        .toList()
        .forEach(batch -> storeBatch(batch.descriptor(), batch.payload()));
    if (log.getNextIndex() > startIndex) {
      relocationEndIndex = log.getNextIndex();
    }
  }

  /** Thread-safe. */
  ByteString readPayload(long index) {
    return log.read(index, BatchPayload::parseFrom).getPayload();
  }

  SegmentedLog getLog() {
    return log;
  }

  private NavigableMap<BatchKey, LiveBatch> getLane(long epoch, int laneId) {
    return liveBatches.subMap(
        new BatchKey(new BatchId(epoch, laneId, 0, 0), ByteString.EMPTY),
        true,
        new BatchKey(new BatchId(epoch, laneId + 1, 0, 0), ByteString.EMPTY),
        false);
  }

  @Override
  public void close() {
    log.close();
  }
}
