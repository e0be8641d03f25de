package org.wuhollow.contract;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handle of an integer amount. A transaction computes with it, but never sees its value: each
 * endorser evaluates the handles that its member may read. A computed amount has the readers that
 * its operands share. Intermediate results can be negative or exceed 64 bits.
 */
public sealed interface SecretAmount {
  /** Returns the handle of an amount that every member may read. */
  static SecretAmount ofPublic(long units) {
    return new Public(units);
  }

  /**
   * Returns the handle of what {@link Secrets#encodeAmount} returned, in any transaction.
   *
   * @throws IllegalArgumentException if {@code encoded} is no amount
   */
  static SecretAmount decode(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == Stored.MARKER
        ? new Stored(encoded)
        : Public.decodeUnits(encoded);
  }

  default SecretAmount add(SecretAmount other) {
    return new Sum(this, other);
  }

  default SecretAmount subtract(SecretAmount other) {
    return add(other.multiply(BigDecimal.ONE.negate(), BigDecimal.ONE));
  }

  /** Multiplies by a public ratio, and rounds half up to an integer. */
  default SecretAmount multiply(BigDecimal numerator, BigDecimal denominator) {
    int scale = Math.max(numerator.scale(), denominator.scale());
    return new Product(
        this,
        numerator.setScale(scale).unscaledValue(),
        denominator.setScale(scale).unscaledValue());
  }

  /** See {@link SecretAmount#ofPublic}. */
  record Public(long units) implements SecretAmount {
    private static final byte MARKER = 0;
    private static final int MAX_ENCODED_BYTES = 10;

    public Public {
      if (units < 0) {
        throw new IllegalArgumentException("units must not be negative, but is " + units);
      }
    }

    /** Returns the marker, and then the units in base 128, least significant group first. */
    public byte[] encode() {
      ByteBuffer buffer = ByteBuffer.allocate(MAX_ENCODED_BYTES).put(MARKER);
      long rest = units;
      for (; rest >= 0x80; rest >>>= 7) {
        buffer.put((byte) (rest | 0x80));
      }
      return Arrays.copyOf(buffer.put((byte) rest).array(), buffer.position());
    }

    private static Public decodeUnits(byte[] encoded) {
      long units = 0;
      for (int i = Math.min(encoded.length, MAX_ENCODED_BYTES) - 1; i > 0; i--) {
        units = (units << 7) | (encoded[i] & 0x7f);
      }
      var amount = new Public(units);
      if (!Arrays.equals(amount.encode(), encoded)) {
        throw new IllegalArgumentException("an encoded amount is malformed");
      }
      return amount;
    }
  }

  /** An encrypted amount of a record. See {@link SecretAmount#decode}. */
  @SuppressWarnings("ArrayRecordComponent")
  record Stored(byte[] encoded) implements SecretAmount {
    /** The first byte of every encrypted value. */
    public static final byte MARKER = (byte) 0xff;

    /** The marker, the commitment and the type precede the readers. */
    private static final int READERS_OFFSET = 34;

    /**
     * Returns whether this member encrypted the amount, and so knows it. A record's guards can copy
     * any encrypted amount into it, but one that names another writer than its own does not
     * decrypt.
     */
    public boolean isWrittenBy(int organizationId) {
      try {
        ByteBuffer header = ByteBuffer.wrap(encoded).position(READERS_OFFSET);
        long readerCount = readNumber(header);
        long readerIndex = -1;
        for (long index = 0; index < readerCount; index++) {
          readerIndex = readNumber(header) == organizationId ? index : readerIndex;
          var unusedKeyNumber = readNumber(header);
        }
        return readerIndex >= 0 && readNumber(header) == readerIndex;
      } catch (IllegalArgumentException | BufferUnderflowException e) {
        return false;
      }
    }

    private static long readNumber(ByteBuffer bytes) {
      long number = 0;
      for (int shift = 0; ; shift += 7) {
        byte group = bytes.get();
        number |= (long) (group & 0x7f) << shift;
        if (group >= 0) {
          return number;
        }
      }
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Stored stored && Arrays.equals(encoded, stored.encoded);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(encoded);
    }
  }

  /** See {@link Secrets#getAmount}. */
  record Argument(int index, int scale, long minimum, List<Integer> readerIds)
      implements SecretAmount {}

  /** See {@link SecretAmount#add}. */
  record Sum(SecretAmount left, SecretAmount right) implements SecretAmount {}

  /** See {@link SecretAmount#multiply}. */
  record Product(SecretAmount operand, BigInteger numerator, BigInteger denominator)
      implements SecretAmount {
    private static final int MAX_BITS = 256;

    public Product {
      if (denominator.signum() <= 0
          || Math.max(numerator.bitLength(), denominator.bitLength()) > MAX_BITS) {
        throw new IllegalArgumentException(
            "a ratio needs a positive denominator, and terms of at most " + MAX_BITS + " bits");
      }
    }

    BigInteger applyRatio(BigInteger units) {
      return new BigDecimal(units.multiply(numerator))
          .divide(new BigDecimal(denominator), 0, RoundingMode.HALF_UP)
          .toBigInteger();
    }
  }
}
