package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.PaymentSums;
import org.wuhollow.protocol.Failure;

/** What this peer's member knows beyond the shared state: its private keys and its balances. */
public record MemberSecrets(Keyring keyring, PaymentSums sums) {
  /** Returns the secrets of a member that has no key, and cannot tell any balance. */
  public static MemberSecrets createEmpty(int organizationId) {
    return new MemberSecrets(new Keyring(organizationId, List.of()), (_, _) -> Optional.empty());
  }

  /** The reader throws {@link MissingKeyException}, or {@link RequestFailure} for a balance. */
  SecretReader createReader(LedgerSnapshot snapshot, int contractId) {
    return createReader(
        keyring,
        snapshot.getConfiguration(),
        contractId,
        stateKey -> findBalance(snapshot, stateKey));
  }

  /** {@code balances} is asked only for state keys that the member guards. */
  public static SecretReader createReader(
      Keyring keyring,
      NetworkConfiguration configuration,
      int contractId,
      Function<ByteString, Optional<BigInteger>> balances) {
    return new SecretReader() {
      @Override
      public OptionalLong findUnits(byte[] encrypted) {
        return tryDecode(encrypted)
            .map(value -> keyring.openAmount(configuration, value))
            .orElse(OptionalLong.empty());
      }

      @Override
      public Optional<String> findText(byte[] encrypted) {
        return tryDecode(encrypted)
            .filter(value -> !value.header().isAmount())
            .flatMap(value -> keyring.openValue(configuration, value))
            .map(opening -> opening.text().toStringUtf8());
      }

      @Override
      public Optional<BigInteger> findBalance(String accountKey) {
        ByteString stateKey = StateKeys.create(contractId, accountKey);
        OrganizationSet guards = configuration.getGuardRules(contractId).deriveGuards(stateKey);
        return guards != null && guards.contains(keyring.getOrganizationId())
            ? balances.apply(stateKey)
            : Optional.empty();
      }
    };
  }

  /** Returns nothing unless {@code stateKey}, which this member guards, is an account. */
  Optional<BigInteger> findBalance(LedgerSnapshot snapshot, ByteString stateKey) {
    OptionalLong openingBalance = findOpeningBalance(snapshot, stateKey);
    return openingBalance.isEmpty()
        ? Optional.empty()
        : Optional.of(addPayments(snapshot, stateKey, openingBalance.getAsLong()));
  }

  /** Returns nothing unless {@code stateKey} is an account. */
  static OptionalLong findOpeningBalance(LedgerSnapshot snapshot, ByteString stateKey) {
    var entry = stateKey.size() > StateKeys.MAX_KEY_BYTES + 1 ? null : snapshot.get(stateKey);
    return entry == null || entry.value().size() != Long.BYTES
        ? OptionalLong.empty()
        : OptionalLong.of(IntegerValues.decode(entry.value()));
  }

  /** Returns the balance of an account that this member guards. Throws {@link RequestFailure}. */
  BigInteger addPayments(LedgerSnapshot snapshot, ByteString stateKey, long openingBalance) {
    return sums.findSum(snapshot, stateKey)
        .orElseThrow(
            () -> new RequestFailure(Failure.Code.UNAVAILABLE, describeUnknownBalance(stateKey)))
        .add(BigInteger.valueOf(openingBalance));
  }

  public static String describeUnknownBalance(ByteString stateKey) {
    return "the peer cannot tell the balance of "
        + StateKeys.getContractKey(stateKey).toStringUtf8()
        + "; its /status names the cause";
  }

  /** A record's guards can store any bytes in it. */
  static Optional<SecretValue> tryDecode(byte[] encoded) {
    try {
      return Optional.of(SecretValue.decode(ByteString.copyFrom(encoded)));
    } catch (MalformedDataException e) {
      return Optional.empty();
    }
  }
}
