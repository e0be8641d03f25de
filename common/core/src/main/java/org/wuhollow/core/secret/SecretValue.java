package org.wuhollow.core.secret;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;

/**
 * A well-formed encrypted value. Only its readers can tell whether it decrypts.
 *
 * @param envelope the encoded header, the body and the wraps of the value key
 */
public record SecretValue(Hash commitment, SecretHeader header, ByteString envelope) {
  /** Starts a secret argument or value. No UTF-8 text has this byte. */
  public static final byte MARKER = (byte) 0xff;

  public static final int ARGUMENT_BYTES = 1 + Hash.BYTES;

  /** Returns whether an argument of a proposal is a commitment instead of text. */
  public static boolean isSecretArgument(ByteString argument) {
    return argument.size() == ARGUMENT_BYTES && hasMarker(argument);
  }

  /** Tells a secret argument or value from text and from a public amount. */
  public static boolean hasMarker(ByteString bytes) {
    return !bytes.isEmpty() && bytes.byteAt(0) == MARKER;
  }

  public static ByteString encodeArgument(Hash commitment) {
    var writer = new ByteWriter(ARGUMENT_BYTES).writeByte(MARKER);
    commitment.encode(writer);
    return writer.toByteString();
  }

  /** Returns the commitment of a secret argument. Throws {@link MalformedDataException}. */
  public static Hash decodeArgument(ByteString argument) {
    var reader = new ByteReader(argument);
    Hash commitment = readCommitment(reader);
    reader.requireEnd();
    return commitment;
  }

  /** Decodes the result of {@link #encode}. Throws {@link MalformedDataException}. */
  public static SecretValue decode(ByteString encoded) {
    var reader = new ByteReader(encoded);
    return fromEnvelope(readCommitment(reader), reader.readRaw(reader.getRemaining()));
  }

  /** Throws {@link MalformedDataException}. */
  public static SecretValue fromEnvelope(Hash commitment, ByteString envelope) {
    checkEnvelope(new ByteReader(envelope));
    return new SecretValue(commitment, SecretHeader.decode(new ByteReader(envelope)), envelope);
  }

  /** Throws {@link MalformedDataException} unless all of {@code reader} is an envelope. */
  public static void checkEnvelope(ByteReader reader) {
    boolean isAmount = isAmountEnvelope(reader);
    int wrapCount = SecretHeader.computeWrapCount(SecretHeader.checkHeader(reader));
    reader.skipRaw(SecretBodies.readBodyLength(isAmount, reader));
    if (reader.getRemaining() != (long) wrapCount * Opening.VALUE_KEY_BYTES) {
      throw new MalformedDataException(
          "a secret value has " + reader.getRemaining() + " bytes for " + wrapCount + " wraps");
    }
  }

  /** Returns whether the envelope at {@code reader} holds an amount. Consumes nothing. */
  public static boolean isAmountEnvelope(ByteReader reader) {
    return reader.peekByte() != SecretHeader.BYTE_STRING;
  }

  /** Returns the form that records store. It starts with the value's secret argument. */
  public ByteString encode() {
    var writer = new ByteWriter(ARGUMENT_BYTES + envelope.size()).writeByte(MARKER);
    commitment.encode(writer);
    return writer.writeRaw(envelope).toByteString();
  }

  /** Returns the plaintext, or nothing unless {@code valueKey} opens the commitment. */
  public Optional<Opening> open(ByteString valueKey) {
    if (valueKey.size() != Opening.VALUE_KEY_BYTES) {
      return Optional.empty();
    }
    ByteString encodedHeader = encodeHeader();
    var reader = new ByteReader(envelope);
    reader.skipRaw(encodedHeader.size());
    return SecretBodies.decryptBody(header, encodedHeader, valueKey, reader)
        .map(text -> new Opening(valueKey, text))
        .filter(opening -> opening.computeCommitment().equals(commitment));
  }

  /** Like {@link #open} for an amount, but returns its units without parsing a text. */
  OptionalLong openAmount(ByteString valueKey) {
    ByteString encodedHeader = encodeHeader();
    var reader = new ByteReader(envelope);
    reader.skipRaw(encodedHeader.size());
    long units = SecretBodies.decryptUnits(encodedHeader, valueKey, reader);
    return units >= 0
            && Opening.ofAmount(valueKey, units, header.type())
                .computeCommitment()
                .equals(commitment)
        ? OptionalLong.of(units)
        : OptionalLong.empty();
  }

  private static Hash readCommitment(ByteReader reader) {
    if ((byte) reader.readByte() != MARKER) {
      throw new MalformedDataException("a secret argument or value must start with the byte 0xff");
    }
    return Hash.decode(reader);
  }

  ByteString encodeHeader() {
    if (header.isAmount()) {
      int wrapBytes = header.getWrapCount() * Opening.VALUE_KEY_BYTES;
      return envelope.substring(0, envelope.size() - wrapBytes - Long.BYTES);
    }
    var writer = new ByteWriter(32);
    header.encode(writer);
    return envelope.substring(0, writer.size());
  }

  ByteString getWrap(int wrapIndex) {
    int offset = envelope.size() - (header.getWrapCount() - wrapIndex) * Opening.VALUE_KEY_BYTES;
    return envelope.substring(offset, offset + Opening.VALUE_KEY_BYTES);
  }
}
