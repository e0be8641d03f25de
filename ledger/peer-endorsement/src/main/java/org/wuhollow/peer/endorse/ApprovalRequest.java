package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.transaction.Proposal;

/**
 * An operation that ran successfully for its requester, and needs a second identity.
 *
 * @param proposal with plain arguments and a reference, and with 0 for its timestamp and heights
 * @param identityVersion of the requester. A change of that identity voids the request.
 * @param previewDigest of the effects that the requester reviewed, or empty
 */
record ApprovalRequest(
    Proposal proposal,
    long identityVersion,
    BigDecimal amount,
    long expiryMs,
    String previewDigest) {
  static ApprovalRequest decode(ByteString bytes) {
    var reader = new ByteReader(bytes);
    return new ApprovalRequest(
        Proposal.decode(reader.readBytes()),
        reader.readUvarint(),
        new BigDecimal(reader.readBytes().toStringUtf8()),
        reader.readUvarint(),
        reader.getRemaining() == 0 ? "" : reader.readBytes().toStringUtf8());
  }

  ByteString encode() {
    ByteWriter writer = encodeContent().writeUvarint(expiryMs);
    if (!previewDigest.isEmpty()) {
      writer.writeBytes(ByteString.copyFromUtf8(previewDigest));
    }
    return writer.toByteString();
  }

  /** Encodes what all repeats of the requester's call share. */
  ByteWriter encodeContent() {
    return new ByteWriter()
        .writeBytes(proposal.encode())
        .writeUvarint(identityVersion)
        .writeBytes(ByteString.copyFromUtf8(amount.toPlainString()));
  }

  /** A {@code repeat} replaces a request that has expired, or that binds other effects. */
  boolean isReplacedBy(ApprovalRequest repeat, long timeMs) {
    return isExpiredAt(timeMs)
        || !(repeat.previewDigest.isEmpty() || repeat.previewDigest.equals(previewDigest));
  }

  boolean isExpiredAt(long timeMs) {
    return timeMs >= expiryMs;
  }
}
