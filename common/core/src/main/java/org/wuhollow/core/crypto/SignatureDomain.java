package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteWriter;

/** First byte of every signed message. */
public enum SignatureDomain {
  PROPOSAL(0x40),
  ENDORSEMENT_ROOT(0x42),
  BLOCK_HEADER(0x43),
  CONFIGURATION_APPROVAL(0x44),
  BATCH_ACKNOWLEDGEMENT(0x45),
  CONSENSUS(0x46),
  SNAPSHOT(0x47),
  GENESIS_APPROVAL(0x48),
  ATTESTATION(0x49),
  DELEGATION(0x4a),
  SESSION(0x4b),
  READER(0x4c),
  MARKER_KEY(0x4d);

  /** ACCP throws for a message above 1 MiB, so a longer payload than this is signed by its hash. */
  private static final int MAX_DIRECT_PAYLOAD_BYTES = 512 << 10;

  private static final int HASHED_PAYLOAD_FLAG = 0x80;

  private final int code;

  SignatureDomain(int code) {
    this.code = code;
  }

  byte[] createMessage(Hash networkId, ByteString payload) {
    return payload.size() <= MAX_DIRECT_PAYLOAD_BYTES
        ? encodeMessage(code, networkId, payload)
        : encodeMessage(
            code | HASHED_PAYLOAD_FLAG,
            networkId,
            Hash.compute(HashDomain.PAYLOAD, payload).toByteString());
  }

  private static byte[] encodeMessage(int code, Hash networkId, ByteString payload) {
    return new ByteWriter(1 + Hash.BYTES + payload.size())
        .writeByte(code)
        .writeRaw(networkId.toByteArray())
        .writeRaw(payload)
        .toByteArray();
  }
}
