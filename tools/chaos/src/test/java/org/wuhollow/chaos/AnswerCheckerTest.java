package org.wuhollow.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.chaos.MarkerWriter.Marker;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusResponse;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

final class AnswerCheckerTest {
  private static final Marker MARKER =
      new Marker(Hash.fromBytes(ByteString.copyFrom(new byte[32])), 100, 10, 3);

  private final Violations violations = new Violations(_ -> {});
  private final AnswerChecker checker = new AnswerChecker(violations);

  private void answerAt(String peer, long height) {
    SessionResponse response = SessionResponse.newBuilder().setHeight(height).build();
    checker.checkAnswer(peer, checker.getMinHeight(peer), List.of(), response);
  }

  @Test
  void peerMayLagAnotherButNeverFallsBack() {
    answerAt("a", 9);
    answerAt("b", 5);
    assertThat(violations.listMessages()).isEmpty();
    answerAt("a", 8);
    assertThat(violations.listMessages()).singleElement().asString().contains("a answered at");
  }

  @Test
  void restartedPeerMustReachWhatAnyPeerHadAnswered() {
    answerAt("a", 9);
    checker.recordLaunch("b");
    answerAt("b", 8);
    assertThat(violations.listMessages()).singleElement().asString().contains("b answered at");
  }

  @ParameterizedTest
  @CsvSource({
    "10, DECIDED, VALID, 10, 3, true",
    "9, PENDING, VALID, 0, 0, true",
    "200, UNKNOWN, VALID, 0, 0, true",
    "9, DECIDED, VALID, 10, 3, false",
    "10, PENDING, VALID, 0, 0, false",
    "200, EXPIRED, VALID, 0, 0, false",
    "20, DECIDED, DUPLICATE, 10, 3, false",
    "20, DECIDED, VALID, 11, 3, false",
    "20, DECIDED, VALID, 10, 4, false"
  })
  void statusMustAgreeWithTheConfirmedCommit(
      long answerHeight,
      TransactionStatus.State state,
      ValidityFlag flag,
      long height,
      int index,
      boolean isCorrect) {
    var status =
        TransactionStatus.newBuilder()
            .setState(state)
            .setFlag(flag)
            .setHeight(height)
            .setIndex(index);
    SessionResponse response =
        SessionResponse.newBuilder()
            .setHeight(answerHeight)
            .setStatus(StatusResponse.newBuilder().addStatuses(status))
            .build();
    checker.checkAnswer("a", 0, List.of(MARKER), response);
    assertThat(violations.listMessages()).hasSize(isCorrect ? 0 : 1);
  }
}
