package org.wuhollow.testsupport;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.wuhollow.core.codec.ByteWriter;

/** Mutates valid encodings for fuzz tests, with a bias towards the limits of varints. */
public final class ByteMutator {
  private static final long[] BOUNDARY_VALUES = {
    0, 1, 2, 8, 64, 127, 128, 255, 512, 65_535, 65_536, 1L << 31, 1L << 32, Long.MAX_VALUE
  };
  private static final int MAX_MUTATION_COUNT = 3;
  private static final int MAX_SPAN_BYTES = 40;

  /** The code under test. */
  public interface Target {
    void acceptBytes(ByteString mutated) throws Exception;
  }

  private final RandomGenerator random;

  public ByteMutator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns {@code quickCount}, multiplied by the system property {@code fuzz.scale}. */
  public static int scaleIterationCount(int quickCount) {
    return Math.multiplyExact(quickCount, Integer.getInteger("fuzz.scale", 1));
  }

  /**
   * Returns how many mutations of {@code valid} cause one of {@code documentedErrors}. Any other
   * exception fails the test.
   */
  public int countRefusals(
      ByteString valid, int quickCount, Target target, Class<?>... documentedErrors) {
    int refusalCount = 0;
    for (int i = 0; i < scaleIterationCount(quickCount); i++) {
      try {
        target.acceptBytes(mutateBytes(valid));
      } catch (Exception e) {
        if (Arrays.stream(documentedErrors).noneMatch(type -> type.isInstance(e))) {
          throw new AssertionError("mutation " + i + " causes an undocumented exception", e);
        }
        refusalCount++;
      }
    }
    return refusalCount;
  }

  public ByteString mutateBytes(ByteString input) {
    ByteString output = input;
    int count = random.nextBoolean() ? 1 : 1 + random.nextInt(MAX_MUTATION_COUNT);
    for (int i = 0; i < count && !output.isEmpty(); i++) {
      output = applyMutation(output);
    }
    return ByteString.copyFrom(output.toByteArray());
  }

  /**
   * Mutates a range of a format with fixed offsets. The result is truncated or padded with zeros.
   */
  public void mutateRange(byte[] bytes, int offset, int length) {
    byte[] mutated = mutateBytes(ByteString.copyFrom(bytes, offset, length)).toByteArray();
    System.arraycopy(Arrays.copyOf(mutated, length), 0, bytes, offset, length);
  }

  private ByteString applyMutation(ByteString input) {
    int offset = random.nextInt(input.size());
    int spanEnd = Math.min(input.size(), offset + 1 + random.nextInt(MAX_SPAN_BYTES));
    ByteString head = input.substring(0, offset);
    return switch (random.nextInt(12)) {
      case 0 -> head;
      case 1 -> head.concat(input.substring(spanEnd));
      case 2 -> input.substring(0, spanEnd).concat(input.substring(offset));
      default ->
          head.concat(drawReplacement(input.byteAt(offset))).concat(input.substring(offset + 1));
    };
  }

  private ByteString drawReplacement(byte original) {
    ByteWriter writer = new ByteWriter();
    long boundary = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
    switch (random.nextInt(7)) {
      case 0 -> writer.writeByte(original ^ (1 << random.nextInt(Byte.SIZE)));
      case 1 -> writer.writeByte(original + (random.nextBoolean() ? 1 : -1));
      case 2 -> writer.writeByte(random.nextInt(256));
      case 3 -> writer.writeUvarint(boundary);
      case 4 -> writer.writeUvarint(Math.max(0, boundary - 1));
      case 5 -> writer.writeSvarint(~boundary);
      // The same varint value in a longer form.
      default -> writer.writeByte(original | 0x80).writeByte(0);
    }
    return writer.toByteString();
  }
}
