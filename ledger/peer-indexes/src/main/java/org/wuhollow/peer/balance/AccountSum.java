package org.wuhollow.peer.balance;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.peer.run.RunEntry;
import org.wuhollow.peer.run.RunKey;

/**
 * An account's credits less its debits in some blocks, as a signed number of 128 bits.
 *
 * @param keyExtension 64 more bits of the account's hash, since a collision of 128 could be
 *     searched for, and would join two accounts
 * @param missingInputs 0, or why the sum omits a payment: the {@linkplain #getKeyBit bits} of
 *     absent private keys, and {@link #INVALID_BIT}
 */
record AccountSum(RunKey key, long keyExtension, long high, long low, long missingInputs)
    implements RunEntry<AccountSum> {
  /** A payment's amount does not decrypt with any key, or two accounts share their {@link #key}. */
  static final long INVALID_BIT = Long.MIN_VALUE;

  static AccountSum createZero(ByteString accountKey) {
    Hash hash = Hash.compute(HashDomain.ACCOUNT, accountKey);
    return new AccountSum(new RunKey(hash.word0(), hash.word1()), hash.word2(), 0, 0, 0);
  }

  static long getKeyBit(int keyNumber) {
    return 1L << (keyNumber % (Long.SIZE - 1));
  }

  static AccountSum read(ByteBuffer records, int offset) {
    return new AccountSum(
        RunKey.read(records, offset),
        records.getLong(offset + 16),
        records.getLong(offset + 24),
        records.getLong(offset + 32),
        records.getLong(offset + 40));
  }

  @Override
  public void write(ByteBuffer records) {
    records
        .putLong(key.high())
        .putLong(key.low())
        .putLong(keyExtension)
        .putLong(high)
        .putLong(low)
        .putLong(missingInputs);
  }

  @Override
  public AccountSum combineWith(AccountSum other) {
    long sumLow = low + other.low;
    long carry = Long.compareUnsigned(sumLow, low) < 0 ? 1 : 0;
    return new AccountSum(
        key,
        keyExtension,
        high + other.high + carry,
        sumLow,
        missingInputs
            | other.missingInputs
            | (keyExtension == other.keyExtension ? 0 : INVALID_BIT));
  }

  AccountSum subtractSum(@Nullable AccountSum other) {
    return other == null
        ? this
        : combineWith(
            new AccountSum(
                key,
                other.keyExtension,
                other.low == 0 ? -other.high : ~other.high,
                -other.low,
                other.missingInputs));
  }

  /** Returns the entry of this account for one leg of a payment. */
  AccountSum withUnits(long signedUnits, long legMissingInputs) {
    return new AccountSum(
        key, keyExtension, signedUnits < 0 ? -1 : 0, signedUnits, legMissingInputs);
  }

  /** Returns nothing if the sum omits a payment. */
  Optional<BigInteger> findUnits() {
    if (missingInputs != 0) {
      return Optional.empty();
    }
    return Optional.of(
        high == (low < 0 ? -1 : 0)
            ? BigInteger.valueOf(low)
            : new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array()));
  }
}
