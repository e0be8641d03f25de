package org.wuhollow.peer.index;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ReadBounds;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/** The change of one key by a valid transaction. */
public record KeyChange(
    long height, int transactionIndex, String function, KeyEntry entry, TransactionResult result) {
  /** Returns, in order, the block's changes of the contract's keys with {@code keyPrefix}. */
  public static List<KeyChange> listChanges(
      StoredBlock block, ContractDefinition contract, byte[] keyPrefix) {
    return streamChanges(block, contract, keyPrefix).toList();
  }

  /** Like {@link #listChanges}, but holds one decoded transaction at a time. */
  static Stream<KeyChange> streamChanges(
      StoredBlock block, ContractDefinition contract, byte[] keyPrefix) {
    ByteString stateKeyPrefix = StateKeys.create(contract.getId(), ByteString.copyFrom(keyPrefix));
    long height = BlockSource.decodeHeader(block).height();
    return StoredTransaction.decodeAll(block).stream()
        .mapMulti(
            (stored, changes) -> {
              BundleEntry.Transaction transaction = stored.findValidEntry();
              // Searching for the prefix costs less than decoding.
              if (transaction == null
                  || Bytes.indexOf(transaction.result().toByteArray(), keyPrefix) < 0) {
                return;
              }
              Proposal proposal = Proposal.decode(transaction.proposal());
              TransactionResult result = TransactionResult.decode(proposal, transaction.result());
              for (KeyEntry entry : result.keys()) {
                if (entry.change() != null && entry.stateKey().startsWith(stateKeyPrefix)) {
                  changes.accept(
                      new KeyChange(
                          height,
                          stored.index(),
                          getFunctionName(contract, proposal),
                          entry,
                          result));
                }
              }
            });
  }

  /** Returns an empty string if {@code contract} has no function with the proposal's ID. */
  private static String getFunctionName(ContractDefinition contract, Proposal proposal) {
    return proposal.functionId() < contract.getFunctionsCount()
        ? contract.getFunctions(proposal.functionId()).getName()
        : "";
  }

  /** Returns the version that the change gave its key. */
  long getPosition() {
    return Versions.of(height, transactionIndex);
  }

  public Indexer.KeyEffect toEffect(OptionalLong replacedInteger) {
    return new Indexer.KeyEffect(
        function,
        StateKeys.getContractKey(entry.stateKey()).toStringUtf8(),
        entry.change() instanceof Change.Write write ? write.value().toByteArray() : null,
        sumDeltas(),
        result.returnValue().toByteArray(),
        !(entry.change() instanceof Change.Add) && entry.readVersion() != Versions.ABSENT,
        replacedInteger);
  }

  /** Returns the key's integer before the transaction, if validators checked it. */
  public OptionalLong findValidatedInteger() {
    ReadBounds bounds = entry.readBounds();
    return bounds != null && bounds.minimum() == bounds.maximum()
        ? OptionalLong.of(bounds.minimum())
        : OptionalLong.empty();
  }

  /** Returns whether this write replaced a value of which validators checked only the version. */
  boolean hidesReplacedInteger() {
    return entry.change() instanceof Change.Write
        && entry.isRead()
        && entry.readVersion() != Versions.ABSENT
        && findValidatedInteger().isEmpty();
  }

  public long sumDeltas() {
    return entry.change() instanceof Change.Add add
        ? add.deltas().stream().mapToLong(Delta::amount).sum()
        : 0;
  }
}
