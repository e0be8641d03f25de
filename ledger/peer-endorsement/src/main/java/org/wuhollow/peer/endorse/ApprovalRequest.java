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
 */
record ApprovalRequest(Proposal proposal, long identityVersion, BigDecimal amount, long expiryMs) {
  static ApprovalRequest decode(ByteString bytes) {
    var reader = new ByteReader(bytes);
    return new ApprovalRequest(
        Proposal.decode(reader.readBytes()),
        reader.readUvarint(),
        new BigDecimal(reader.readBytes().toStringUtf8()),
        reader.readUvarint());
  }

  ByteString encode() {
    return encodeContent().writeUvarint(expiryMs).toByteString();
  }

  /** Encodes what all repeats of the requester's call share. */
  ByteWriter encodeContent() {
    return new ByteWriter()
        .writeBytes(proposal.encode())
        .writeUvarint(identityVersion)
        .writeBytes(ByteString.copyFromUtf8(amount.toPlainString()));
  }

  boolean isExpiredAt(long timeMs) {
    return timeMs >= expiryMs;
  }
}
