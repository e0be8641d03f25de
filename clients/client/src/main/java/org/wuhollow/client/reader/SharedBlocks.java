package org.wuhollow.client.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.BlockStream.ReceivedBlock;
import org.wuhollow.client.reader.DecodedSegment.BlockPart;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;

/**
 * The valid transactions of consecutive blocks that arrived together, in segments that are decoded
 * on demand. Small blocks share a segment, and thus the call that reveals its secrets. Thread-safe.
 */
final class SharedBlocks {
  /** A typical transaction, its decoded forms and its encoding take this many times its size. */
  private static final int EXPANSION_FACTOR = 12;

  private static final int OVERHEAD_BYTES = 4_096;
  private static final Duration MIN_SEGMENT_LIFETIME = Duration.ofSeconds(1);

  private final long firstHeight;
  private final long[] timesMs;

  /** That of the block before the first, and then each block's. */
  private final List<Hash> hashes = new ArrayList<>();

  private final List<String> cursorHashes = new ArrayList<>();
  private final int estimatedBytesPerBlock;
  private final List<List<BlockPart>> segments = new ArrayList<>();
  private final List<SharedValue<DecodedSegment>> decodedSegments;

  /** Only the last of {@code blocks} may exceed a segment's size. */
  SharedBlocks(List<ReceivedBlock> blocks, int organizationId, RecordDecoders records) {
    firstHeight = blocks.getFirst().header().height();
    timesMs = blocks.stream().mapToLong(received -> received.header().timeMs()).toArray();
    hashes.add(blocks.getFirst().header().previousHash());
    long byteCount = 0;
    for (ReceivedBlock received : blocks) {
      byteCount += received.block().getSerializedSize();
      addBlock(received, organizationId, records);
    }
    estimatedBytesPerBlock =
        Math.clamp(
            OVERHEAD_BYTES + EXPANSION_FACTOR * byteCount / blocks.size(), 0, Integer.MAX_VALUE);
    decodedSegments = segments.stream().map(segment -> new SharedValue<DecodedSegment>()).toList();
  }

  long getFirstHeight() {
    return firstHeight;
  }

  long getLastHeight() {
    return firstHeight + timesMs.length - 1;
  }

  long getTimeMs(long height) {
    return timesMs[Math.toIntExact(height - firstHeight)];
  }

  /** {@code height} can also be that before the first block. */
  Hash getHash(long height) {
    return hashes.get(Math.toIntExact(height - firstHeight + 1));
  }

  EventCursor getBlockEnd(long height) {
    EventCursor end = EventCursor.atEndOfBlock(height);
    return new EventCursor(
        height, end.index(), cursorHashes.get(Math.toIntExact(height - firstHeight)));
  }

  int getEstimatedBytesPerBlock() {
    return estimatedBytesPerBlock;
  }

  int getSegmentCount() {
    return segments.size();
  }

  /** Returns the height of a segment's first transaction. */
  long getSegmentStartHeight(int segmentIndex) {
    return segments.get(segmentIndex).getFirst().decoder().height();
  }

  /** Returns the position of a segment's last transaction. */
  EventCursor getSegmentEnd(int segmentIndex) {
    BlockPart part = segments.get(segmentIndex).getLast();
    return new EventCursor(part.decoder().height(), part.transactions().getLast().index());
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
        .getOrCompute(() -> new DecodedSegment(segments.get(segmentIndex)));
  }

  /** Makes a later call decode the segment again, but not for each of many waiting streams. */
  void expireSegment(int segmentIndex) {
    if (getSegment(segmentIndex).getAge().compareTo(MIN_SEGMENT_LIFETIME) > 0) {
      decodedSegments.get(segmentIndex).discardValue();
    }
  }

  private void addBlock(ReceivedBlock received, int organizationId, RecordDecoders records) {
    hashes.add(BlockHeader.computeHash(received.block().getBlock().getSignedHeader().getHeader()));
    cursorHashes.add(
        received.configuration().hasFeature(RulesFeature.HASHED_CURSORS)
            ? EventCursor.abbreviateHash(hashes.getLast())
            : "");
    var decoder =
        new TransactionDecoder(
            received.configuration(), received.header().height(), organizationId, records);
    List<List<StoredTransaction>> parts =
        TransactionDecoder.splitSegments(
            StoredTransaction.decodeAll(received.block()).stream()
                .filter(stored -> stored.findValidEntry() != null)
                .toList());
    for (int index = 0; index < parts.size(); index++) {
      if (index > 0 || segments.isEmpty()) {
        segments.add(new ArrayList<>());
      }
      segments
          .getLast()
          .add(
              new BlockPart(
                  decoder, received.header().timeMs(), cursorHashes.getLast(), parts.get(index)));
    }
  }
}
