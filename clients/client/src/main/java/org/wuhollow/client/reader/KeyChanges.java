package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/**
 * Lists what a result changes. Payments appear as additions to their accounts, instead of the debit
 * keys and zero deltas by which validators check them.
 */
record KeyChanges(NetworkConfiguration configuration) {
  List<KeyChange> listChanges(TransactionResult result, RevealedSecrets secrets) {
    Map<ByteString, List<KeyChange>> changesByKey =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    BitSet legIndexes = new BitSet();
    result
        .secrets()
        .payments()
        .forEach(payment -> payment.legs().forEach(leg -> legIndexes.set(leg.keyIndex())));
    for (int index = 0; index < result.keys().size(); index++) {
      KeyEntry entry = result.keys().get(index);
      Change change = entry.change();
      if (change != null && !(legIndexes.get(index) && isPaymentMarker(entry))) {
        changesByKey.put(
            entry.stateKey(), new ArrayList<>(List.of(convertChange(entry.stateKey(), change))));
      }
    }
    for (Payment payment : result.secrets().payments()) {
      OptionalLong units =
          payment.isPublic()
              ? OptionalLong.of(payment.publicUnits())
              : secrets.findUnits(
                  result.secrets().values().get(payment.valueIndex()).secret().encode());
      for (Payment.Leg leg : payment.legs()) {
        ByteString accountKey =
            AccountKeys.getAccountKey(result.keys().get(leg.keyIndex()).stateKey());
        Long amount =
            units.isEmpty() ? null : Long.valueOf((leg.isDebit() ? -1 : 1) * units.getAsLong());
        addAmount(
            changesByKey.computeIfAbsent(accountKey, key -> new ArrayList<>()),
            createAddition(accountKey, amount));
      }
    }
    return changesByKey.values().stream().flatMap(List::stream).toList();
  }

  private static boolean isPaymentMarker(KeyEntry entry) {
    return AccountKeys.isDebitKey(entry.stateKey())
        || (entry.change() instanceof Change.Add add
            && add.deltas().stream().allMatch(delta -> delta.amount() == 0));
  }

  /** Sums an account's payments, unless only one of two is readable, or the sum exceeds 64 bits. */
  private static void addAmount(List<KeyChange> changes, KeyChange addition) {
    KeyChange last = changes.isEmpty() ? null : changes.getLast();
    if (last == null
        || last.kind() != KeyChange.Kind.ADD
        || (last.amount() == null) != (addition.amount() == null)) {
      changes.add(addition);
    } else if (last.amount() != null && addition.amount() != null) {
      try {
        changes.set(
            changes.size() - 1,
            new KeyChange(
                last.contract(),
                last.key(),
                last.kind(),
                last.value(),
                Math.addExact(last.amount(), addition.amount())));
      } catch (ArithmeticException overflow) {
        changes.add(addition);
      }
    }
  }

  private KeyChange convertChange(ByteString stateKey, Change change) {
    return switch (change) {
      case Change.Write write ->
          new KeyChange(
              getContractName(stateKey),
              formatKey(stateKey),
              KeyChange.Kind.WRITE,
              write.value(),
              0L);
      case Change.Delete unused ->
          new KeyChange(
              getContractName(stateKey),
              formatKey(stateKey),
              KeyChange.Kind.DELETE,
              ByteString.EMPTY,
              0L);
      case Change.Add add ->
          createAddition(stateKey, add.deltas().stream().mapToLong(Delta::amount).sum());
    };
  }

  private KeyChange createAddition(ByteString stateKey, @Nullable Long amount) {
    return new KeyChange(
        getContractName(stateKey),
        formatKey(stateKey),
        KeyChange.Kind.ADD,
        ByteString.EMPTY,
        amount);
  }

  private String getContractName(ByteString stateKey) {
    return configuration.getContractName(StateKeys.getContractId(stateKey));
  }

  private static String formatKey(ByteString stateKey) {
    return StateKeys.getContractKey(stateKey).toStringUtf8();
  }
}
