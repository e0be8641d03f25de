package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.wuhollow.audit.format.Digest;

/** 128 bits that identify a transaction or a reference. */
record JoinKey(long high, long low) implements SpillFile.Encodable {
  static final JoinKey NONE = new JoinKey(0, 0);

  private static final int BYTES = 16;

  /** Takes the first bytes of a hash. A shorter value, from a damaged history, is padded. */
  static JoinKey ofHash(ByteString hash) {
    ByteBuffer bytes = ByteBuffer.wrap(Arrays.copyOf(hash.toByteArray(), BYTES));
    return new JoinKey(bytes.getLong(), bytes.getLong());
  }

  static JoinKey ofReference(int organizationId, ByteString reference) {
    if (reference.isEmpty()) {
      return NONE;
    }
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addUvarint(organizationId);
    digest.addRaw(reference.toByteArray());
    return ofHash(digest.finish());
  }

  static JoinKey readFrom(CodedInputStream input) throws IOException {
    return new JoinKey(input.readFixed64(), input.readFixed64());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    output.writeFixed64NoTag(high);
    output.writeFixed64NoTag(low);
  }
}
