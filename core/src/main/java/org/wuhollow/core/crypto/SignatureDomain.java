package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteWriter;

/** First byte of every signed message. */
public enum SignatureDomain {
  PROPOSAL(0x40),
  QUERY(0x41),
  ENDORSEMENT_ROOT(0x42),
  BLOCK_HEADER(0x43),
  CONFIGURATION_APPROVAL(0x44),
  BATCH_ACKNOWLEDGEMENT(0x45),
  CONSENSUS(0x46),
  SNAPSHOT(0x47),
  GENESIS_APPROVAL(0x48),
  ATTESTATION(0x49);

  private final int code;

  SignatureDomain(int code) {
    this.code = code;
  }

  byte[] createMessage(Hash networkId, ByteString payload) {
    return new ByteWriter(1 + Hash.BYTES + payload.size())
        .writeByte(code)
        .writeRaw(networkId.toByteArray())
        .writeRaw(payload)
        .toByteArray();
  }
}
