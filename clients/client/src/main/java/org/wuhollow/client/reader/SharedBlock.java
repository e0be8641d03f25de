package org.wuhollow.client.reader;

import java.util.List;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.block.StoredTransaction;

/** The valid transactions of a block, in segments that are decoded on demand. Thread-safe. */
final class SharedBlock {
  /** A typical transaction, its decoded forms and its encoding take this many times its size. */
  private static final int EXPANSION_FACTOR = 12;

  private static final int OVERHEAD_BYTES = 4_096;

  private final TransactionDecoder decoder;
  private final long timeMs;
  private final int estimatedBytes;
  private final List<List<StoredTransaction>> segments;
  private final List<SharedValue<DecodedSegment>> decodedSegments;

  SharedBlock(BlockStream.ReceivedBlock received, int organizationId, RecordDecoders records) {
    decoder =
        new TransactionDecoder(
            received.configuration(), received.header().height(), organizationId, records);
    timeMs = received.header().timeMs();
    estimatedBytes =
        Math.clamp(
            OVERHEAD_BYTES + (long) EXPANSION_FACTOR * received.block().getSerializedSize(),
            0,
            Integer.MAX_VALUE);
    segments =
        TransactionDecoder.splitSegments(
            StoredTransaction.decodeAll(received.block()).stream()
                .filter(stored -> stored.findValidEntry() != null)
                .toList());
    decodedSegments = segments.stream().map(segment -> new SharedValue<DecodedSegment>()).toList();
  }

  long getHeight() {
    return decoder.height();
  }

  long getTimeMs() {
    return timeMs;
  }

  int getEstimatedBytes() {
    return estimatedBytes;
  }

  int getSegmentCount() {
    return segments.size();
  }

  /** Returns the index in the block of a segment's last transaction. */
  int getLastIndex(int segmentIndex) {
    return segments.get(segmentIndex).getLast().index();
  }

  /** Decodes ahead of the streams. Further segments would take memory before they are needed. */
  void prepareFirstSegment() {
    try {
      if (!segments.isEmpty()) {
        var unused = getSegment(0);
      }
    } catch (LedgerException e) {
      // The first stream that needs the segment tries again, and reports the failure.
    }
  }

  DecodedSegment getSegment(int segmentIndex) {
    return decodedSegments
        .get(segmentIndex)
        .getOrCompute(() -> new DecodedSegment(decoder, timeMs, segments.get(segmentIndex)));
  }
}
