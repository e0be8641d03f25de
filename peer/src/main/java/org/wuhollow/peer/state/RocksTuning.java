package org.wuhollow.peer.state;

import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;

/** RocksDB's options for uniformly random point reads and writes, and the objects they refer to. */
final class RocksTuning implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int MEMTABLE_COUNT = 3;

  /** A point read decompresses a whole block; smaller blocks enlarge the resident index. */
  private static final int BLOCK_BYTES = 2048;

  /** The memtables hold what a restart must replay, so this also bounds the restart time. */
  private static final long MAX_MEMTABLE_BYTES = 64 * MIB;

  private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final RocksErrorListener errorListener = new RocksErrorListener();
  private final Options options = new Options();

  /**
   * Memtables take a quarter of {@code memoryBytes}. Filters and indexes add about 3 bytes per key.
   */
  RocksTuning(long memoryBytes) {
    options
        .setCreateIfMissing(true)
        .setListeners(List.of(errorListener))
        // Without a write-ahead log, RocksDB promises to recover a prefix of the writes only with
        // this.
        .setAtomicFlush(true)
        .setWriteBufferSize(Math.clamp(memoryBytes / 4 / MEMTABLE_COUNT, MIB, MAX_MEMTABLE_BYTES))
        .setMaxWriteBufferNumber(MEMTABLE_COUNT)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setAllowConcurrentMemtableWrite(false)
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(6)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setMaxBackgroundJobs(2)
        .setMaxFileOpeningThreads(2)
        // Spreads a table file's writeback, so that the block log's fsync does not queue behind it.
        .setBytesPerSync(MIB)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(MIB)
        .setStatsDumpPeriodSec(0)
        .setAllowFAllocate(false)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockSize(BLOCK_BYTES)
                .setFilterPolicy(bloomFilter)
                .setNoBlockCache(true));
  }

  Options getOptions() {
    return options;
  }

  RocksErrorListener getErrorListener() {
    return errorListener;
  }

  @Override
  public void close() {
    options.close();
    bloomFilter.close();
    errorListener.close();
  }
}
