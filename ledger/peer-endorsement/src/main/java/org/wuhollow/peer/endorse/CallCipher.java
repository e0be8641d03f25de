package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/** The part of a transaction's cipher that one call may use: its own arguments and accounts. */
record CallCipher(
    TransactionCipher cipher, MemberSecrets member, LedgerSnapshot snapshot, Call call)
    implements SecretCipher {
  @Override
  public boolean hasKeysOf(int organizationId) {
    return organizationId == member.keyring().getOrganizationId();
  }

  @Override
  public SecretReader getCallerReader() {
    return member.createReader(snapshot, call.target().contractId());
  }

  @Override
  public String getArgumentText(int index) {
    return cipher.getArgumentText(toProposalIndex(index));
  }

  @Override
  public Value decodeValue(byte[] encoded) {
    SecretValue value =
        MemberSecrets.tryDecode(encoded)
            .orElseThrow(() -> new ContractRejection("a stored secret amount is malformed"));
    return SealedValue.ofEncrypted(value, member.keyring(), snapshot.getConfiguration());
  }

  @Override
  public Value sealArgument(int index, int scale, List<Integer> readerIds) {
    return cipher.sealArgument(toProposalIndex(index), scale, readerIds);
  }

  @Override
  public Value sealAmount(long units, List<Integer> readerIds) {
    return cipher.sealAmount(units, readerIds);
  }

  @Override
  public List<Integer> listGuardIds(String accountKey, boolean isDebited) {
    OrganizationSet guards = deriveGuards(accountKey);
    if (guards == null
        || (isDebited && !guards.equals(deriveGuards(GuardRule.toDebitKey(accountKey))))) {
      throw new IllegalStateException(
          "account " + accountKey + " needs a guard rule, and an equal one for its debits");
    }
    return guards.toList();
  }

  @Override
  public Balance getBalance(String accountKey) {
    ByteString stateKey = createStateKey(accountKey);
    if (!snapshot.getConfiguration().hasFeature(RulesFeature.PENDING_OPENING_BALANCES)) {
      return new Balance(
          member.findBalance(snapshot, stateKey).orElse(BigInteger.ZERO), OptionalLong.empty());
    }
    // The payments of a deleted account still count if the transaction creates it again.
    long openingBalance = MemberSecrets.findOpeningBalance(snapshot, stateKey).orElse(0);
    return new Balance(
        member.addPayments(snapshot, stateKey, openingBalance), OptionalLong.of(openingBalance));
  }

  /** An installed contract can name any index, and the next ones are another call's secrets. */
  private int toProposalIndex(int index) {
    if (!call.target().secretIndexes().contains(index)
        || index >= call.arguments().size()
        || call.arguments().get(index) == null) {
      throw new IllegalArgumentException("argument " + index + " is absent or not secret");
    }
    return call.firstArgumentIndex() + index;
  }

  private @Nullable OrganizationSet deriveGuards(String key) {
    return snapshot
        .getConfiguration()
        .getGuardRules(call.target().contractId())
        .deriveGuards(createStateKey(key));
  }

  private ByteString createStateKey(String key) {
    return StateKeys.create(call.target().contractId(), key);
  }
}
