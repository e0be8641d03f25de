package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/** One orderer's signature on a statement. */
public record SignedVote(int ordererId, Statement statement, ByteString signature) {
  private static final int MAX_SIGNATURE_BYTES = 64;

  public static SignedVote decode(ByteReader reader) {
    return new SignedVote(reader.readInt(), Statement.decode(reader), readSignature(reader));
  }

  public void encode(ByteWriter writer) {
    statement.encode(writer.writeUvarint(ordererId));
    writer.writeBytes(signature);
  }

  static ByteString readSignature(ByteReader reader) {
    ByteString signature = reader.readBytesCopy();
    if (signature.size() > MAX_SIGNATURE_BYTES) {
      throw new MalformedDataException("signature has " + signature.size() + " bytes");
    }
    return signature;
  }
}
