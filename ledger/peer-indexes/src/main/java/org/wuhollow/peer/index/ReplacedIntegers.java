package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.core.transaction.Change;

/**
 * Finds the integers that writes without read bounds replaced, such as all before rules version 3.
 * It follows each key of the totals from its previous write or the initial state. Its sums are
 * postings of the totals, so they are stored with them and need no memory of their own.
 *
 * <pre>
 * \0value/KEY/      the key's integer, or before its first write the sum of its deltas
 * \0writes/KEY/     the number of its writes and deletions
 * \0replaced/KEY/   at the position of a write, the integer that it replaced
 * \0missing/NAME    in an interval, the number of writes whose amount the total NAME lacks
 * </pre>
 */
record ReplacedIntegers(Generation generation, IndexDefinition definition) {
  static final String RESERVED_PREFIX = "\0";
  static final String MISSING_PREFIX = RESERVED_PREFIX + "missing/";

  /** Is the value of a key without an integer, to which no delta can be added. */
  private static final BigInteger NO_INTEGER = BigInteger.ONE.shiftLeft(Long.SIZE);

  /** Adds the next change of the generation's blocks to {@code totals}, which is its buffer. */
  void addChange(KeyChange change, long blockTimeMs, TotalBuffer totals) {
    String valueName = createName("value/", change);
    if (change.entry().change() instanceof Change.Add) {
      totals.addAmount(valueName, 0, BigInteger.valueOf(change.sumDeltas()));
      totals.addEffect(change.toEffect(OptionalLong.empty()), blockTimeMs);
      return;
    }
    BigInteger value = sumPostings(valueName);
    OptionalLong replaced = change.findValidatedInteger();
    if (change.hidesReplacedInteger()) {
      BigInteger previous = findPreviousValue(change, value);
      if (previous == null) {
        totals.countEffect(change.toEffect(replaced), MISSING_PREFIX, blockTimeMs);
      } else {
        replaced = toInteger(previous);
        totals.addAmount(createName("replaced/", change), change.getPosition(), previous);
      }
    }
    totals.addEffect(change.toEffect(replaced), blockTimeMs);
    BigInteger newValue =
        change.entry().change() instanceof Change.Write write
            ? decodeValue(write.value())
            : NO_INTEGER;
    totals.addAmount(valueName, 0, newValue.subtract(value));
    totals.addAmount(createName("writes/", change), 0, BigInteger.ONE);
  }

  OptionalLong findInteger(KeyChange write) {
    BigInteger replaced = findReplacedValue(write);
    return replaced == null ? OptionalLong.empty() : toInteger(replaced);
  }

  /** Returns true if the generation lacks the history of the key that {@code write} changed. */
  boolean isMissing(KeyChange write) {
    return findReplacedValue(write) == null;
  }

  private @Nullable BigInteger findReplacedValue(KeyChange write) {
    String name = createName("replaced/", write);
    return generation.sumPostings(name, write.getPosition(), write.getPosition() + 1).get(name);
  }

  private static OptionalLong toInteger(BigInteger value) {
    return value.equals(NO_INTEGER)
        ? OptionalLong.empty()
        : OptionalLong.of(value.longValueExact());
  }

  /** Returns null if the peer lacks an earlier block or the initial state. */
  private @Nullable BigInteger findPreviousValue(KeyChange write, BigInteger value) {
    if (sumPostings(createName("writes/", write)).signum() > 0) {
      return value;
    }
    if (generation.getMinHeight() > 1) {
      return null;
    }
    try {
      return value.add(decodeValue(definition.initialValues().apply(write.entry().stateKey())));
    } catch (HistoryUnavailableException _) {
      return null;
    }
  }

  private BigInteger sumPostings(String name) {
    return generation.sumPostings(name, 0, 1).getOrDefault(name, BigInteger.ZERO);
  }

  private static BigInteger decodeValue(ByteString value) {
    return value.size() == Long.BYTES
        ? BigInteger.valueOf(IntegerValues.decode(value.toByteArray()))
        : NO_INTEGER;
  }

  private static String createName(String kind, KeyChange change) {
    return RESERVED_PREFIX
        + kind
        + HexFormat.of().formatHex(change.entry().stateKey().toByteArray())
        + "/";
  }
}
