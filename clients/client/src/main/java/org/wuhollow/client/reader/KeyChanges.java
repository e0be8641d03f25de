package org.wuhollow.client.reader;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;

/**
 * Lists what a result changes. Payments appear as additions to their accounts, instead of the debit
 * keys and zero deltas by which validators check them.
 */
record KeyChanges(NetworkConfiguration configuration) {
  /** The size of a change without its key. */
  private static final int CHANGE_BYTES = 64;

  /** Suffices for a secret amount of its own in each payment, between keys of 130 bytes. */
  private static final int MAX_SPLIT_EXPANSION = 4;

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
    Map<ByteString, PaymentSum> sums = PaymentSum.sumByAccount(result, secrets);
    boolean maySplit = canSplitSums(sums, result);
    sums.forEach(
        (accountKey, sum) ->
            addSum(
                changesByKey.computeIfAbsent(accountKey, unused -> new ArrayList<>()),
                accountKey,
                sum,
                maySplit));
    return changesByKey.values().stream().flatMap(List::stream).toList();
  }

  private static boolean isPaymentMarker(KeyEntry entry) {
    return AccountKeys.isDebitKey(entry.stateKey())
        || (entry.change() instanceof Change.Add add
            && add.deltas().stream().allMatch(delta -> delta.amount() == 0));
  }

  /**
   * A sum beyond 64 bits takes several changes, each with its key. A leg of one byte can cause one,
   * so their size must stay in proportion to that of the result.
   */
  private static boolean canSplitSums(Map<ByteString, PaymentSum> sums, TransactionResult result) {
    long extraBytes = 0;
    for (Map.Entry<ByteString, PaymentSum> entry : sums.entrySet()) {
      extraBytes += entry.getValue().countExtraParts() * (CHANGE_BYTES + entry.getKey().size());
    }
    return extraBytes == 0 || extraBytes <= (long) MAX_SPLIT_EXPANSION * result.encode().size();
  }

  /** Adds the readable payments to the key's deltas, and one null amount for all others. */
  private void addSum(
      List<KeyChange> changes, ByteString accountKey, PaymentSum sum, boolean maySplit) {
    boolean isListed = maySplit || sum.countExtraParts() == 0;
    if (isListed) {
      sum.listParts().forEach(amount -> addAmount(changes, accountKey, amount));
    }
    if (!isListed || sum.hasUnreadable()) {
      changes.add(createAddition(accountKey, null));
    }
  }

  private void addAmount(List<KeyChange> changes, ByteString accountKey, long amount) {
    Long previous =
        changes.isEmpty() || changes.getLast().kind() != KeyChange.Kind.ADD
            ? null
            : changes.getLast().amount();
    if (previous != null && LongMath.saturatedAdd(previous, amount) == previous + amount) {
      changes.set(changes.size() - 1, createAddition(accountKey, previous + amount));
    } else {
      changes.add(createAddition(accountKey, amount));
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
