package org.wuhollow.peer.history;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges the open entries and those of each window that hold at a version, in key order. */
final class TemporalCursor implements AutoCloseable {
  private final List<Source> sources = new ArrayList<>();
  private final long version;
  private final EmptyRanges emptyRanges;
  private final byte[] endKey;

  TemporalCursor(
      StoreSnapshot snapshot,
      List<byte[]> windowPrefixes,
      long version,
      EmptyRanges emptyRanges,
      byte[] startKey,
      byte[] endKey) {
    this.version = version;
    this.emptyRanges = emptyRanges;
    this.endKey = endKey;
    sources.add(new Source(snapshot, new byte[] {StoreKeys.OPEN}, startKey, endKey));
    windowPrefixes.forEach(prefix -> sources.add(new Source(snapshot, prefix, startKey, endKey)));
  }

  /**
   * Returns null after the last entry. No source advances beyond the result, since its next entry
   * that holds can be millions of entries away.
   */
  @Nullable TemporalEntry readNext() {
    TemporalEntry entry = null;
    byte[] firstSkippedKey = null;
    long skippedCount = 0;
    for (Source source = findLowestSource(); source != null; source = findLowestSource()) {
      byte[] logicalKey = Objects.requireNonNull(source.next).logicalKey();
      entry = source.takeEntry();
      if (entry != null) {
        break;
      }
      if (skippedCount++ == 0) {
        firstSkippedKey = logicalKey;
      }
      byte[] emptyEndKey = emptyRanges.findEndKey(logicalKey);
      if (emptyEndKey != null) {
        skipTo(emptyEndKey);
      }
    }
    if (firstSkippedKey != null && skippedCount >= EmptyRanges.MIN_ENTRY_COUNT) {
      emptyRanges.addRange(firstSkippedKey, entry == null ? endKey : entry.logicalKey());
    }
    return entry;
  }

  /** Skips the entries below {@code logicalKey}, which must be above the last one read. */
  void skipTo(byte[] logicalKey) {
    for (Source source : sources) {
      Candidate next = source.next;
      if (!source.isExhausted
          && (next == null || Arrays.compareUnsigned(next.logicalKey(), logicalKey) < 0)) {
        source.items.seekTo(Bytes.concat(source.prefix, logicalKey));
        source.next = null;
      }
    }
  }

  @Override
  public void close() {
    sources.forEach(source -> source.items.close());
  }

  private @Nullable Source findLowestSource() {
    Source lowestSource = null;
    Candidate lowest = null;
    for (Source source : sources) {
      Candidate candidate = source.peekCandidate();
      if (candidate != null
          && (lowest == null
              || Arrays.compareUnsigned(candidate.logicalKey(), lowest.logicalKey()) < 0)) {
        lowest = candidate;
        lowestSource = source;
      }
    }
    return lowestSource;
  }

  /** A stored entry, which need not hold at the version. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Candidate(byte[] logicalKey, long endVersion, byte[] value) {}

  private final class Source {
    private final byte[] prefix;
    private final StoreSnapshot.Cursor items;
    private @Nullable Candidate next;
    private boolean isExhausted;

    Source(StoreSnapshot snapshot, byte[] prefix, byte[] startKey, byte[] endKey) {
      this.prefix = prefix;
      items = snapshot.openCursor(Bytes.concat(prefix, startKey), Bytes.concat(prefix, endKey));
    }

    @Nullable Candidate peekCandidate() {
      if (next == null && !isExhausted) {
        StoreSnapshot.Item item = items.readNext();
        isExhausted = item == null;
        next = item == null ? null : splitItem(item);
      }
      return next;
    }

    /** Consumes the peeked candidate, and returns null unless it holds. */
    @Nullable TemporalEntry takeEntry() {
      Candidate candidate = Objects.requireNonNull(next);
      next = null;
      if (candidate.endVersion() <= version) {
        return null;
      }
      TemporalEntry entry = TemporalEntry.decode(candidate.logicalKey(), candidate.value());
      return entry.startVersion() <= version ? entry : null;
    }

    private Candidate splitItem(StoreSnapshot.Item item) {
      boolean isClosed = prefix[0] == StoreKeys.CLOSED;
      int keyEnd = item.key().length - (isClosed ? Long.BYTES : 0);
      return new Candidate(
          Arrays.copyOfRange(item.key(), prefix.length, keyEnd),
          isClosed ? ByteBuffer.wrap(item.key()).getLong(keyEnd) : Long.MAX_VALUE,
          item.value());
    }
  }
}
