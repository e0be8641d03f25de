package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.validate.StatelessValidator;
import org.wuhollow.protocol.ContractDefinition;

/**
 * The sum of one call's legs that name one key. A leg takes one byte, so all work that depends on
 * the key's length is done once for them all.
 */
final class AccountPayments {
  final ByteString accountKey;
  final List<Integer> guardIds;
  BigInteger readableUnits = BigInteger.ZERO;
  long unreadableCount;
  boolean areGuardsReaders = true;

  private AccountPayments(ContractDefinition contract, ByteString accountKey) {
    this.accountKey = accountKey;
    guardIds =
        Objects.requireNonNullElse(
            StatelessValidator.deriveGuards(contract, accountKey.toByteArray()), List.of());
  }

  static Collection<AccountPayments> sumLegs(
      ContractDefinition contract, List<Secrets.Payment> payments, OpenedAmounts amounts) {
    Map<Integer, AccountPayments> sumsByKeyIndex = new LinkedHashMap<>();
    for (Secrets.Payment payment : payments) {
      Optional<BigInteger> units = amounts.findUnits(payment.amount()).map(BigInteger::valueOf);
      for (Secrets.Leg leg : payment.legs()) {
        AccountPayments sum =
            sumsByKeyIndex.computeIfAbsent(
                leg.keyIndex(), _ -> new AccountPayments(contract, leg.accountKey()));
        sum.areGuardsReaders &= amounts.hasReaders(payment.amount(), sum.guardIds);
        if (units.isEmpty()) {
          sum.unreadableCount++;
        } else if (leg.isDebit()) {
          sum.readableUnits = sum.readableUnits.subtract(units.get());
        } else {
          sum.readableUnits = sum.readableUnits.add(units.get());
        }
      }
    }
    return sumsByKeyIndex.values();
  }
}
