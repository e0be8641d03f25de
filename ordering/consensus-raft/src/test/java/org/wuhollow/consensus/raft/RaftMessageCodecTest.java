package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.consensus.raft.RaftMessage.AppendReply;
import org.wuhollow.consensus.raft.RaftMessage.AppendRequest;
import org.wuhollow.consensus.raft.RaftMessage.CatchUpRequired;
import org.wuhollow.consensus.raft.RaftMessage.PreVoteReply;
import org.wuhollow.consensus.raft.RaftMessage.PreVoteRequest;
import org.wuhollow.consensus.raft.RaftMessage.RejoinPhase;
import org.wuhollow.consensus.raft.RaftMessage.RejoinQuestion;
import org.wuhollow.consensus.raft.RaftMessage.RejoinReply;
import org.wuhollow.consensus.raft.RaftMessage.Resignation;
import org.wuhollow.consensus.raft.RaftMessage.SlownessReport;
import org.wuhollow.consensus.raft.RaftMessage.VoteReply;
import org.wuhollow.consensus.raft.RaftMessage.VoteRequest;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.orderer.rejoin.RejoinStatus;
import org.wuhollow.testsupport.ByteMutator;

final class RaftMessageCodecTest {
  private static final LogPosition POSITION = new LogPosition(7, 1L << 40);
  private static final List<RaftMessage> FIXED_SIZE_MESSAGES =
      List.of(
          new RejoinQuestion(-1, RejoinPhase.FENCE, 9),
          new RejoinReply(Long.MIN_VALUE, RejoinStatus.DISK_LOST, 0, LogPosition.EMPTY, true),
          new PreVoteRequest(-5, 8, POSITION),
          new PreVoteReply(-5, 8, 9, false),
          new VoteRequest(-5, 9, POSITION),
          new VoteReply(-5, 9, 10, true),
          new Resignation(3),
          new SlownessReport(4),
          new CatchUpRequired(12));

  @Test
  void decodesWhatItEncodes() {
    List<RaftMessage> messages = new ArrayList<>(FIXED_SIZE_MESSAGES);
    messages.add(
        new AppendRequest(AppendEntriesRequestProto.newBuilder().setLeaderTerm(3).build()));
    messages.add(new AppendReply(3, AppendEntriesReplyProto.newBuilder().setMatchIndex(5).build()));
    for (RaftMessage message : messages) {
      assertThat(RaftMessageCodec.decodeMessage(RaftMessageCodec.encodeMessage(message)))
          .isEqualTo(message);
    }
  }

  @Test
  void refusesTruncatedAndExtendedMessages() {
    for (RaftMessage message : FIXED_SIZE_MESSAGES) {
      ByteString bytes = RaftMessageCodec.encodeMessage(message);
      for (int length = 0; length < bytes.size(); length++) {
        assertMalformed(bytes.substring(0, length));
      }
      assertMalformed(bytes.concat(ByteString.copyFrom(new byte[1])));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, Long.MIN_VALUE, Long.MAX_VALUE})
  void refusesTermsThatAreNegativeOrCouldOverflow(long term) {
    assertMalformed(RaftMessageCodec.encodeMessage(new RejoinQuestion(1, RejoinPhase.RAISE, term)));
  }

  @Test
  void mutatedMessageIsMalformedOrSurvivesEncoding() {
    List<RaftMessage> messages = new ArrayList<>(FIXED_SIZE_MESSAGES);
    var append = AppendEntriesRequestProto.newBuilder().setLeaderTerm(3).setLeaderCommit(300);
    append
        .addEntriesBuilder()
        .setTerm(3)
        .setIndex(301)
        .getStateMachineLogEntryBuilder()
        .setCallId(1);
    messages.add(new AppendRequest(append.build()));
    messages.add(new AppendReply(3, AppendEntriesReplyProto.newBuilder().setMatchIndex(5).build()));
    var mutator = new ByteMutator(new Random(1));
    ByteMutator.Target roundTrip =
        bytes -> {
          RaftMessage decoded = RaftMessageCodec.decodeMessage(bytes);
          assertThat(RaftMessageCodec.decodeMessage(RaftMessageCodec.encodeMessage(decoded)))
              .isEqualTo(decoded);
        };

    for (RaftMessage message : messages) {
      ByteString valid = RaftMessageCodec.encodeMessage(message);
      assertThat(mutator.countRefusals(valid, 2_000, roundTrip, MalformedDataException.class))
          .isPositive();
    }
  }

  private static void assertMalformed(ByteString bytes) {
    assertThatThrownBy(() -> RaftMessageCodec.decodeMessage(bytes))
        .isInstanceOf(MalformedDataException.class);
  }
}
