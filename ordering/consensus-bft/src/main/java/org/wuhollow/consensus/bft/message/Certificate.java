package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;

/**
 * A quorum's signatures on one statement. Whatever its phase, it proves that its view was entered.
 *
 * @param signatures in strictly ascending order of orderer ID
 */
public record Certificate(Statement statement, List<Signature> signatures) {
  /** The lock of a replica that has prepared nothing. Valid without signatures. */
  public static final Certificate ORIGIN =
      new Certificate(new Statement(Phase.PREPARE, 0, EntryId.ORIGIN), List.of());

  /** One signer's part of a certificate. */
  public record Signature(int ordererId, ByteString bytes) {}

  /** Combines votes of distinct orderers on {@code statement}. */
  public static Certificate create(Statement statement, Collection<SignedVote> votes) {
    return new Certificate(
        statement,
        votes.stream()
            .sorted(Comparator.comparingInt(SignedVote::ordererId))
            .map(vote -> new Signature(vote.ordererId(), vote.signature()))
            .toList());
  }

  public static Certificate decode(ByteReader reader) {
    return new Certificate(
        Statement.decode(reader),
        reader.readList(
            "signature count",
            NetworkConfiguration.MAX_ORDERERS,
            item -> new Signature(item.readInt(), SignedVote.readSignature(item))));
  }

  public void encode(ByteWriter writer) {
    statement.encode(writer);
    writer.writeList(
        signatures, (item, output) -> output.writeUvarint(item.ordererId).writeBytes(item.bytes));
  }

  public Phase getPhase() {
    return statement.phase();
  }

  public long getView() {
    return statement.view();
  }

  public EntryId getEntryId() {
    return statement.entryId();
  }

  public long getSequence() {
    return statement.getSequence();
  }

  public Rank getRank() {
    return statement.getRank();
  }
}
