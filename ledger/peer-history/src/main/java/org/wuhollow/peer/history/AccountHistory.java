package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.HistoryUnavailableException;

/**
 * The postings and balances of an account that the peer's member guards. A method throws {@link
 * MissingKeyException} or {@link HistoryUnavailableException} if its answer depends on a payment
 * that does not decrypt.
 */
public final class AccountHistory {
  /** The place of a posting: its transaction, and its index among the account's postings there. */
  public record Position(long version, int sequence) {}

  /**
   * A change of the balance.
   *
   * @param paymentIndex an index of the result's payments, or negative for a public change
   */
  public record Entry(Position position, int paymentIndex, BigInteger units, BigInteger balance) {}

  /** See {@link PastPaymentSums#findSum}. */
  @FunctionalInterface
  interface SumSource {
    Optional<PastPaymentSums.Sum> findSum(long storeHeight, ByteString stateKey);
  }

  private final HistoryEnvironment environment;
  private final TemporalReader rows;
  private final ByteString stateKey;
  private final ByteString key;

  /** Is null if the store has all payments. */
  private final @Nullable SumSource pastSums;

  /** By stored key, the sum of the payments up to it that did not decrypt when they were stored. */
  private final NavigableMap<byte[], BigInteger> lateSums = new TreeMap<>(Arrays::compareUnsigned);

  private @Nullable BigInteger baseSum;

  AccountHistory(
      HistoryEnvironment environment,
      TemporalReader rows,
      ByteString stateKey,
      @Nullable SumSource pastSums) {
    this.environment = environment;
    this.rows = rows;
    this.stateKey = stateKey;
    this.pastSums = pastSums;
    key = StateKeys.getContractKey(stateKey);
  }

  /** Returns nothing unless the key is an integer at {@code height}, which the view must cover. */
  public Optional<BigInteger> findBalance(long height) {
    long version = TemporalReader.getLastVersion(height);
    OptionalLong integer = findInteger(version);
    return integer.isEmpty()
        ? Optional.empty()
        : Optional.of(computeBalance(integer.getAsLong(), version));
  }

  /** Returns the balance of a row that the view returned. */
  public BigInteger computeBalance(long integer) {
    return computeBalance(integer, rows.version());
  }

  /**
   * Visits the postings from {@code start} on, in the blocks above {@code lowHeight} and up to
   * {@code highHeight}, until {@code visitor} returns false.
   */
  public void visitEntries(
      long lowHeight,
      long highHeight,
      @Nullable Position start,
      boolean isNewestFirst,
      Predicate<Entry> visitor) {
    long firstVersion = TemporalReader.getLastVersion(lowHeight) + 1;
    long lastVersion = TemporalReader.getLastVersion(highHeight);
    byte[] prefix = StoreKeys.createKey(StoreKeys.POSTING, key);
    byte[] nextKey =
        start != null
            ? StoredPosting.createKey(StoreKeys.POSTING, key, start.version(), start.sequence())
            : StoredPosting.createKey(
                StoreKeys.POSTING, key, isNewestFirst ? lastVersion + 1 : firstVersion, 0);
    if (start == null && isNewestFirst) {
      nextKey = createPredecessor(nextKey);
    }
    while (true) {
      StoreSnapshot.Item item =
          isNewestFirst
              ? rows.snapshot().findFloor(prefix, nextKey)
              : rows.snapshot().findCeiling(prefix, nextKey);
      if (item == null) {
        return;
      }
      StoredPosting posting = StoredPosting.decode(item);
      if (posting.version() < firstVersion
          || posting.version() > lastVersion
          || !visitor.test(describePosting(posting))) {
        return;
      }
      nextKey =
          isNewestFirst
              ? createPredecessor(item.key())
              : Arrays.copyOf(item.key(), item.key().length + 1);
    }
  }

  private Entry describePosting(StoredPosting posting) {
    BigInteger balance =
        BigInteger.valueOf(findInteger(posting.version()).orElse(0))
            .add(getBaseSum())
            .add(sumPayments(posting));
    byte[] lateKey = posting.createKey(StoreKeys.UNDECRYPTED, key);
    BigInteger lateUnits =
        getLateSum(lateSums.floorEntry(lateKey)).subtract(getLateSum(lateSums.lowerEntry(lateKey)));
    return new Entry(
        new Position(posting.version(), posting.sequence()),
        posting.paymentIndex(),
        posting.units().add(lateUnits),
        balance);
  }

  private BigInteger computeBalance(long integer, long version) {
    return BigInteger.valueOf(integer)
        .add(getBaseSum())
        .add(sumPayments(StoredPosting.findLast(rows.snapshot(), key, version)));
  }

  private OptionalLong findInteger(long version) {
    TemporalEntry entry =
        rows.withVersion(version).findEntry(StoreKeys.createKey(StoreKeys.ROW, key));
    return entry == null ? OptionalLong.empty() : HistoryRow.decode(key, entry).findInteger();
  }

  /**
   * Returns the payments below the store's base: all up to a later height, less the store's own.
   */
  private BigInteger getBaseSum() {
    if (pastSums == null) {
      return BigInteger.ZERO;
    }
    if (baseSum == null) {
      PastPaymentSums.Sum sum =
          pastSums.findSum(rows.storeHeight(), stateKey).orElseThrow(this::describeUnknownBalance);
      long version = TemporalReader.getLastVersion(sum.height());
      baseSum =
          sum.units().subtract(sumPayments(StoredPosting.findLast(rows.snapshot(), key, version)));
    }
    return baseSum;
  }

  private BigInteger sumPayments(StoredPosting posting) {
    if (!posting.hasUndecrypted()) {
      return posting.paymentSum();
    }
    byte[] lastKey = posting.createKey(StoreKeys.UNDECRYPTED, key);
    byte[] startKey =
        lateSums.isEmpty() ? StoreKeys.createKey(StoreKeys.UNDECRYPTED, key) : lateSums.lastKey();
    try (StoreSnapshot.Cursor items =
        rows.snapshot()
            .openCursor(
                Arrays.copyOf(startKey, startKey.length + 1),
                Arrays.copyOf(lastKey, lastKey.length + 1))) {
      for (var item = items.readNext(); item != null; item = items.readNext()) {
        lateSums.put(item.key(), getLateSum(lateSums.lastEntry()).add(decryptUnits(item.value())));
      }
    }
    return posting.paymentSum().add(getLateSum(lateSums.floorEntry(lastKey)));
  }

  private BigInteger decryptUnits(byte[] stored) {
    if (stored.length == 1) {
      throw describeUnknownBalance();
    }
    SecretValue secret = SecretValue.decode(ByteString.copyFrom(stored, 1, stored.length - 1));
    long units =
        environment
            .keyring()
            .openAmount(environment.ledger().getConfiguration(), secret)
            .orElseThrow(this::describeUnknownBalance);
    return BigInteger.valueOf(stored[0] == 1 ? -units : units);
  }

  private HistoryUnavailableException describeUnknownBalance() {
    return new HistoryUnavailableException(
        "the peer cannot tell the balance of "
            + key.toStringUtf8()
            + "; its /status names the cause");
  }

  private static BigInteger getLateSum(Map.@Nullable Entry<byte[], BigInteger> entry) {
    return entry == null ? BigInteger.ZERO : entry.getValue();
  }

  /** Returns a key below {@code postingKey}, and not below that of any earlier posting. */
  private static byte[] createPredecessor(byte[] postingKey) {
    return new BigInteger(postingKey).subtract(BigInteger.ONE).toByteArray();
  }
}
