package org.wuhollow.peer.history;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Versions;

/**
 * Reads the temporal entries that hold at {@code version}.
 *
 * @param storeHeight the height of {@code snapshot}
 */
record TemporalReader(
    StoreSnapshot snapshot, long storeHeight, long version, EmptyRanges emptyRanges) {
  TemporalReader(StoreSnapshot snapshot, long storeHeight, long version) {
    this(snapshot, storeHeight, version, new EmptyRanges());
  }

  static TemporalReader afterBlock(StoreSnapshot snapshot, long storeHeight, long height) {
    return new TemporalReader(snapshot, storeHeight, getLastVersion(height));
  }

  static long getLastVersion(long height) {
    return Versions.of(height + 1, 0) - 1;
  }

  TemporalReader withVersion(long otherVersion) {
    return new TemporalReader(snapshot, storeHeight, otherVersion);
  }

  @Nullable TemporalEntry findEntry(byte[] logicalKey) {
    byte[] openValue = snapshot.findValue(StoreKeys.createOpenKey(logicalKey));
    TemporalEntry entry = openValue == null ? null : TemporalEntry.decode(logicalKey, openValue);
    if (entry != null && entry.startVersion() <= version) {
      return entry;
    }
    for (byte[] window : listWindowPrefixes().reversed()) {
      byte[] prefix = Bytes.concat(window, logicalKey);
      StoreSnapshot.Item item =
          snapshot.findCeiling(prefix, Bytes.concat(prefix, Longs.toByteArray(version + 1)));
      entry = item == null ? null : TemporalEntry.decode(logicalKey, item.value());
      if (entry != null && entry.startVersion() <= version) {
        return entry;
      }
    }
    return null;
  }

  /** The bounds are logical keys, and {@code endKey} is exclusive. */
  TemporalCursor openCursor(byte[] startKey, byte[] endKey) {
    return new TemporalCursor(
        snapshot, listWindowPrefixes(), version, emptyRanges, startKey, endKey);
  }

  private List<byte[]> listWindowPrefixes() {
    List<byte[]> prefixes = new ArrayList<>();
    if (version < getLastVersion(storeHeight)) {
      int bits = StoreKeys.MIN_WINDOW_BITS - StoreKeys.WINDOW_STEP_BITS;
      do {
        bits += StoreKeys.WINDOW_STEP_BITS;
        prefixes.add(StoreKeys.startWindowKey(bits, Versions.getHeight(version)).toByteArray());
      } while (storeHeight >>> bits != 0);
    }
    return prefixes;
  }
}
