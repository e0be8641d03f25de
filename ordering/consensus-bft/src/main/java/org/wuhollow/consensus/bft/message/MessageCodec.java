package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.FetchRequest;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.LockReport;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.RejoinRequest;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.Resignation;
import org.wuhollow.consensus.bft.message.Message.Subscribe;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.ConsensusNetwork;
import org.wuhollow.orderer.rejoin.RejoinStatus;

/** The wire format: a type byte, then the fields in the compact encoding. */
public final class MessageCodec {
  private static final int PRE_PREPARE = 1;
  private static final int VOTE = 2;
  private static final int CERTIFIED = 3;
  private static final int VIEW_CHANGE = 4;
  private static final int NEW_VIEW = 5;
  private static final int HEARTBEAT = 6;
  private static final int FETCH_REQUEST = 7;
  private static final int FETCH_RESPONSE = 8;
  private static final int REJOIN_REQUEST = 9;
  private static final int REJOIN_RESPONSE = 10;
  private static final int EQUIVOCATION = 11;
  private static final int SUBSCRIBE = 12;
  private static final int RESIGNATION = 13;

  /** A rejoin status's index is its code. */
  private static final List<RejoinStatus> REJOIN_STATUSES =
      List.of(RejoinStatus.ESTABLISHED, RejoinStatus.REJOINING, RejoinStatus.DISK_LOST);

  private MessageCodec() {}

  public static ByteString encode(Message message) {
    ByteWriter writer = new ByteWriter();
    switch (message) {
      case PrePrepare(long view, Entry entry, ByteString signature) -> {
        writer.writeByte(PRE_PREPARE).writeUvarint(view);
        entry.encode(writer);
        writer.writeBytes(signature);
      }
      case Vote vote -> {
        vote.statement().encode(writer.writeByte(VOTE));
        writer.writeBytes(vote.signature()).writeBytes(vote.leaderSignature());
      }
      case Certified(Certificate certificate) -> certificate.encode(writer.writeByte(CERTIFIED));
      case ViewChange(long view, Certificate lock, ByteString signature) -> {
        lock.encode(writer.writeByte(VIEW_CHANGE).writeUvarint(view));
        writer.writeBytes(signature);
      }
      case NewView(long view, List<LockReport> reports, Certificate base) -> {
        writer.writeByte(NEW_VIEW).writeUvarint(view).writeList(reports, MessageCodec::writeReport);
        base.encode(writer);
      }
      case Heartbeat heartbeat -> {
        heartbeat.commitRank().encode(writer.writeByte(HEARTBEAT).writeUvarint(heartbeat.view()));
        writer.writeByte(heartbeat.isVoting() ? 1 : 0);
        writer.writeUvarint(heartbeat.sentAtMs()).writeSvarint(heartbeat.echoMs());
      }
      case FetchRequest(long decidedSequence, EntryId missingId) ->
          missingId.encode(writer.writeByte(FETCH_REQUEST).writeUvarint(decidedSequence));
      case FetchResponse(boolean isPruned, Certificate commit, List<Entry> entries) -> {
        commit.encode(writer.writeByte(FETCH_RESPONSE).writeByte(isPruned ? 1 : 0));
        writer.writeList(entries, Entry::encode);
      }
      case Subscribe(long decidedSequence) ->
          writer.writeByte(SUBSCRIBE).writeUvarint(decidedSequence);
      case Resignation _ -> writer.writeByte(RESIGNATION);
      case RejoinRequest(long nonce, long minView) ->
          writer.writeByte(REJOIN_REQUEST).writeSvarint(nonce).writeUvarint(minView);
      case RejoinResponse response -> {
        writer.writeByte(REJOIN_RESPONSE).writeSvarint(response.nonce());
        response
            .viewCertificate()
            .encode(writer.writeByte(REJOIN_STATUSES.indexOf(response.rejoinStatus())));
        response.lock().encode(writer);
        writer.writeByte(response.isViewUncontested() ? 1 : 0);
      }
      case Equivocation(SignedVote first, SignedVote second) -> {
        first.encode(writer.writeByte(EQUIVOCATION));
        second.encode(writer);
      }
    }
    return writer.toByteString();
  }

  /**
   * Decodes without checking signatures. The result does not keep {@code bytes} reachable.
   *
   * @throws MalformedDataException if the bytes are not a message
   */
  public static Message decode(ByteString bytes) {
    if (bytes.size() > ConsensusNetwork.MAX_MESSAGE_BYTES) {
      throw new MalformedDataException("message has " + bytes.size() + " bytes");
    }
    ByteReader reader = new ByteReader(bytes);
    Message message = readMessage(reader);
    reader.requireEnd();
    return message;
  }

  /** Reads only the type, because decoding a response hashes all of its entries. */
  public static boolean isFetchResponse(ByteString bytes) {
    return !bytes.isEmpty() && bytes.byteAt(0) == FETCH_RESPONSE;
  }

  private static Message readMessage(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case PRE_PREPARE ->
          new PrePrepare(
              reader.readUvarint(), Entry.decode(reader), SignedVote.readSignature(reader));
      case VOTE ->
          new Vote(
              Statement.decode(reader),
              SignedVote.readSignature(reader),
              SignedVote.readSignature(reader));
      case CERTIFIED -> new Certified(Certificate.decode(reader));
      case VIEW_CHANGE ->
          new ViewChange(
              reader.readUvarint(), Certificate.decode(reader), SignedVote.readSignature(reader));
      case NEW_VIEW ->
          new NewView(
              reader.readUvarint(),
              reader.readList(
                  "report count", NetworkConfiguration.MAX_ORDERERS, MessageCodec::readReport),
              Certificate.decode(reader));
      case HEARTBEAT ->
          new Heartbeat(
              reader.readUvarint(),
              Rank.decode(reader),
              readBoolean(reader),
              reader.readUvarint(),
              reader.readSvarint());
      case FETCH_REQUEST -> new FetchRequest(reader.readUvarint(), EntryId.decode(reader));
      case FETCH_RESPONSE ->
          new FetchResponse(
              readBoolean(reader),
              Certificate.decode(reader),
              reader.readList("entry count", FetchResponse.MAX_ENTRY_COUNT, Entry::decode));
      case SUBSCRIBE -> new Subscribe(reader.readUvarint());
      case RESIGNATION -> new Resignation();
      case REJOIN_REQUEST -> new RejoinRequest(reader.readSvarint(), reader.readUvarint());
      case REJOIN_RESPONSE ->
          new RejoinResponse(
              reader.readSvarint(),
              REJOIN_STATUSES.get(reader.readInt("rejoinStatus", 0, REJOIN_STATUSES.size() - 1)),
              Certificate.decode(reader),
              Certificate.decode(reader),
              readBoolean(reader));
      case EQUIVOCATION -> new Equivocation(SignedVote.decode(reader), SignedVote.decode(reader));
      default -> throw new MalformedDataException("unknown message type " + type);
    };
  }

  private static boolean readBoolean(ByteReader reader) {
    return reader.readInt("boolean", 0, 1) == 1;
  }

  private static void writeReport(LockReport report, ByteWriter writer) {
    report.lockRank().encode(writer.writeUvarint(report.ordererId()));
    writer.writeBytes(report.signature());
  }

  private static LockReport readReport(ByteReader reader) {
    return new LockReport(reader.readInt(), Rank.decode(reader), SignedVote.readSignature(reader));
  }
}
