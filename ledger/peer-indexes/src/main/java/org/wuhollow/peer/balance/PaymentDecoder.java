package org.wuhollow.peer.balance;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Decrypts and sums a block's valid payments for the accounts that one member guards. Thread-safe.
 */
final class PaymentDecoder {
  private final Keyring keyring;

  /** Updates keep all encryption keys and guard rules, so the latest serves for every block. */
  private final Supplier<NetworkConfiguration> latestConfiguration;

  /** {@code units} is 0 unless {@code missingInputs} is. */
  private record Amount(long units, long missingInputs) {}

  PaymentDecoder(Keyring keyring, Supplier<NetworkConfiguration> latestConfiguration) {
    this.keyring = keyring;
    this.latestConfiguration = latestConfiguration;
  }

  /** Returns the bits of {@link AccountSum#missingInputs} that decrypting again would not clear. */
  long getMissingInputs() {
    return keyring.listMissingKeyNumbers(latestConfiguration.get()).stream()
        .mapToLong(AccountSum::getKeyBit)
        .reduce(AccountSum.INVALID_BIT, (left, right) -> left | right);
  }

  /** Returns whether one of the keys that {@code missingInputs} names has arrived since. */
  boolean canDecryptMore(long missingInputs) {
    return missingInputs != 0 && (missingInputs & ~getMissingInputs()) != 0;
  }

  void sumPayments(CommittedBlock block, EntryTable<AccountSum> sums) {
    var view = new ResultView();
    for (CommittedTransaction transaction : block.transactions()) {
      ByteString result = transaction.encodedResult();
      if (transaction.flag() == ValidityFlag.VALID
          && transaction.hasPayments()
          && result != null
          && mayChangeOwnKey(result)) {
        sumPayments(transaction.proposalView(), result, view, sums);
      }
    }
  }

  /** The block's rules must have payments. */
  void sumPayments(StoredBlock block, EntryTable<AccountSum> sums) {
    var view = new ResultView();
    for (StoredTransaction transaction : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction entry = transaction.findValidEntry();
      if (entry != null && mayChangeOwnKey(entry.result())) {
        sumPayments(ProposalView.parse(entry.proposal()), entry.result(), view, sums);
      }
    }
  }

  private void sumPayments(
      ProposalView proposal,
      ByteString encodedResult,
      ResultView result,
      EntryTable<AccountSum> sums) {
    result.readResult(proposal, new ByteReader(encodedResult), NetworkConfiguration.RULES_VERSION);
    // Many legs can name one key, and many payments one value, at a byte each.
    Map<Integer, Optional<AccountSum>> zeroSumsByKeyIndex = new HashMap<>();
    Map<Integer, Amount> amountsByValueIndex = new HashMap<>();
    for (Payment payment : result.payments()) {
      for (Payment.Leg leg : payment.legs()) {
        Optional<AccountSum> zeroSum =
            zeroSumsByKeyIndex.computeIfAbsent(
                leg.keyIndex(), index -> createZeroSum(result.createStateKey(index)));
        if (zeroSum.isPresent()) {
          Amount amount =
              payment.isPublic()
                  ? new Amount(payment.publicUnits(), 0)
                  : amountsByValueIndex.computeIfAbsent(
                      payment.valueIndex(), _ -> decryptAmount(result.decodeAmount(payment)));
          sums.addEntry(
              zeroSum
                  .get()
                  .withUnits(leg.isDebit() ? -amount.units : amount.units, amount.missingInputs));
        }
      }
    }
  }

  /** Returns nothing unless the member guards the account of a leg's key. */
  private Optional<AccountSum> createZeroSum(ByteString stateKey) {
    return isGuardOf(stateKey)
        ? Optional.of(AccountSum.createZero(AccountKeys.getAccountKey(stateKey)))
        : Optional.empty();
  }

  /** A valid transaction requires every derived guard of the keys that it changes. */
  private boolean mayChangeOwnKey(ByteString encodedResult) {
    return ResultView.readRequiredOrganizations(encodedResult)
        .contains(keyring.getOrganizationId());
  }

  private boolean isGuardOf(ByteString stateKey) {
    OrganizationSet guards =
        latestConfiguration
            .get()
            .getGuardRules(StateKeys.getContractId(stateKey))
            .deriveGuards(stateKey);
    return guards != null && guards.contains(keyring.getOrganizationId());
  }

  private Amount decryptAmount(SecretValue value) {
    try {
      OptionalLong units = keyring.openAmount(latestConfiguration.get(), value);
      return new Amount(units.orElse(0), units.isPresent() ? 0 : AccountSum.INVALID_BIT);
    } catch (MissingKeyException e) {
      return new Amount(0, AccountSum.getKeyBit(e.getKeyNumber()));
    }
  }
}
