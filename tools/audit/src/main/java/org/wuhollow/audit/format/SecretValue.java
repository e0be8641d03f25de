package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A well-formed encrypted amount or byte string.
 *
 * @param header the encoded form of the next three components
 * @param type an amount's number of decimals, or {@link #BYTE_STRING}
 * @param wraps one for each reader other than the writer, or one for a sole reader
 */
public record SecretValue(
    ByteString commitment,
    ByteString header,
    int type,
    List<Reader> readers,
    Reader writer,
    ByteString body,
    ByteString wraps)
    implements Amount {
  private static final int MARKER = 0xff;
  public static final int VALUE_KEY_BYTES = 16;
  private static final int BYTE_STRING = 255;
  private static final int MAX_DECIMALS = 18;
  private static final int PADDING_UNIT_BYTES = 64;

  /** One encryption key of a member. */
  public record Reader(int organizationId, int keyNumber) {}

  public static boolean isSecretArgument(ByteString argument) {
    return argument.size() == 1 + Digest.BYTES && argument.byteAt(0) == (byte) MARKER;
  }

  /** Decodes the form that records store. */
  public static Amount decodeStored(byte[] encoded) {
    try {
      var decoder = new Decoder(encoded);
      require(decoder.readByte() == MARKER, "a secret does not start with the byte 0xff");
      SecretValue value = readEnvelope(ByteString.copyFrom(decoder.readRaw(Digest.BYTES)), decoder);
      decoder.requireEnd();
      return value;
    } catch (BadDataException _) {
      return new Amount.Malformed(ByteString.copyFrom(encoded));
    }
  }

  /** Reads the envelope of the value with {@code commitment}. */
  static SecretValue readEnvelope(ByteString commitment, Decoder decoder) {
    int headerOffset = decoder.getOffset();
    int type = decoder.readByte();
    require(type <= MAX_DECIMALS || type == BYTE_STRING, "a secret has an unknown type");
    List<Reader> readers = decoder.readList(item -> new Reader(item.readInt(), item.readInt()));
    int previousId = 0;
    for (Reader reader : readers) {
      require(reader.organizationId > previousId, "a secret's readers are not strictly ascending");
      previousId = reader.organizationId;
    }
    int writerIndex = decoder.readInt();
    require(writerIndex < readers.size(), "a secret's writer_index is out of range");
    ByteString header = ByteString.copyFrom(decoder.copyConsumedBytes(headerOffset));
    byte[] body = type == BYTE_STRING ? decoder.readBytes() : decoder.readRaw(Long.BYTES);
    require(
        type != BYTE_STRING || (body.length > 0 && body.length % PADDING_UNIT_BYTES == 0),
        "a secret byte string is not padded to a multiple of 64 bytes");
    byte[] wraps = decoder.readRaw(Math.max(1, readers.size() - 1) * VALUE_KEY_BYTES);
    return new SecretValue(
        commitment,
        header,
        type,
        readers,
        readers.get(writerIndex),
        ByteString.copyFrom(body),
        ByteString.copyFrom(wraps));
  }

  public boolean isAmount() {
    return type != BYTE_STRING;
  }

  /** Returns ascending organization IDs. */
  public List<Integer> listReaderIds() {
    return readers.stream().map(Reader::organizationId).toList();
  }
}
