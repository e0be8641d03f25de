package org.wuhollow.peer.history;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/** A store between two batches. Every read verifies the checksums of its data. Not thread-safe. */
final class StoreSnapshot implements AutoCloseable {
  /** A stored key with its value. */
  @SuppressWarnings("ArrayRecordComponent")
  record Item(byte[] key, byte[] value) {}

  private final RocksDB database;
  private final Function<RocksDBException, RuntimeException> failureHandler;
  private final Runnable onClose;
  private final Snapshot snapshot;
  private final ReadOptions options;

  /** Creating an iterator costs more than a seek, so all single seeks share this one. */
  private @Nullable RocksIterator sharedIterator;

  StoreSnapshot(
      RocksDB database,
      Function<RocksDBException, RuntimeException> failureHandler,
      Runnable onClose) {
    this.database = database;
    this.failureHandler = failureHandler;
    this.onClose = onClose;
    snapshot = database.getSnapshot();
    options = new ReadOptions().setSnapshot(snapshot);
  }

  Optional<StoreHead> findHead() {
    return Optional.ofNullable(findValue(StoreHead.KEY)).map(StoreHead::decode);
  }

  byte @Nullable [] findValue(byte[] key) {
    try {
      return database.get(options, key);
    } catch (RocksDBException e) {
      throw failureHandler.apply(e);
    }
  }

  /** Overlaps the look-ups' cache misses. Omits the keys that are absent, or fail to be read. */
  void prefetchValues(List<byte[]> keys, BiConsumer<byte[], byte[]> consumer) {
    // The blocks of replaced rows are seldom read twice, and would evict those of reports.
    try (var uncached = new ReadOptions()) {
      List<byte[]> values =
          database.multiGetAsList(uncached.setSnapshot(snapshot).setFillCache(false), keys);
      for (int index = 0; index < values.size(); index++) {
        if (values.get(index) != null) {
          consumer.accept(keys.get(index), values.get(index));
        }
      }
    } catch (RocksDBException e) {
      throw failureHandler.apply(e);
    }
  }

  /** Returns the first item from {@code key} on, if it has {@code prefix}. */
  @Nullable Item findCeiling(byte[] prefix, byte[] key) {
    RocksIterator iterator = getSharedIterator();
    iterator.seek(key);
    return readItem(iterator, prefix);
  }

  /** Returns the last item up to {@code key}, if it has {@code prefix}. */
  @Nullable Item findFloor(byte[] prefix, byte[] key) {
    RocksIterator iterator = getSharedIterator();
    iterator.seekForPrev(key);
    return readItem(iterator, prefix);
  }

  /** {@code endKey} is exclusive. Close the cursor before the snapshot. */
  Cursor openCursor(byte[] startKey, byte[] endKey) {
    return new Cursor(startKey, endKey);
  }

  @Override
  public void close() {
    if (sharedIterator != null) {
      sharedIterator.close();
    }
    options.close();
    database.releaseSnapshot(snapshot);
    onClose.run();
  }

  private RocksIterator getSharedIterator() {
    if (sharedIterator == null) {
      sharedIterator = database.newIterator(options);
    }
    return sharedIterator;
  }

  private @Nullable Item readItem(RocksIterator iterator, byte[] prefix) {
    if (iterator.isValid()) {
      byte[] key = iterator.key();
      return StoreKeys.hasPrefix(key, prefix) ? new Item(key, iterator.value()) : null;
    }
    try {
      // Damage ends an iteration just as the last key does.
      iterator.status();
      return null;
    } catch (RocksDBException e) {
      throw failureHandler.apply(e);
    }
  }

  /** The items of a range, in key order. */
  final class Cursor implements AutoCloseable {
    private static final byte[] NO_PREFIX = {};

    private final Slice upperBound;
    private final ReadOptions boundedOptions;
    private final RocksIterator iterator;

    private Cursor(byte[] startKey, byte[] endKey) {
      upperBound = new Slice(endKey);
      boundedOptions = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(upperBound);
      iterator = database.newIterator(boundedOptions);
      iterator.seek(startKey);
    }

    void seekTo(byte[] key) {
      iterator.seek(key);
    }

    /** Returns null after the last item. */
    @Nullable Item readNext() {
      Item item = readItem(iterator, NO_PREFIX);
      if (item != null) {
        iterator.next();
      }
      return item;
    }

    @Override
    public void close() {
      iterator.close();
      boundedOptions.close();
      upperBound.close();
    }
  }
}
