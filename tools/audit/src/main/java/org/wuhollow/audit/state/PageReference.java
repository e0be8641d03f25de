package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/** Locates a page of a {@link StateRun}, and authenticates its bytes. */
@SuppressWarnings("ArrayRecordComponent")
record PageReference(byte[] firstKey, long offset, int length, ByteString hash) {
  static PageReference create(byte[] firstKey, long offset, byte[] page) {
    return new PageReference(firstKey, offset, page.length, computeHash(page));
  }

  static PageReference decode(Decoder decoder) {
    return new PageReference(
        decoder.readBytes(),
        decoder.readUvarint(),
        decoder.readInt(),
        UnsafeByteOperations.unsafeWrap(decoder.readBytes()));
  }

  static void skipEncoding(Decoder decoder) {
    decoder.skipBytes();
    decoder.readUvarint();
    decoder.readInt();
    decoder.skipBytes();
  }

  static ByteString computeHash(byte[] page) {
    Digest digest = new Digest(Digest.AUDIT_PAGE);
    digest.addRaw(page);
    return digest.finish();
  }

  FieldWriter encodeTo(FieldWriter writer) {
    return writer.writeBytes(firstKey).writeUvarint(offset).writeUvarint(length).writeBytes(hash);
  }
}
