package org.wuhollow.peer.history;

import com.google.common.primitives.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the open entries and those of each window that hold at a version, in key order. */
final class TemporalCursor implements AutoCloseable {
  private final List<Source> sources = new ArrayList<>();
  private final long version;

  TemporalCursor(
      StoreSnapshot snapshot,
      List<byte[]> windowPrefixes,
      long version,
      byte[] startKey,
      byte[] endKey) {
    this.version = version;
    sources.add(new Source(snapshot, new byte[] {StoreKeys.OPEN}, startKey, endKey));
    windowPrefixes.forEach(prefix -> sources.add(new Source(snapshot, prefix, startKey, endKey)));
  }

  /** Returns null after the last entry. */
  @Nullable TemporalEntry readNext() {
    Source lowestSource = null;
    TemporalEntry lowest = null;
    for (Source source : sources) {
      TemporalEntry entry = source.peekEntry();
      if (entry != null
          && (lowest == null
              || Arrays.compareUnsigned(entry.logicalKey(), lowest.logicalKey()) < 0)) {
        lowest = entry;
        lowestSource = source;
      }
    }
    if (lowestSource != null) {
      lowestSource.next = null;
    }
    return lowest;
  }

  /** Skips the entries below {@code logicalKey}, which must be above the last one read. */
  void skipTo(byte[] logicalKey) {
    for (Source source : sources) {
      TemporalEntry next = source.next;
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

  private final class Source {
    private final byte[] prefix;
    private final StoreSnapshot.Cursor items;
    private @Nullable TemporalEntry next;
    private boolean isExhausted;

    Source(StoreSnapshot snapshot, byte[] prefix, byte[] startKey, byte[] endKey) {
      this.prefix = prefix;
      items = snapshot.openCursor(Bytes.concat(prefix, startKey), Bytes.concat(prefix, endKey));
    }

    @Nullable TemporalEntry peekEntry() {
      while (next == null && !isExhausted) {
        StoreSnapshot.Item item = items.readNext();
        isExhausted = item == null;
        next = item == null ? null : decodeIfValid(item);
      }
      return next;
    }

    private @Nullable TemporalEntry decodeIfValid(StoreSnapshot.Item item) {
      int keyEnd = item.key().length;
      if (prefix[0] == StoreKeys.CLOSED) {
        keyEnd -= Long.BYTES;
        if (ByteBuffer.wrap(item.key()).getLong(keyEnd) <= version) {
          return null;
        }
      }
      TemporalEntry entry =
          TemporalEntry.decode(Arrays.copyOfRange(item.key(), prefix.length, keyEnd), item.value());
      return entry.startVersion() <= version ? entry : null;
    }
  }
}
