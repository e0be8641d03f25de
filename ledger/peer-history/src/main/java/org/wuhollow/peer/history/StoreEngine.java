package org.wuhollow.peer.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.Filter;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The RocksDB settings and the native memory that a peer's stores share. journal/history-indexes.md
 * has the measurements behind them.
 */
final class StoreEngine implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final int LEVEL_0_FILE_COUNT = 6;
  private static final double MEMTABLE_FILTER_RATIO = 0.02;

  /** Each holds its index and its filter in memory, about 2 MiB. */
  private static final int MAX_OPEN_FILES = 256;

  /** Flushes and compactions share the disk with the block log. */
  private static final long MAX_WRITE_BYTES_PER_SECOND = 32 * MIB;

  private final RateLimiter rateLimiter;
  private final Cache cache;
  private final Filter filter;
  private final Options options;

  StoreEngine(Path directory, long offHeapBudgetBytes) throws IOException {
    Files.createDirectories(directory);
    // The temporary directory may forbid execution, and a killed process would leave a copy there.
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    RocksDB.loadLibrary();
    // These threads run no Java code, so no safepoint and no thread of the ledger waits for them.
    for (Priority pool : List.of(Priority.LOW, Priority.HIGH)) {
      Env.getDefault().lowerThreadPoolCPUPriority(pool).lowerThreadPoolIOPriority(pool);
    }
    rateLimiter = new RateLimiter(MAX_WRITE_BYTES_PER_SECOND);
    cache = new LRUCache(Math.clamp(offHeapBudgetBytes / 64, 16 * MIB, 256 * MIB), 2);
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(Math.clamp(offHeapBudgetBytes / 64, 8 * MIB, 64 * MIB))
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_RATIO)
            .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setOptimizeFiltersForHits(true)
            .setAllowConcurrentMemtableWrite(false)
            .setMaxOpenFiles(MAX_OPEN_FILES)
            // Small writes to the disk keep a compaction from delaying the block log's fsync.
            .setBytesPerSync(MIB)
            .setRateLimiter(rateLimiter)
            .setAllowFAllocate(false)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            .setStatsDumpPeriodSec(0)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(filter));
  }

  RocksDB openDatabase(Path directory) throws RocksDBException {
    return RocksDB.open(options, directory.toString());
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    cache.close();
    rateLimiter.close();
  }
}
