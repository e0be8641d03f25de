package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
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

/** Encodes a {@link RaftMessage} as a type byte followed by its fields, big-endian. */
final class RaftMessageCodec {
  private static final byte REJOIN_QUESTION = 1;
  private static final byte REJOIN_REPLY = 2;
  private static final byte PRE_VOTE_REQUEST = 3;
  private static final byte PRE_VOTE_REPLY = 4;
  private static final byte VOTE_REQUEST = 5;
  private static final byte VOTE_REPLY = 6;
  private static final byte APPEND_REQUEST = 7;
  private static final byte APPEND_REPLY = 8;
  private static final byte CATCH_UP_REQUIRED = 9;
  private static final byte RESIGNATION = 10;
  private static final byte SLOWNESS_REPORT = 11;

  private static final int MAX_FIXED_BYTES = 40;
  // Leaves room to add to any term without overflow.
  private static final long MAX_TERM = 1L << 62;
  // A constant's index in its list is its code on the wire.
  private static final List<RejoinPhase> PHASES =
      List.of(RejoinPhase.QUERY, RejoinPhase.RAISE, RejoinPhase.FENCE);
  private static final List<RejoinStatus> REJOIN_STATUSES =
      List.of(RejoinStatus.ESTABLISHED, RejoinStatus.REJOINING, RejoinStatus.DISK_LOST);
  private static final List<Boolean> BOOLEANS = List.of(false, true);

  private RaftMessageCodec() {}

  static ByteString encodeMessage(RaftMessage message) {
    ByteBuffer buffer =
        switch (message) {
          case RejoinQuestion(long nonce, RejoinPhase phase, long term) ->
              startMessage(REJOIN_QUESTION)
                  .putLong(nonce)
                  .put(getCode(PHASES, phase))
                  .putLong(term);
          case RejoinReply reply ->
              putPosition(
                      startMessage(REJOIN_REPLY)
                          .putLong(reply.nonce())
                          .put(getCode(REJOIN_STATUSES, reply.rejoinStatus()))
                          .putLong(reply.term()),
                      reply.logEnd())
                  .put(getCode(BOOLEANS, reply.isLeader()));
          case PreVoteRequest(long processNonce, long term, LogPosition logEnd) ->
              putPosition(
                  startMessage(PRE_VOTE_REQUEST).putLong(processNonce).putLong(term), logEnd);
          case PreVoteReply(long processNonce, long requestTerm, long term, boolean isGranted) ->
              startMessage(PRE_VOTE_REPLY)
                  .putLong(processNonce)
                  .putLong(requestTerm)
                  .putLong(term)
                  .put(getCode(BOOLEANS, isGranted));
          case VoteRequest(long processNonce, long term, LogPosition logEnd) ->
              putPosition(startMessage(VOTE_REQUEST).putLong(processNonce).putLong(term), logEnd);
          case VoteReply(long processNonce, long requestTerm, long term, boolean isGranted) ->
              startMessage(VOTE_REPLY)
                  .putLong(processNonce)
                  .putLong(requestTerm)
                  .putLong(term)
                  .put(getCode(BOOLEANS, isGranted));
          case AppendRequest(AppendEntriesRequestProto request) ->
              startMessage(APPEND_REQUEST, request.getSerializedSize()).put(request.toByteArray());
          case AppendReply(long requestTerm, AppendEntriesReplyProto reply) ->
              startMessage(APPEND_REPLY, reply.getSerializedSize())
                  .putLong(requestTerm)
                  .put(reply.toByteArray());
          case Resignation(long term) -> startMessage(RESIGNATION).putLong(term);
          case SlownessReport(long term) -> startMessage(SLOWNESS_REPORT).putLong(term);
          case CatchUpRequired(long purgedIndex) ->
              startMessage(CATCH_UP_REQUIRED).putLong(purgedIndex);
        };
    return ByteString.copyFrom(buffer.flip());
  }

  /** Throws {@link MalformedDataException} unless {@code bytes} is exactly one message. */
  static RaftMessage decodeMessage(ByteString bytes) {
    ByteBuffer input = bytes.asReadOnlyByteBuffer();
    try {
      RaftMessage message = readMessage(input);
      if (input.hasRemaining()) {
        throw new MalformedDataException(input.remaining() + " bytes follow the message");
      }
      return message;
    } catch (BufferUnderflowException | InvalidProtocolBufferException e) {
      throw new MalformedDataException("message of " + bytes.size() + " bytes is malformed: " + e);
    }
  }

  private static RaftMessage readMessage(ByteBuffer input) throws InvalidProtocolBufferException {
    byte type = input.get();
    return switch (type) {
      case REJOIN_QUESTION ->
          new RejoinQuestion(input.getLong(), readConstant(input, PHASES), readTerm(input));
      case REJOIN_REPLY ->
          new RejoinReply(
              input.getLong(),
              readConstant(input, REJOIN_STATUSES),
              readTerm(input),
              readPosition(input),
              readConstant(input, BOOLEANS));
      case PRE_VOTE_REQUEST ->
          new PreVoteRequest(input.getLong(), readTerm(input), readPosition(input));
      case PRE_VOTE_REPLY ->
          new PreVoteReply(
              input.getLong(), readTerm(input), readTerm(input), readConstant(input, BOOLEANS));
      case VOTE_REQUEST -> new VoteRequest(input.getLong(), readTerm(input), readPosition(input));
      case VOTE_REPLY ->
          new VoteReply(
              input.getLong(), readTerm(input), readTerm(input), readConstant(input, BOOLEANS));
      case APPEND_REQUEST ->
          new AppendRequest(AppendEntriesRequestProto.parseFrom(readRemainder(input)));
      case APPEND_REPLY ->
          new AppendReply(readTerm(input), AppendEntriesReplyProto.parseFrom(readRemainder(input)));
      case CATCH_UP_REQUIRED -> new CatchUpRequired(input.getLong());
      case RESIGNATION -> new Resignation(readTerm(input));
      case SLOWNESS_REPORT -> new SlownessReport(readTerm(input));
      default -> throw new MalformedDataException("unknown message type " + type);
    };
  }

  private static ByteBuffer startMessage(byte type) {
    return startMessage(type, 0);
  }

  private static ByteBuffer startMessage(byte type, int variableBytes) {
    return ByteBuffer.allocate(MAX_FIXED_BYTES + variableBytes).put(type);
  }

  private static ByteBuffer putPosition(ByteBuffer output, LogPosition position) {
    return output.putLong(position.term()).putLong(position.index());
  }

  private static <T> byte getCode(List<T> constants, T constant) {
    return (byte) constants.indexOf(constant);
  }

  private static <T> T readConstant(ByteBuffer input, List<T> constants) {
    int code = Byte.toUnsignedInt(input.get());
    if (code >= constants.size()) {
      throw new MalformedDataException("code " + code + " is not one of " + constants);
    }
    return constants.get(code);
  }

  private static long readTerm(ByteBuffer input) {
    long term = input.getLong();
    if (term < 0 || term > MAX_TERM) {
      throw new MalformedDataException("term " + term + " is outside 0.." + MAX_TERM);
    }
    return term;
  }

  private static LogPosition readPosition(ByteBuffer input) {
    return new LogPosition(readTerm(input), input.getLong());
  }

  private static byte[] readRemainder(ByteBuffer input) {
    byte[] remainder = new byte[input.remaining()];
    input.get(remainder);
    return remainder;
  }
}
