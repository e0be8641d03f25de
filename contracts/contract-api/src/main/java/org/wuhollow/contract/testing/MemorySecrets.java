package org.wuhollow.contract.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.contract.spi.StateReader;

/** The secrets of all members of a harness. A value lists its readers, but is not encrypted. */
final class MemorySecrets {
  private record PlainValue(List<Integer> readerIds, boolean isAmount, String text, int writerId)
      implements SecretCipher.Value {
    /** Imitates the header of an encrypted value, with the writer as its only reader. */
    private static final int HEADER_BYTES = 41;

    private static final int READERS_OFFSET = 34;
    private static final Pattern FORMAT = Pattern.compile("(?s)([0-9]+(?:,[0-9]+)*)([=:])(.*)");

    static Optional<PlainValue> decode(byte[] encoded) {
      if (encoded.length < HEADER_BYTES || encoded[0] != SecretAmount.Stored.MARKER) {
        return Optional.empty();
      }
      return Optional.of(
              FORMAT.matcher(
                  new String(encoded, HEADER_BYTES, encoded.length - HEADER_BYTES, UTF_8)))
          .filter(Matcher::matches)
          .map(
              match ->
                  new PlainValue(
                      Stream.of(match.group(1).split(",", -1)).map(Integer::valueOf).toList(),
                      match.group(2).equals("="),
                      match.group(3),
                      readWriterId(encoded)));
    }

    private static int readWriterId(byte[] encoded) {
      return (encoded[READERS_OFFSET + 1] & 0x7f) | (encoded[READERS_OFFSET + 2] << 7);
    }

    @Override
    public List<Integer> listReaderIds() {
      return readerIds;
    }

    @Override
    public OptionalLong findUnits() {
      // A forged value is unreadable, as it is at a peer.
      try {
        return isAmount ? OptionalLong.of(Long.parseLong(text)) : OptionalLong.empty();
      } catch (NumberFormatException unused) {
        return OptionalLong.empty();
      }
    }

    @Override
    public byte[] encode() {
      String readers = readerIds.stream().map(String::valueOf).collect(Collectors.joining(","));
      byte[] content = (readers + (isAmount ? "=" : ":") + text).getBytes(UTF_8);
      return ByteBuffer.allocate(HEADER_BYTES + content.length)
          .put(SecretAmount.Stored.MARKER)
          .put(READERS_OFFSET, new byte[] {1, (byte) (writerId | 0x80), (byte) (writerId >> 7)})
          .position(HEADER_BYTES)
          .put(content)
          .array();
    }
  }

  private record PublicValue(List<Integer> readerIds, long units) implements SecretCipher.Value {
    @Override
    public List<Integer> listReaderIds() {
      return readerIds;
    }

    @Override
    public OptionalLong findUnits() {
      return OptionalLong.of(units);
    }

    @Override
    public byte[] encode() {
      return new SecretAmount.Public(units).encode();
    }
  }

  private final MemoryState state;
  private final Function<String, List<Integer>> guardDeriver;
  private final boolean isOpeningState;
  private final Map<String, BigInteger> sumsByAccountKey = new HashMap<>();

  /** In an opening state, amounts are stored as public ones. */
  MemorySecrets(
      MemoryState state, Function<String, List<Integer>> guardDeriver, boolean isOpeningState) {
    this.state = state;
    this.guardDeriver = guardDeriver;
    this.isOpeningState = isOpeningState;
  }

  void applyPayment(SecretEvaluator.Payment payment) {
    SecretCipher.Value value = payment.value();
    BigInteger units =
        BigInteger.valueOf(value == null ? payment.publicUnits() : value.findUnits().orElseThrow());
    if (payment.debitedKey() != null) {
      sumsByAccountKey.merge(payment.debitedKey(), units.negate(), BigInteger::add);
    }
    if (payment.creditedKey() != null) {
      sumsByAccountKey.merge(payment.creditedKey(), units, BigInteger::add);
    }
  }

  /** In an opening state, moves the sums of the payments into the opening balances. */
  void updateOpeningBalances(long version) {
    if (!isOpeningState) {
      return;
    }
    for (String accountKey : sumsByAccountKey.keySet()) {
      BigInteger balance = getBalance(accountKey);
      if (balance.bitLength() >= Long.SIZE) {
        throw new ContractRejection(
            "overflow: the opening balance of " + accountKey + " does not fit in 64 bits");
      }
      state.apply(
          accountKey.getBytes(UTF_8),
          new Change.Write(IntegerValues.encode(balance.longValue()), null),
          version);
      state.apply(GuardRule.toDebitKey(accountKey).getBytes(UTF_8), new Change.Delete(), version);
    }
    sumsByAccountKey.clear();
  }

  BigInteger getBalance(String accountKey) {
    return BigInteger.valueOf(getOpeningBalance(accountKey))
        .add(sumsByAccountKey.getOrDefault(accountKey, BigInteger.ZERO));
  }

  private long getOpeningBalance(String accountKey) {
    StateReader.Row row = state.get(accountKey.getBytes(UTF_8));
    return row == null ? 0 : IntegerValues.decode(row.value());
  }

  SecretReader createReader(int organizationId) {
    return new SecretReader() {
      @Override
      public OptionalLong findUnits(byte[] encrypted) {
        return findValue(encrypted).map(PlainValue::findUnits).orElse(OptionalLong.empty());
      }

      @Override
      public Optional<String> findText(byte[] encrypted) {
        return findValue(encrypted).filter(value -> !value.isAmount()).map(PlainValue::text);
      }

      @Override
      public Optional<BigInteger> findBalance(String accountKey) {
        return state.get(accountKey.getBytes(UTF_8)) != null
                && guardDeriver.apply(accountKey).contains(organizationId)
            ? Optional.of(getBalance(accountKey))
            : Optional.empty();
      }

      private Optional<PlainValue> findValue(byte[] encrypted) {
        return PlainValue.decode(encrypted)
            .filter(value -> value.readerIds().contains(organizationId));
      }
    };
  }

  /**
   * Returns a cipher that stands for all endorsers of one call at once. {@code amountListener} gets
   * each amount argument by index.
   */
  SecretCipher createCipher(
      int callerId,
      List<? extends @Nullable String> arguments,
      BiConsumer<Integer, byte[]> amountListener) {
    return new SecretCipher() {
      @Override
      public boolean hasKeysOf(int organizationId) {
        return true;
      }

      @Override
      public SecretReader getCallerReader() {
        return createReader(callerId);
      }

      @Override
      public String getArgumentText(int index) {
        return Objects.requireNonNull(arguments.get(index));
      }

      @Override
      public Value decodeValue(byte[] encoded) {
        return PlainValue.decode(encoded)
            .orElseThrow(() -> new ContractRejection("a stored secret amount is malformed"));
      }

      @Override
      public Value sealArgument(int index, int scale, List<Integer> readerIds) {
        if (scale != TEXT) {
          Value value =
              sealAmount(
                  new BigDecimal(getArgumentText(index)).movePointRight(scale).longValueExact(),
                  readerIds);
          amountListener.accept(index, value.encode());
          return value;
        }
        if (isOpeningState) {
          throw new ContractRejection("an opening state is public, so it cannot hold secret text");
        }
        return new PlainValue(readerIds, false, getArgumentText(index), callerId);
      }

      @Override
      public Value sealAmount(long units, List<Integer> readerIds) {
        return isOpeningState
            ? new PublicValue(readerIds, units)
            : new PlainValue(readerIds, true, Long.toString(units), callerId);
      }

      @Override
      public List<Integer> listGuardIds(String accountKey, boolean isDebited) {
        List<Integer> guardIds = guardDeriver.apply(accountKey);
        if (isDebited
            && !Set.copyOf(guardIds)
                .equals(Set.copyOf(guardDeriver.apply(GuardRule.toDebitKey(accountKey))))) {
          throw new IllegalStateException(
              "the debit key of " + accountKey + " has other guards than the account");
        }
        return guardIds;
      }

      @Override
      public Balance getBalance(String accountKey) {
        return new Balance(
            MemorySecrets.this.getBalance(accountKey),
            OptionalLong.of(getOpeningBalance(accountKey)));
      }
    };
  }
}
