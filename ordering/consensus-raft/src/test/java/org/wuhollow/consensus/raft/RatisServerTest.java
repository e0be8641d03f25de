package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

/** One Ratis server on real files. The test is its replica thread, and plays the leaders. */
@Timeout(120)
final class RatisServerTest {
  private static final long DISK_DELAY_MS = 100;

  @TempDir private Path root;
  private volatile boolean isDiskSlow;
  private volatile CompletableFuture<Void> diskRelease = CompletableFuture.completedFuture(null);
  private RaftState state;

  private volatile SyncedDirectories syncedDirectories;

  @AfterEach
  void closeServer() throws IOException {
    isDiskSlow = false;
    state.close();
  }

  @Test
  void replacingEntryIsAcknowledgedOnlyAfterItsFsync() throws IOException {
    startFollowerWithBusyDisk();

    CompletableFuture<Long> flushIndexAtReply =
        appendEntries(2, 3, 3).thenApply(_ -> state.getServer().getLog().getFlushIndex());
    appendEntries(2, 4, 4).join();

    assertThat(flushIndexAtReply.join()).isBetween(3L, 4L);
  }

  @Test
  void replacingEntriesCountAsDurableOnlyOnceTheyAreWritten() throws IOException {
    startFollowerWithBusyDisk();

    var _ = appendEntries(2, 3, 6);

    assertThat(state.getDurableLogEnd()).isEqualTo(new LogPosition(2, 6));
    assertThat(getSegmentFile("log_inprogress_3")).isNotEmptyFile();
  }

  @Test
  void powerLossThatUndoesUnsyncedDirectoryChangesKeepsVotesAndEntries(@TempDir Path linkDirectory)
      throws IOException {
    syncedDirectories = new SyncedDirectories(linkDirectory);
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    long term = 1;
    for (int step = 0; step < 5; step++) {
      long endIndex = state.getLogEnd().index();
      // The steps are: the first segment, a vote, a new term, a truncation, and a full segment.
      switch (step) {
        case 0 -> {}
        case 1 -> assertThat(requestVote(1, ++term)).isTrue();
        case 2 -> appendEntries(++term, endIndex + 1, endIndex + 3).join();
        case 3 -> appendEntries(++term, 3, endIndex - 1).join();
        default -> appendEntries(term, endIndex + 1, endIndex + 1_000).join();
      }
      LogPosition acknowledgedEnd = state.getLogEnd();

      state.close();
      syncedDirectories.revertUnsyncedChanges(root);
      startServer(List.of(1, 2, 3));

      assertThat(state.getTerm()).isEqualTo(term);
      assertThat(state.getDurableLogEnd()).isEqualTo(acknowledgedEnd);
      if (step == 1) {
        assertThat(requestVote(3, term)).isFalse();
      }
    }
  }

  /** Ratis bypasses {@link FileSystem}, so a flight recording observes its writes and fsyncs. */
  @Test
  void entriesAreSyncedBeforeTheirAcknowledgementAndAfterAStart(@TempDir Path outputDirectory)
      throws IOException {
    Path dump = outputDirectory.resolve("files.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      startServer(List.of(1, 2, 3));
      isDiskSlow = true;
      Runnable recordAcknowledgement = () -> new AcknowledgementEvent().commit();
      appendEntries(1, 0, 5).thenRun(recordAcknowledgement).join();
      appendEntries(1, 6, 900).thenRun(recordAcknowledgement).join();
      appendEntries(2, 800, 802).thenRun(recordAcknowledgement).join();
      state.close();
      state.open();
      recordAcknowledgement.run();
      recording.dump(dump);
    }

    List<RecordedEvent> events = new ArrayList<>(RecordingFile.readAllEvents(dump));
    events.sort(Comparator.comparing(RecordedEvent::getEndTime));
    Map<String, String> lastEventsBySegment = new HashMap<>();
    int acknowledgementCount = 0;
    for (RecordedEvent event : events) {
      String name = event.getEventType().getName();
      if (name.equals(AcknowledgementEvent.class.getName())) {
        assertThat(lastEventsBySegment.values()).containsOnly("jdk.FileForce");
        lastEventsBySegment.clear();
        acknowledgementCount++;
      } else if (String.valueOf(event.getString("path")).contains("/current/log_")) {
        lastEventsBySegment.put(event.getString("path"), name);
      }
    }
    assertThat(acknowledgementCount).isEqualTo(4);
  }

  private static final class AcknowledgementEvent extends Event {}

  @Test
  void fullDiskGrantsNoVote() throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    Files.createSymbolicLink(getSegmentFile("raft-meta.tmp"), Path.of("/dev/full"));

    assertThatThrownBy(() -> requestVote(1, 2)).hasStackTraceContaining("No space left on device");
  }

  @Test
  void powerLossThatUndoesTheShorteningOfASegmentRevivesNoEntry() throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    byte[] content = Files.readAllBytes(getSegmentFile("log_inprogress_0"));
    appendEntries(2, 3, 3).join();
    state.close();
    Files.write(getSegmentFile("log_0-2"), content);

    state.open();

    assertThat(state.getDurableLogEnd()).isEqualTo(new LogPosition(2, 3));
  }

  @ParameterizedTest
  @CsvSource({"0, -1", "5, -1", "60, 2", "95, 4"})
  void logContinuesAfterTheIntactEntriesOfAClosedSegment(int damagedPercent, long expectedIndex)
      throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    appendEntries(2, 6, 6).join();
    state.close();
    byte[] content = Files.readAllBytes(getSegmentFile("log_0-5"));
    content[content.length * damagedPercent / 100] ^= 1;
    Files.write(getSegmentFile("log_0-5"), content);

    state.open();

    assertThat(state.getDurableLogEnd().index()).isEqualTo(expectedIndex);
    appendEntries(2, expectedIndex + 1, 6).join();
    assertThat(state.getDurableLogEnd()).isEqualTo(new LogPosition(2, 6));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killAfterATruncationLowersTheMarkerPositionOnlyIfKeptEntriesAreLost(
      boolean areKeptEntriesLost) throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    appendEntries(2, 3, 3).join();
    state.close();
    Files.delete(getSegmentFile("log_inprogress_3"));
    if (areKeptEntriesLost) {
      Files.delete(getSegmentFile("log_0-2"));
    }

    startServer(List.of(1, 2, 3));

    assertThat(state.getMarkerPosition())
        .isEqualTo(areKeptEntriesLost ? LogPosition.EMPTY : new LogPosition(1, 5));
  }

  @Test
  void finalBlocksOfAnEarlierTermDoNotLowerTheMarkerPosition() throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 1).join();
    appendEntries(3, 2, 2).join();

    state.skipTo(new LogPosition(2, 8));

    assertThat(state.getMarkerPosition()).isEqualTo(new LogPosition(3, 2));
    appendEntries(4, 9, 9).join();
    assertThat(state.getMarkerPosition()).isEqualTo(new LogPosition(4, 9));
  }

  @Test
  void closeWaitsForALogWriterThatOutlastsTheTimeoutOfRatis() throws Exception {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    diskRelease = new CompletableFuture<>();
    var _ = appendEntries(1, 6, 6);
    waitUntil(() -> diskRelease.getNumberOfDependents() > 0);
    var _ = diskRelease.completeOnTimeout(null, 4_500, TimeUnit.MILLISECONDS);

    state.close();

    assertThat(diskRelease).isDone();
  }

  @Test
  void failedTruncationIsReported() throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    Files.delete(getSegmentFile("log_inprogress_0"));
    Files.createDirectory(getSegmentFile("log_inprogress_0"));

    assertThatThrownBy(() -> appendEntries(2, 3, 3).getNow(null))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContainingAll("from index 3", root.toString());
  }

  @Test
  void valueWithoutAPermitIsRefusedByAReply() throws Exception {
    startServer(List.of(2));
    state.startElectionAfter(0);
    waitUntil(() -> state.getServer().getInfo().isLeaderReady());
    isDiskSlow = true;
    var _ = state.getServer().submitValue(ByteString.copyFromUtf8("first"));

    var reply = state.getServer().submitValue(ByteString.copyFromUtf8("second"));

    assertThat(reply).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void closeEndsWhileTheCacheEvictionWaitsForTheLog() throws Exception {
    startServer(List.of(1, 2, 3));
    // Each term has a segment, and a start caches only the last ones.
    for (int index = 0; index < 10; index++) {
      appendEntries(index + 1, index, index).join();
    }
    state.close();
    state.open();
    RaftLogBase log = (RaftLogBase) state.getServer().getLog();
    FutureTask<Void> closure =
        new FutureTask<>(
            () -> {
              state.close();
              return null;
            });

    try (var _ = log.readLock()) {
      Thread.ofPlatform().daemon().start(closure);
      waitUntil(RatisServerTest::isCloseWaitingForLock);
      for (int index = 0; index < 6; index++) {
        // A cache miss wakes the eviction thread.
        assertThat(log.get(index)).isNotNull();
        Thread.sleep(20);
      }
    }

    assertThat(closure).succeedsWithin(Duration.ofSeconds(30));
  }

  private static boolean isCloseWaitingForLock() {
    return Thread.getAllStackTraces().values().stream()
        .map(Arrays::toString)
        .anyMatch(
            stack -> stack.contains("SegmentedRaftLog.close(") && stack.contains(".writeLock("));
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }

  /** Entries 0 to 5 of term 1 are durable, and entry 6 awaits its fsync. */
  private void startFollowerWithBusyDisk() throws IOException {
    startServer(List.of(1, 2, 3));
    appendEntries(1, 0, 5).join();
    isDiskSlow = true;
    var _ = appendEntries(1, 6, 6);
  }

  private void startServer(List<Integer> ordererIds) throws IOException {
    RatisDirectory directory = new RatisDirectory(createFileSystem(), root.resolve("ratis"));
    VoteCalls voteCalls = new VoteCalls(null, 1);
    RaftProperties properties = RatisSettings.createProperties(directory.getRoot(), 16);
    RaftServerConfigKeys.Write.setElementLimit(properties, 1);
    state =
        new RaftState(
            directory,
            new LogBase(new AtomicFile(LocalFileSystem.INSTANCE, root.resolve("log_base"))),
            new ReplacedLogEnd(
                new AtomicFile(LocalFileSystem.INSTANCE, root.resolve("replaced_log_end"))),
            voteCalls,
            base ->
                new RatisServer(
                    new Membership(2, ordererIds),
                    directory,
                    properties,
                    new RatisTunnel(voteCalls, directory, (_, _, _) -> null),
                    new SignalingStateMachine(base, directory, () -> {}, _ -> {})));
    state.open();
  }

  /**
   * Ratis's log writer uses the file system before each fsync, so a delay here delays the fsync.
   */
  private FileSystem createFileSystem() {
    Thread testThread = Thread.currentThread();
    return (FileSystem)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {FileSystem.class},
            (_, method, arguments) -> {
              if (isDiskSlow && !Thread.currentThread().equals(testThread)) {
                Thread.sleep(DISK_DELAY_MS);
              }
              if (!Thread.currentThread().equals(testThread)) {
                diskRelease.join();
              }
              if (syncedDirectories != null && method.getName().equals("syncDirectory")) {
                syncedDirectories.recordSync((Path) arguments[0]);
              }
              return method.invoke(LocalFileSystem.INSTANCE, arguments);
            });
  }

  private CompletableFuture<AppendEntriesReplyProto> appendEntries(
      long term, long firstIndex, long lastIndex) throws IOException {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(Membership.toPeerId(1).toByteString())
                    .setReplyId(Membership.toPeerId(2).toByteString())
                    .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RatisServer.GROUP_ID)))
            .setLeaderTerm(term)
            .setLeaderCommit(-1);
    if (firstIndex > 0) {
      request.setPreviousLog(state.findPosition(firstIndex - 1).toTermIndex().toProto());
    }
    for (long index = firstIndex; index <= lastIndex; index++) {
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ClientId.randomId().toByteString())));
    }
    state.raiseTerm(term);
    return state.appendEntries(request.build());
  }

  private boolean requestVote(int candidateId, long term) throws IOException {
    return state
        .getServer()
        .requestVote(candidateId, new RaftMessage.VoteRequest(1, term, state.getLogEnd()));
  }

  private Path getSegmentFile(String name) {
    return root.resolve("ratis", RatisServer.GROUP_ID.getUuid().toString(), "current", name);
  }
}
