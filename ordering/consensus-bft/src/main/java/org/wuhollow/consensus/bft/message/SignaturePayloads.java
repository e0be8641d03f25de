package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteWriter;

/** The bytes that replicas sign: the epoch, a type byte, and the content. */
public record SignaturePayloads(long epoch) {
  /** Differs from the code of every {@link Phase}. */
  private static final int VIEW_CHANGE_CODE = 4;

  public ByteString encodeStatement(Statement statement) {
    ByteWriter writer = new ByteWriter(64).writeUvarint(epoch);
    statement.encode(writer);
    return writer.toByteString();
  }

  public ByteString encodeViewChange(long view, Rank lockRank) {
    ByteWriter writer = new ByteWriter(40).writeUvarint(epoch).writeByte(VIEW_CHANGE_CODE);
    lockRank.encode(writer.writeUvarint(view));
    return writer.toByteString();
  }
}
