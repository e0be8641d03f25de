package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/** Computes what the entries of a contract add to its invariants. */
public record InvariantAmounts(Indexer indexer) {
  /** Returns no amount for a value that the contract cannot decode, which its guards can write. */
  public Map<String, BigInteger> computeAmounts(
      ByteString stateKey, byte[] value, List<Integer> guards) {
    Map<String, BigInteger> amounts = new HashMap<>(2);
    try {
      indexer.addInvariants(
          new StateEntry(StateKeys.getContractKey(stateKey).toStringUtf8(), value, guards),
          (name, amount) -> addAmount(amounts, name, BigInteger.valueOf(amount)));
      return amounts;
    } catch (RuntimeException _) {
      return Map.of();
    }
  }

  /** Returns, in order, the block's changes of the keys that can have amounts. */
  public Stream<KeyChange> streamChanges(StoredBlock block, ContractDefinition contract) {
    List<ByteString> prefixes =
        indexer.getInvariantKeyPrefixes().stream()
            .map(prefix -> StateKeys.create(contract.getId(), prefix))
            .toList();
    return KeyChange.streamChanges(block, contract, new byte[0])
        .filter(change -> IndexBuffer.hasAnyPrefix(change.entry().stateKey(), prefixes));
  }

  /**
   * Adds {@code after} less {@code before} to {@code sums}, and removes each sum that becomes 0.
   */
  public static void addDifference(
      Map<String, BigInteger> sums, Map<String, BigInteger> before, Map<String, BigInteger> after) {
    before.forEach((name, amount) -> addAmount(sums, name, amount.negate()));
    after.forEach((name, amount) -> addAmount(sums, name, amount));
  }

  private static void addAmount(Map<String, BigInteger> sums, String name, BigInteger amount) {
    sums.merge(name, amount, BigInteger::add);
    sums.remove(name, BigInteger.ZERO);
  }
}
