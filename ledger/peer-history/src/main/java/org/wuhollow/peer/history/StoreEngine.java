package org.wuhollow.peer.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.Filter;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * The RocksDB settings and the native memory that a peer's stores share. journal/history-indexes.md
 * has the measurements behind them.
 */
final class StoreEngine implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int FILTER_BITS_PER_KEY = 10;
  private static final int LEVEL_0_FILE_COUNT = 8;
  private static final int LEVEL_SIZE_RATIO = 5;

  /**
   * A memtable holds only a few sorted batches, and stays in the cache. In one large memtable, each
   * insert would miss the cache several times.
   */
  private static final int MEMTABLES_PER_FLUSH = 16;

  private static final double MEMTABLE_FILTER_RATIO = 0.02;

  /** Each holds its index and its filter in memory, about 2 MiB. */
  private static final int MAX_OPEN_FILES = 256;

  /** Flushes and compactions share the disk with the block log. */
  private static final long MAX_WRITE_BYTES_PER_SECOND = 32 * MIB;

  private final RateLimiter rateLimiter;
  private final Cache cache;
  private final Filter filter;
  private final Options options;
  private final Options importOptions;
  private final EnvOptions importFileOptions;

  StoreEngine(Path directory, long offHeapBudgetBytes) throws IOException {
    Files.createDirectories(directory);
    loadLibrary();
    // These threads run no Java code, so no safepoint and no thread of the ledger waits for them.
    for (Priority pool : List.of(Priority.LOW, Priority.HIGH)) {
      Env.getDefault().lowerThreadPoolCPUPriority(pool).lowerThreadPoolIOPriority(pool);
    }
    rateLimiter = new RateLimiter(MAX_WRITE_BYTES_PER_SECOND);
    cache = new LRUCache(Math.clamp(offHeapBudgetBytes / 64, 16 * MIB, 256 * MIB), 2);
    filter = new BloomFilter(FILTER_BITS_PER_KEY);
    options =
        createOptionsWithInsertHints()
            .setCreateIfMissing(true)
            .setWriteBufferSize(Math.clamp(offHeapBudgetBytes / 1024, MIB / 2, 3 * MIB))
            .setMinWriteBufferNumberToMerge(MEMTABLES_PER_FLUSH)
            .setMaxWriteBufferNumber(2 * MEMTABLES_PER_FLUSH)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_RATIO)
            .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
            // Changes touch every file of the imported state. Levels of fixed sizes fill from the
            // top,
            // so they leave that state in the last level alone.
            .setLevelCompactionDynamicLevelBytes(false)
            .setMaxBytesForLevelMultiplier(LEVEL_SIZE_RATIO)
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
    // Imported files go to the last level, which has no filters.
    importOptions = new Options().setCompressionType(CompressionType.LZ4_COMPRESSION);
    importFileOptions = new EnvOptions().setBytesPerSync(MIB).setAllowFallocate(false);
  }

  RocksDB openDatabase(Path directory) throws RocksDBException {
    return RocksDB.open(options, directory.toString());
  }

  SstFileWriter createFileWriter() {
    return new SstFileWriter(importFileOptions, importOptions);
  }

  @Override
  public void close() {
    importFileOptions.close();
    importOptions.close();
    options.close();
    filter.close();
    cache.close();
    rateLimiter.close();
  }

  /** The data volume may forbid execution. A killed process must leave no copy of the library. */
  private static void loadLibrary() throws IOException {
    Path directory = Files.createTempDirectory("wuhollow-rocksdb");
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      RocksDB.loadLibrary();
    } finally {
      Store.deleteDirectory(directory);
    }
  }

  /** Each insert then searches from the previous one. The Java API has no setter for this. */
  private static Options createOptionsWithInsertHints() {
    var properties = new Properties();
    properties.setProperty("memtable_insert_with_hint_prefix_extractor", "fixed:1");
    try (var databaseOptions = new DBOptions();
        var familyOptions = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return new Options(databaseOptions, familyOptions);
    }
  }
}
