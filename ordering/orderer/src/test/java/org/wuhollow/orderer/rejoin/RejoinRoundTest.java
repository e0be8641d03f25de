package org.wuhollow.orderer.rejoin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.orderer.rejoin.RejoinStatus.DISK_LOST;
import static org.wuhollow.orderer.rejoin.RejoinStatus.ESTABLISHED;
import static org.wuhollow.orderer.rejoin.RejoinStatus.REJOINING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.storage.LocalFileSystem;

final class RejoinRoundTest {
  private static final List<Integer> ORDERER_IDS = List.of(1, 2, 3, 4, 5, 6, 7);
  private static final long NONCE = 42;

  private final RejoinRound<String> round = new RejoinRound<>(1, ORDERER_IDS, 4, 0, NONCE);

  @ParameterizedTest
  @CsvSource({"4, 0, 4", "5, 2, 5"})
  void completesAtTheRequiredNumberOfEstablishedAnswers(
      int quorumSize, int byzantineCount, int expectedCount) {
    RejoinRound<String> sized =
        new RejoinRound<>(1, ORDERER_IDS, quorumSize, byzantineCount, NONCE);
    for (int count = 1; count <= expectedCount; count++) {
      assertThat(sized.isComplete(createAnswer(REJOINING, true))).isFalse();
      sized.addAnswer(count + 1, NONCE, createAnswer(ESTABLISHED, true));
    }
    assertThat(sized.isComplete(createAnswer(REJOINING, true))).isTrue();
  }

  @Test
  void ignoresOtherNoncesNonMembersItselfAndRepeats() {
    assertThat(round.addAnswer(2, NONCE + 1, createAnswer(ESTABLISHED, true))).isFalse();
    assertThat(round.addAnswer(8, NONCE, createAnswer(ESTABLISHED, true))).isFalse();
    assertThat(round.addAnswer(1, NONCE, createAnswer(ESTABLISHED, true))).isFalse();
    addAnswers(ESTABLISHED, true, 3, 3, 3, 3);
    assertThat(round.isComplete(createAnswer(REJOINING, true))).isFalse();
    assertThat(round.getMissingOrdererIds()).containsExactly(2, 4, 5, 6, 7);
  }

  @Test
  void countsRejoiningOrderersOnlyWhenAllAnswer() {
    addAnswers(ESTABLISHED, true, 2, 3, 4);
    addAnswers(REJOINING, true, 5, 6);
    assertThat(round.isComplete(createAnswer(REJOINING, true))).isFalse();
    assertThat(round.getWaitingForOrdererIds(createAnswer(REJOINING, true))).containsExactly(7);
    addAnswers(REJOINING, true, 7);
    assertThat(round.isComplete(createAnswer(REJOINING, true))).isTrue();
  }

  @Test
  void waitsWhenAQuorumOfDisksIsLost() {
    addAnswers(ESTABLISHED, true, 2, 3, 4);
    addAnswers(DISK_LOST, false, 5, 6, 7);
    assertThat(round.isComplete(createAnswer(DISK_LOST, false))).isFalse();
    assertThat(round.getWaitingForOrdererIds(createAnswer(DISK_LOST, false)))
        .containsExactly(5, 6, 7);
    assertThat(round.getWaitingForOrdererIds(createAnswer(REJOINING, false))).isEmpty();
    assertThat(round.isComplete(createAnswer(REJOINING, false))).isTrue();
  }

  @Test
  void startsANewNetworkWhenAllAnswerAndNoneProvesADecision() {
    addAnswers(DISK_LOST, false, 2, 3, 4, 5, 6, 7);
    assertThat(round.isComplete(createAnswer(DISK_LOST, false))).isTrue();
    assertThat(round.isComplete(createAnswer(REJOINING, true))).isFalse();
  }

  @Test
  void singleOrdererNeedsNoAnswer() {
    RejoinRound<String> single = new RejoinRound<>(1, List.of(1), 1, 0, NONCE);
    assertThat(single.isComplete(createAnswer(DISK_LOST, true))).isTrue();
  }

  @Test
  void diskLostMarkerSurvivesRestartsUntilCleared(@TempDir Path directory) throws IOException {
    assertThat(DiskLostMarker.open(LocalFileSystem.INSTANCE, directory).getInitialRejoinStatus())
        .isEqualTo(DISK_LOST);
    Files.createFile(directory.resolve("log"));
    DiskLostMarker reopened = DiskLostMarker.open(LocalFileSystem.INSTANCE, directory);
    assertThat(reopened.getInitialRejoinStatus()).isEqualTo(DISK_LOST);
    reopened.clear();
    assertThat(DiskLostMarker.open(LocalFileSystem.INSTANCE, directory).getInitialRejoinStatus())
        .isEqualTo(REJOINING);
  }

  private void addAnswers(RejoinStatus rejoinStatus, boolean provesDecision, int... senderIds) {
    for (int senderId : senderIds) {
      round.addAnswer(senderId, NONCE, createAnswer(rejoinStatus, provesDecision));
    }
  }

  private static RejoinAnswer<String> createAnswer(
      RejoinStatus rejoinStatus, boolean provesDecision) {
    return new RejoinAnswer<>(rejoinStatus, provesDecision, "content");
  }

  @Test
  void exposesItsNonceThresholdAndAnswers() {
    RejoinRound<String> sevenOrderers =
        new RejoinRound<>(1, List.of(1, 2, 3, 4, 5, 6, 7), 5, 2, 42);
    assertThat(
            sevenOrderers.addAnswer(
                2,
                sevenOrderers.getNonce(),
                new RejoinAnswer<>(RejoinStatus.ESTABLISHED, false, "lock")))
        .isTrue();
    assertThat(sevenOrderers.getContents()).containsExactly("lock");
    assertThat(sevenOrderers.getRequiredAnswerCount()).isEqualTo(5);
  }
}
