package org.wuhollow.consensus.raft;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.wuhollow.orderer.consensus.ConsensusApplication;

/** The Ratis properties of a replica. Ratis's defaults stand for fsync before every reply. */
final class RatisSettings {
  // Election starts every election, so Ratis's own timers must never fire.
  private static final TimeDuration NEVER = TimeDuration.valueOf(20, TimeUnit.DAYS);
  static final int MAX_ENTRY_BYTES = ConsensusApplication.MAX_VALUE_BYTES + 1024;
  private static final int EXPECTED_ENTRY_BYTES = 1024;
  private static final int CACHED_SEGMENT_COUNT = 2;

  private RatisSettings() {}

  static RaftProperties createProperties(Path storageDirectory, int retainedEntryCount) {
    RaftProperties properties =
        new RaftProperties() {
          // Ratis would split the text of this setting at commas, and expand variables in it.
          @Override
          public List<File> getFiles(String name, List<File> defaultValue) {
            return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
                ? List.of(storageDirectory.toFile())
                : super.getFiles(name, defaultValue);
          }
        };
    RaftConfigKeys.Rpc.setType(properties, new TunnelRpcType());

    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, NEVER);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, NEVER.add(TimeDuration.ONE_SECOND));
    // By default, Ratis shuts down after the process was paused for a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, NEVER);
    // No value is ever submitted twice, so the retry cache only costs memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);
    RaftServerConfigKeys.ThreadPool.setServerCached(properties, false);
    RaftServerConfigKeys.ThreadPool.setServerSize(properties, 1);
    RaftServerConfigKeys.ThreadPool.setProxySize(properties, 1);
    configureLog(properties, retainedEntryCount);
    return properties;
  }

  private static void configureLog(RaftProperties properties, int retainedEntryCount) {
    // Only whole segments are purged, so a segment holds about as much as is retained.
    SizeInBytes segmentSize = SizeInBytes.valueOf((long) retainedEntryCount * EXPECTED_ENTRY_BYTES);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, segmentSize);
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, segmentSize);
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, CACHED_SEGMENT_COUNT);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 1024));
    // A torn write ends the log. The rejoin rule treats the shorter log like any old disk.
    RaftServerConfigKeys.Log.setCorruptionPolicy(
        properties, RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN);
    // A commit record after every commit would double the fsyncs and messages.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // An append must be in the log when the call returns: a fence reads the log's end next.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
  }
}
