package org.wuhollow.peer.validate;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.FlagSubject;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/** Runs stage 2 over one block, and collects its flags, its changes and its commit hash. */
final class BlockValidator {
  private static final int ESTIMATED_CHANGE_BYTES_PER_TRANSACTION = 256;

  private final VerifiedBlock block;
  private final StateOverlay overlay;
  private final DuplicateIndex duplicateIndex;
  private final StatefulValidator validator;
  private final byte[] flags;
  private final StoredBlock.Builder storedBlock = StoredBlock.newBuilder();
  private final List<CommittedTransaction> transactions;
  private final ByteWriter encodedChanges;
  private int nextIndex;

  BlockValidator(
      VerifiedBlock block,
      int transactionCount,
      StateOverlay overlay,
      StateSnapshot snapshot,
      DuplicateIndex duplicateIndex) {
    this.block = block;
    this.overlay = overlay;
    this.duplicateIndex = duplicateIndex;
    validator = new StatefulValidator(overlay, snapshot, block, duplicateIndex);
    flags = new byte[transactionCount];
    transactions = new ArrayList<>(transactionCount);
    encodedChanges =
        new ByteWriter(ESTIMATED_CHANGE_BYTES_PER_TRANSACTION * (transactionCount + 1));
  }

  void addTransaction(StatelessOutcome outcome) {
    int index = nextIndex++;
    Verdict verdict =
        switch (outcome) {
          case Verdict failure -> failure;
          case Candidate candidate -> validateCandidate(candidate, index);
        };
    flags[index] = (byte) verdict.flag().getNumber();
    if (ValidityFlags.hasSubject(verdict.flag())) {
      storedBlock.addFlagSubjects(
          FlagSubject.newBuilder().setTransactionIndex(index).setSubject(verdict.subject()));
    }
  }

  ValidatedBlock finish(Hash previousCommitHash) {
    Hash commitHash =
        new Hasher(HashDomain.COMMIT)
            .update(previousCommitHash)
            .update(block.blockHash())
            .update(new ByteWriter(flags.length + 8).writeBytes(flags))
            .update(encodedChanges)
            .finish();
    storedBlock
        .setBlock(block.block())
        .setFlags(UnsafeByteOperations.unsafeWrap(flags))
        .setCommitHash(commitHash.toByteString());
    return new ValidatedBlock(
        block, storedBlock.build(), commitHash, transactions, overlay.finishBlock(block.height()));
  }

  private Verdict validateCandidate(Candidate candidate, int index) {
    long expiryHeight = candidate.getProposal().expiryHeight();
    boolean isDuplicate = duplicateIndex.find(candidate.getId(), expiryHeight) != null;
    Verdict verdict =
        isDuplicate
            ? Verdict.of(ValidityFlag.DUPLICATE)
            : validator.validateTransaction(candidate, Versions.of(block.height(), index));
    if (verdict.flag() == ValidityFlag.READ_BUDGET_EXCEEDED) {
      return verdict;
    }
    if (!isDuplicate) {
      duplicateIndex.add(
          new Decision(
              candidate.getId(),
              block.height(),
              index,
              verdict.flag(),
              verdict.subject(),
              ValidityFlags.takesReference(verdict.flag(), 2)
                  ? ReferenceId.of(candidate.getProposal())
                  : null),
          expiryHeight);
    }
    if (verdict.flag() == ValidityFlag.VALID) {
      for (StateChange change : validator.getChanges()) {
        encodeChange(index, change);
      }
    }
    transactions.add(
        new CommittedTransaction(
            candidate.getId(),
            index,
            verdict.flag(),
            verdict.subject(),
            candidate.getProposal(),
            candidate.getResult()));
    return verdict;
  }

  private void encodeChange(int index, StateChange change) {
    StateEntry entry = change.entry();
    encodedChanges.writeUvarint(index).writeBytes(change.key().getBytes());
    encodedChanges.writeByte(entry == null ? 0 : 1);
    if (entry != null) {
      entry.storedGuards().encode(encodedChanges);
      encodedChanges.writeBytes(entry.value());
    }
  }
}
