package org.wuhollow.consensus.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.consensus.raft.RaftConsensusFactory;
import org.wuhollow.node.FailureText;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

final class RaftConformanceTest extends ConformanceSuite {
  private static final int RETAINED_ENTRY_COUNT = 4;

  @Override
  ConsensusFactory createFactory() {
    return new RaftConsensusFactory(RETAINED_ENTRY_COUNT);
  }

  @Override
  int getQuorumSize(int ordererCount) {
    return ordererCount / 2 + 1;
  }

  @Override
  int getPruningDistance() {
    // Several log segments.
    return 400;
  }

  @Test
  void purgesTheLogBehindFinalBlocks() {
    List<Integer> allIds = startCluster(3);
    cluster.decideValues(allIds, getPruningDistance());

    for (int id : allIds) {
      cluster.waitUntil(
          id + " deletes its first segment",
          () ->
              listSegments(id).stream()
                  .noneMatch(path -> path.getFileName().toString().startsWith("log_0-")));
      assertThat(listSegments(id)).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followersReturnInTurnWithoutAnElection(boolean isDiskEmpty) {
    List<Integer> allIds = startCluster(5);
    List<String> values = cluster.decideValues(allIds, 3);
    cluster.waitUntilRejoined(allIds);
    int leaderId = cluster.waitForLeader();
    long term = cluster.getOrderer(leaderId).getStatus().view();
    List<Integer> followerIds = cluster.getIdsExcept(List.of(leaderId));

    // The leader's answer is often the last one.
    cluster.getNetwork().setConditions(new TestNetwork.Conditions(0, 20, 0, 0));

    for (int id : followerIds) {
      cluster.stopOrderers(List.of(id));
      if (isDiskEmpty) {
        cluster.replaceDisk(id, cluster.createEmptyDisk());
      }
      cluster.decideValues(cluster.getRunningIds(), 2);
      cluster.startOrderers(List.of(id));
      cluster.waitUntilRejoined(allIds);
      assertThat(cluster.getOrderer(id).getAppliedValues()).containsAll(values);
      assertThat(cluster.getOrderer(id).isLastDecisionFresh()).isFalse();
    }

    cluster.stopOrderers(followerIds.subList(0, 2));
    cluster.decideValues(cluster.getRunningIds(), 1);
    assertThat(cluster.getOrderer(followerIds.getLast()).isLastDecisionFresh()).isTrue();
    assertThat(cluster.getOrderer(leaderId).getStatus().view()).isEqualTo(term);
  }

  @Test
  void newLeaderWaitsForItsFirstReplies() {
    List<Integer> allIds = startCluster(3);
    cluster.decideValues(allIds, 1);
    cluster.waitUntilRejoined(allIds);
    // The clocks pass the leader's quorum timeout, wherever they have started.
    TestCluster.sleepFor(Duration.ofSeconds(5));
    cluster.getNetwork().setConditions(new TestNetwork.Conditions(75, 0, 0, 0));

    cluster.stopOrderers(getIdsFromLeader(1));

    cluster.decideValues(cluster.getRunningIds(), 1);
  }

  @Test
  void returnBesideASilentOrdererFencesTheTerm() {
    List<Integer> allIds = startCluster(5);
    cluster.decideValues(allIds, 1);
    cluster.waitUntilRejoined(allIds);
    List<Integer> ids = getIdsFromLeader(3);
    long term = cluster.getOrderer(ids.getFirst()).getStatus().view();
    cluster.stopOrderers(ids.subList(1, 3));

    cluster.startOrderers(List.of(ids.get(1)));
    cluster.waitUntilRejoined(cluster.getRunningIds());

    assertThat(cluster.getOrderer(ids.get(1)).getStatus().view()).isGreaterThan(term + 1);
  }

  @Test
  void leaderStepsDownWhenHalfOfItsFollowersFindItSlow() {
    List<Integer> allIds = startCluster(5);
    cluster.decideValues(allIds, 1);
    cluster.waitUntilRejoined(allIds);
    List<Integer> ids = getIdsFromLeader(3);
    int slowId = ids.getFirst();

    cluster.getOrderer(ids.get(1)).markLeaderSlow(slowId);
    TestCluster.sleepFor(Duration.ofMillis(500));
    assertThat(cluster.waitForLeader()).isEqualTo(slowId);

    cluster.getOrderer(ids.get(2)).markLeaderSlow(slowId);
    cluster.waitUntil("another orderer leads", () -> cluster.waitForLeader() != slowId);
    cluster.decideValues(allIds, 3);
  }

  @Test
  void restartsAfterATornWrite() throws IOException {
    List<Integer> allIds = startCluster(3);
    List<String> values = cluster.decideValues(allIds, 3);
    cluster.stopOrderers(allIds);
    Path openSegment =
        listSegments(1).stream()
            .filter(path -> path.getFileName().toString().startsWith("log_inprogress"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(openSegment);
    // The file is preallocated with zeros, so a torn entry has its full length and a bad checksum.
    Arrays.fill(content, content.length - 10, content.length, (byte) 0);
    Files.write(openSegment, Arrays.copyOf(content, content.length + 100));
    cluster.startOrderers(allIds);

    cluster.waitUntilApplied(allIds, values);
    cluster.decideValues(allIds, 3);
    cluster.stopOrderers(List.of(1));
    cluster.startOrderers(List.of(1));
    cluster.decideValues(allIds, 3);
  }

  @Test
  void restartsWithADamagedClosedSegment() throws IOException {
    List<Integer> allIds = startCluster(3);
    List<String> values = cluster.decideValues(allIds, 3);
    // A new term closes the open segment.
    cluster.stopOrderers(allIds);
    cluster.startOrderers(allIds);
    cluster.decideValues(allIds, 3);
    cluster.stopOrderers(List.of(1));
    Path closedSegment =
        listSegments(1).stream()
            .filter(path -> path.getFileName().toString().matches("log_\\d+-\\d+"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(closedSegment);
    content[content.length / 2] ^= 1;
    Files.write(closedSegment, content);
    cluster.startOrderers(List.of(1));

    cluster.waitUntilRejoined(allIds);
    // The quorum now needs the damaged orderer.
    cluster.stopOrderers(List.of(2));
    cluster.decideValues(List.of(1, 3), 3);
    assertThat(cluster.getOrderer(1).getAppliedValues()).containsAll(values);
  }

  @Test
  void electsWithTheVoteOfAnEmptyLog() {
    List<Integer> allIds = startCluster(3);
    List<String> values = cluster.decideValues(allIds, getPruningDistance());
    cluster.stopOrderers(allIds);
    cluster.replaceDisk(2, cluster.createEmptyDisk());
    // Without the third orderer, only a vouch lets the empty one vote.
    List<Integer> presentIds = List.of(1, 2);
    cluster.startOrderers(presentIds);
    presentIds.forEach(id -> cluster.getOrderer(id).vouchForDisk());

    cluster.decideValues(presentIds, 3);
    assertThat(cluster.getOrderer(2).getAppliedValues()).containsAll(values);
  }

  @Test
  void markerOfACatchUpNamesOnlyWhatTheDiskHolds() {
    List<Integer> allIds = startCluster(3);
    cluster.decideValues(allIds, 1);
    cluster.stopOrderers(List.of(3));
    cluster.decideValues(List.of(1, 2), 10);
    long missedSequence = cluster.getOrderer(1).getDecisions().getLast().position().sequence();

    cluster.startOrderers(List.of(3));

    cluster.waitUntilRejoined(allIds);
    assertThat(cluster.getOrderer(3).getFirstMarker().getPositionSequence())
        .isLessThan(missedSequence);
  }

  @Test
  void vouchedOrdererCompletesItsRejoinOnlyWithEveryEarlierDecision() {
    List<Integer> allIds = startCluster(3);
    List<Integer> vouchedIds = getIdsFromLeader(1);
    List<Integer> otherIds = cluster.getIdsExcept(vouchedIds);
    cluster.decideValues(allIds, 1);
    cluster.stopOrderers(vouchedIds);
    cluster.decideValues(otherIds, 1);
    List<Decision> fetchedDecisions = cluster.getOrderer(otherIds.getFirst()).getDecisions();
    cluster.decideValues(otherIds, 5);
    int decisionCount = cluster.getOrderer(otherIds.getFirst()).getDecisions().size();
    cluster.stopOrderers(otherIds);
    cluster.startOrderers(vouchedIds);
    TestOrderer vouched = cluster.getOrderer(vouchedIds.getFirst());

    vouched.vouchForDisk();
    vouched.installBlocks(fetchedDecisions);
    cluster.waitUntil(
        "the vouch applies",
        () ->
            vouched.fetchProgress().deliveredSequence()
                >= fetchedDecisions.getLast().position().sequence());
    cluster.startOrderers(otherIds.subList(0, 1));
    cluster.getOrderer(otherIds.getFirst()).vouchForDisk();

    cluster.waitUntilRejoined(vouchedIds);
    assertThat(vouched.getDecisionCountAtRejoin()).isGreaterThanOrEqualTo(decisionCount);
  }

  @Test
  void startsBelowADirectoryWithAComma(@TempDir Path parent) {
    List<Integer> allIds = startCluster(1);
    cluster.stopOrderers(allIds);
    cluster.replaceDisk(
        1, new TestCluster.Disk(parent.resolve("Birch, Inc ${user.name}"), List.of()));

    cluster.startOrderers(allIds);

    assertThat(cluster.decideValues(allIds, 1)).isSubsetOf(cluster.getDecidedValues());
  }

  @Test
  void asksAgainWhenTheLearnedLogEndIsLost() throws IOException {
    List<Integer> allIds = startCluster(3);
    List<String> values = cluster.decideValues(allIds, 3);
    List<Integer> leaderIds = getIdsFromLeader(1);
    int leaderId = leaderIds.getFirst();
    List<Integer> followerIds = cluster.getIdsExcept(leaderIds);
    cluster.stopOrderers(followerIds);
    TestCluster.Disk oldDisk = cluster.copyDisk(leaderId);
    cluster.submitValues(leaderIds, 3);
    TestCluster.sleepFor(Duration.ofMillis(500));

    // The followers learn the leader's uncommitted entries. The delay lets the test stop the leader
    // before it is elected again and replicates them.
    cluster.getNetwork().setConditions(new TestNetwork.Conditions(300, 0, 0, 0));
    cluster.startOrderers(followerIds);
    cluster.waitUntil("the followers have their answers", () -> haveAllAnswers(followerIds));
    cluster.stopOrderers(leaderIds);
    cluster.getNetwork().setConditions(new TestNetwork.Conditions(0, 0, 0, 0));
    cluster.replaceDisk(leaderId, oldDisk);
    cluster.startOrderers(leaderIds);

    cluster.waitUntilRejoined(allIds);
    cluster.waitUntilApplied(allIds, values);
    cluster.decideValues(allIds, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restartsWithAMissingSegment(int segmentIndex) throws IOException {
    List<Integer> allIds = startCluster(3);
    // Each term has its own segment.
    for (int i = 0; i < 3; i++) {
      cluster.decideValues(allIds, 1);
      cluster.stopOrderers(allIds);
      cluster.startOrderers(allIds);
    }
    List<String> values = cluster.decideValues(allIds, 1);
    cluster.stopOrderers(List.of(1));
    Files.delete(listSegments(1).get(segmentIndex));
    cluster.startOrderers(List.of(1));
    cluster.waitUntilRejoined(allIds);
    cluster.stopOrderers(List.of(3));

    cluster.decideValues(List.of(1, 2), 1);
    assertThat(cluster.getOrderer(1).getAppliedValues()).containsAll(values);
  }

  /** A single orderer trusts its disk, as one does for which an operator has vouched. */
  @ParameterizedTest
  @ValueSource(strings = {"", "term=0\nvotedFor=", "term=-7\nvotedFor=", "term=90000\nvotedFor=2"})
  void damagedRaftMetaChangesNoTerm(String content) throws IOException {
    List<Integer> allIds = startCluster(1);
    cluster.decideValues(allIds, 1);
    long previousTerm = cluster.getOrderer(1).getStatus().view();
    cluster.stopOrderers(allIds);
    Files.writeString(getSegmentDirectory(1).resolve("raft-meta"), content);

    cluster.startOrderers(allIds);
    cluster.decideValues(allIds, 1);

    assertThat(cluster.getOrderer(1).getStatus().view()).isBetween(previousTerm + 1, 1_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingOrDamagedVoteFileStopsTheOrderer(boolean isMissing) throws IOException {
    List<Integer> allIds = startCluster(1);
    cluster.decideValues(allIds, 1);
    cluster.stopOrderers(allIds);
    Path file = getSegmentDirectory(1).resolve("vote");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 13));
    if (isMissing) {
      Files.delete(file);
    }

    cluster.startOrderers(allIds);

    assertThat(FailureText.describeNodeFailure(cluster.waitForFailure()))
        .contains(file + " is damaged", "rejoins as one that has lost its disk");
  }

  @Test
  void failedWriteOfTheLogNamesPathCauseAndRemedy() throws IOException {
    List<Integer> allIds = startCluster(1);
    cluster.decideValues(allIds, 1);
    for (int index = 2; index < getPruningDistance(); index++) {
      Path segment = getSegmentDirectory(1).resolve("log_inprogress_" + index);
      Files.createSymbolicLink(segment, segment);
    }
    cluster.submitValues(allIds, getPruningDistance());

    assertThat(FailureText.describeNodeFailure(cluster.waitForFailure()))
        .contains(getSegmentDirectory(1) + "/log_inprogress_", "symbolic link", "repair the disk");
  }

  @Test
  void candidateThatCannotWriteItsTermStops() throws IOException {
    List<Integer> allIds = startCluster(3);
    cluster.decideValues(allIds, 1);
    cluster.waitUntilRejoined(allIds);
    List<Integer> leaderIds = getIdsFromLeader(1);
    for (int id : cluster.getIdsExcept(leaderIds)) {
      Files.createDirectories(getSegmentDirectory(id).resolve("raft-meta.tmp/content"));
    }
    cluster.stopOrderers(leaderIds);

    assertThat(FailureText.describeNodeFailure(cluster.waitForFailure()))
        .contains("current/raft-meta.tmp: ", "repair the disk");
  }

  @Test
  void syncsTheDirectoryForEachTermVoteAndSegment() throws IOException {
    Map<Path, String> syncedContents = new ConcurrentHashMap<>();
    InvocationHandler recorder =
        (_, method, arguments) -> {
          if (method.getName().equals("syncDirectory")
              && arguments[0] instanceof Path path
              && path.endsWith("current")) {
            syncedContents.compute(path, (_, _) -> describeDirectory(path));
          }
          return method.invoke(LocalFileSystem.INSTANCE, arguments);
        };
    List<Integer> allIds = startCluster(3);
    cluster.stopOrderers(allIds);
    cluster.setFileSystem(
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FileSystem.class}, recorder));
    cluster.startOrderers(allIds);
    cluster.decideValues(allIds, 3);

    for (int id : allIds) {
      Path directory = getSegmentDirectory(id);
      cluster.waitUntil(
          id + " has synced its directory",
          () -> describeDirectory(directory).equals(syncedContents.get(directory)));
      assertThat(syncedContents.get(directory)).contains("log_inprogress_", "term=");
    }
  }

  private static String describeDirectory(Path directory) {
    try {
      return Arrays.toString(
              directory.toFile().list((_, name) -> name.startsWith("log_inprogress_")))
          + Files.readString(directory.resolve("raft-meta"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getSegmentDirectory(int ordererId) {
    return cluster
        .getDisk(ordererId)
        .directory()
        .resolve("epoch-0/ratis/00000000-0000-0000-0000-000000000001/current");
  }

  private boolean haveAllAnswers(List<Integer> ordererIds) {
    return ordererIds.stream()
        .map(id -> cluster.getOrderer(id).getStatus())
        .allMatch(status -> status.view() > 0 && status.awaitedOrdererIds().isEmpty());
  }

  private List<Path> listSegments(int ordererId) {
    try (Stream<Path> paths = Files.list(getSegmentDirectory(ordererId))) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith("log_"))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
