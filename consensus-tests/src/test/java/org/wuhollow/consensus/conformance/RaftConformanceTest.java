package org.wuhollow.consensus.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.consensus.raft.RaftConsensusFactory;
import org.wuhollow.orderer.consensus.ConsensusFactory;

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

  private boolean haveAllAnswers(List<Integer> ordererIds) {
    return ordererIds.stream()
        .map(id -> cluster.getOrderer(id).getStatus())
        .allMatch(status -> status.view() > 0 && status.awaitedOrdererIds().isEmpty());
  }

  private List<Path> listSegments(int ordererId) {
    Path logDirectory =
        cluster
            .getDisk(ordererId)
            .directory()
            .resolve("epoch-0/ratis/00000000-0000-0000-0000-000000000001/current");
    try (Stream<Path> paths = Files.list(logDirectory)) {
      return paths.filter(path -> path.getFileName().toString().startsWith("log_")).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
