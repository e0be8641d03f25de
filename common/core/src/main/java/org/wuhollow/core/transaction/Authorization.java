package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.protocol.SignedProposal;

/** The evidence that a transaction's identity requested it. */
public sealed interface Authorization {
  int DIRECT = 1;
  int INLINE_DELEGATION = 2;
  int RECORDED_DELEGATION = 3;

  /** The identity's signature of the transaction ID. */
  record Direct(ByteString signature) implements Authorization {}

  /** The identity's signature of a {@link Delegation} to the key of the bundle's session. */
  record InlineDelegation(long expiryMs, ByteString signature) implements Authorization {}

  /**
   * Names the earlier entry whose {@link InlineDelegation} applies.
   *
   * @param position that entry's height and index, packed by {@link Versions}
   */
  record RecordedDelegation(long position) implements Authorization {}

  /** Returns whether a {@link SessionSignature} must cover the transaction ID. */
  default boolean isDelegated() {
    return !(this instanceof Direct);
  }

  /** Throws {@link MalformedDataException}. */
  static Authorization decode(ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    Authorization authorization = decodeFields(reader.readByte(), reader);
    reader.requireEnd();
    return authorization;
  }

  /** Also checks the nonce's length. Throws {@link MalformedDataException}. */
  static Authorization fromMessage(SignedProposal signed) {
    if (signed.getNonce().size() == Hash.BYTES) {
      if (signed.getDelegation().isEmpty()) {
        if (signed.getSignature().size() == VerifyingKey.SIGNATURE_BYTES) {
          return new Direct(signed.getSignature());
        }
      } else if (signed.getSignature().isEmpty() && signed.getDelegation().byteAt(0) != DIRECT) {
        try {
          return decode(signed.getDelegation());
        } catch (MalformedDataException e) {
          throw new MalformedDataException("the delegation is malformed: " + e.getMessage());
        }
      }
    }
    throw new MalformedDataException(
        "a proposal needs a 32-byte nonce, and either a 64-byte signature or a delegation");
  }

  static Authorization decodeFields(int kind, ByteReader reader) {
    return switch (kind) {
      case DIRECT -> new Direct(reader.readRaw(VerifyingKey.SIGNATURE_BYTES));
      case INLINE_DELEGATION ->
          new InlineDelegation(reader.readUvarint(), reader.readRaw(VerifyingKey.SIGNATURE_BYTES));
      case RECORDED_DELEGATION -> new RecordedDelegation(reader.readUvarint());
      default -> throw new MalformedDataException("unknown authorization kind " + kind);
    };
  }

  default int getKind() {
    return switch (this) {
      case Direct unused -> DIRECT;
      case InlineDelegation unused -> INLINE_DELEGATION;
      case RecordedDelegation unused -> RECORDED_DELEGATION;
    };
  }

  /** Returns the kind's byte followed by the fields. */
  default ByteString encode() {
    ByteWriter writer = new ByteWriter(32).writeByte(getKind());
    encodeFields(writer);
    return writer.toByteString();
  }

  default void encodeFields(ByteWriter writer) {
    switch (this) {
      case Direct direct -> writer.writeRaw(direct.signature());
      case InlineDelegation inline ->
          writer.writeUvarint(inline.expiryMs()).writeRaw(inline.signature());
      case RecordedDelegation recorded -> writer.writeUvarint(recorded.position());
    }
  }
}
