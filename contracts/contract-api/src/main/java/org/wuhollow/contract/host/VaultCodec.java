package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.math.BigInteger;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.spi.SecretStep;

/** Encodes the secret steps that a child sends to the peer's vault. */
final class VaultCodec {
  /** Bounds the recursion of the peer's threads. */
  private static final int MAX_DEPTH = 200;

  private static final int PUBLIC = 0;
  private static final int STORED = 1;
  private static final int ARGUMENT = 2;
  private static final int SUM = 3;
  private static final int PRODUCT = 4;

  private static final int DECLARATION = 0;
  private static final int EQUALITY = 1;
  private static final int MINIMUM = 2;
  private static final int TRANSFER = 3;
  private static final int COUNT = 4;

  private VaultCodec() {}

  static void writeStep(SecretStep step, MessageWriter writer) {
    switch (step) {
      case SecretStep.Declaration declaration -> {
        writer.writeInt(DECLARATION);
        writeAmount(declaration.amount(), writer);
      }
      case SecretStep.Comparison comparison -> {
        writer.writeInt(comparison.allowsExcess() ? MINIMUM : EQUALITY);
        writeAmount(comparison.difference(), writer);
      }
      case SecretStep.Count count -> {
        writer.writeInt(COUNT);
        writeAmount(count.amount(), writer);
        writer.writeInt(count.scale());
      }
      case SecretStep.Transfer transfer -> {
        writer.writeInt(TRANSFER);
        writeAmount(transfer.amount(), writer);
        writer.writeOptionalText(transfer.debitedKey());
        writer.writeOptionalText(transfer.creditedKey());
        writer.writeLong(transfer.openingBalance());
      }
    }
  }

  static SecretStep readStep(MessageReader reader) throws IOException {
    int kind = reader.readInt();
    SecretAmount amount = readAmount(reader);
    return switch (kind) {
      case DECLARATION -> new SecretStep.Declaration(amount);
      case EQUALITY, MINIMUM -> new SecretStep.Comparison(amount, kind == MINIMUM);
      case COUNT -> readCount(amount, reader.readInt());
      case TRANSFER ->
          new SecretStep.Transfer(
              amount,
              reader.readOptionalText().orElse(null),
              reader.readOptionalText().orElse(null),
              reader.readLong());
      default -> throw new StreamCorruptedException("step kind " + kind + " is unknown");
    };
  }

  private static SecretStep readCount(SecretAmount amount, int scale) throws IOException {
    try {
      return new SecretStep.Count(amount, scale);
    } catch (IllegalArgumentException e) {
      throw new StreamCorruptedException(e.getMessage());
    }
  }

  static void writeAmount(SecretAmount amount, MessageWriter writer) {
    switch (amount) {
      case SecretAmount.Public known -> {
        writer.writeInt(PUBLIC);
        writer.writeLong(known.units());
      }
      case SecretAmount.Stored stored -> {
        writer.writeInt(STORED);
        writer.writeBytes(stored.encoded());
      }
      case SecretAmount.Argument argument -> {
        writer.writeInt(ARGUMENT);
        writer.writeInt(argument.index());
        writer.writeInt(argument.scale());
        writer.writeLong(argument.minimum());
        writer.writeList(argument.readerIds(), writer::writeInt);
      }
      case SecretAmount.Sum sum -> {
        writer.writeInt(SUM);
        writeAmount(sum.left(), writer);
        writeAmount(sum.right(), writer);
      }
      case SecretAmount.Product product -> {
        writer.writeInt(PRODUCT);
        writeAmount(product.operand(), writer);
        writer.writeBytes(product.numerator().toByteArray());
        writer.writeBytes(product.denominator().toByteArray());
      }
    }
  }

  static SecretAmount readAmount(MessageReader reader) throws IOException {
    try {
      return readNestedAmount(reader, 1);
    } catch (IllegalArgumentException e) {
      throw new StreamCorruptedException(e.getMessage());
    }
  }

  private static SecretAmount readNestedAmount(MessageReader reader, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new StreamCorruptedException(
          "an amount is nested deeper than " + MAX_DEPTH + " operations");
    }
    int kind = reader.readNodeKind();
    return switch (kind) {
      case PUBLIC -> new SecretAmount.Public(reader.readLong());
      case STORED -> new SecretAmount.Stored(reader.readBytes());
      case ARGUMENT ->
          new SecretAmount.Argument(
              reader.readInt(),
              reader.readInt(),
              reader.readLong(),
              reader.readList(reader::readInt));
      case SUM ->
          new SecretAmount.Sum(
              readNestedAmount(reader, depth + 1), readNestedAmount(reader, depth + 1));
      case PRODUCT ->
          new SecretAmount.Product(
              readNestedAmount(reader, depth + 1),
              new BigInteger(reader.readBytes()),
              new BigInteger(reader.readBytes()));
      default -> throw new StreamCorruptedException("amount kind " + kind + " is unknown");
    };
  }
}
