package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

/** The compressed form of a bundle. */
public final class CompressedBundle {
  private static final int MIN_RULES_VERSION = 4;

  private CompressedBundle() {}

  /** Returns a plain bundle as it is. */
  public static byte[] expandBundle(byte[] encoded, int rulesVersion) {
    var decoder = new Decoder(encoded);
    int transactionCount = decoder.readInt();
    if (decoder.readByte() != 0) {
      return encoded;
    }
    require(rulesVersion >= MIN_RULES_VERSION, "a compressed bundle needs rules version 4");
    int plainLength = decoder.readInt();
    require(
        plainLength <= 2L * (encoded.length - decoder.getOffset()),
        "plain_length exceeds twice the compressed length");
    byte[] plain = new byte[plainLength];
    int length = 0;
    while (true) {
      int token = decoder.readByte();
      long literalCount = readLength(token / 16, decoder);
      require(length + literalCount <= plainLength, "the literals exceed plain_length");
      for (byte literal : decoder.readRaw((int) literalCount)) {
        plain[length++] = literal;
      }
      if (length == plainLength) {
        break;
      }
      int distance = decoder.readByte() + 256 * decoder.readByte();
      long matchEnd = length + 4 + readLength(token % 16, decoder);
      require(distance >= 1 && distance <= length, "a match's distance is out of range");
      require(matchEnd <= plainLength, "a match exceeds plain_length");
      for (; length < matchEnd; length++) {
        plain[length] = plain[length - distance];
      }
    }
    require(
        new Decoder(plain).readInt() == transactionCount,
        "the plain bundle has another transaction_count");
    return plain;
  }

  private static long readLength(int nibble, Decoder decoder) {
    long length = nibble;
    for (boolean continues = nibble == 15; continues; ) {
      int addend = decoder.readByte();
      length += addend;
      continues = addend == 255;
    }
    return length;
  }
}
