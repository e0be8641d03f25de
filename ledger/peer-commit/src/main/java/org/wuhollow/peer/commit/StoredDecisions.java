package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjLongConsumer;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.peer.validate.Decision;
import org.wuhollow.peer.validate.DecisionSource;
import org.wuhollow.peer.validate.ReferenceId;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/** Recovers the decisions of a committed block from the block log. */
final class StoredDecisions implements DecisionSource {
  private final BlockLog blockLog;
  private final Hash networkId;

  StoredDecisions(BlockLog blockLog, Hash networkId) {
    this.blockLog = blockLog;
    this.networkId = networkId;
  }

  @Override
  public boolean hasCommitHash(long height, Hash commitHash) {
    return height >= blockLog.getFirstHeight()
        && height <= blockLog.getLastHeight()
        && blockLog.readBlock(height).getCommitHash().equals(commitHash.toByteString());
  }

  @Override
  public void readDecisions(
      long height, IntPredicate isSelected, ObjLongConsumer<Decision> consumer) {
    try {
      decodeDecisions(height, isSelected, consumer);
    } catch (MalformedDataException e) {
      throw blockLog.describeMalformedBlock(height, e);
    }
  }

  private void decodeDecisions(
      long height, IntPredicate isSelected, ObjLongConsumer<Decision> consumer) {
    StoredBlock block = blockLog.readBlock(height);
    if (block.getFlags().isEmpty()) {
      return;
    }
    Map<Integer, Integer> subjectByIndex = new HashMap<>();
    block
        .getFlagSubjectsList()
        .forEach(entry -> subjectByIndex.put(entry.getTransactionIndex(), entry.getSubject()));
    IntPredicate isNeeded = i -> isSelected.test(i) && ValidityFlags.isFinal(getFlag(block, i));
    int firstIndex = 0;
    for (ByteString batch : block.getBlock().getPayloadsList()) {
      for (ByteString bundle : Batches.decode(batch)) {
        int index = firstIndex;
        firstIndex += Bundle.readTransactionCount(bundle);
        // A bundle without decisions may be malformed, so it is not decoded.
        if (!hasMatch(isNeeded, index, firstIndex)) {
          continue;
        }
        for (BundleEntry entry : Bundle.decode(bundle).entries()) {
          if (entry instanceof BundleEntry.Transaction transaction) {
            if (isNeeded.test(index)) {
              Hash id = transaction.computeId(networkId);
              int subject = subjectByIndex.getOrDefault(index, 0);
              ProposalView proposal = ProposalView.parse(transaction.proposal());
              ValidityFlag flag = getFlag(block, index);
              ReferenceId reference =
                  proposal.takesReference(flag) ? ReferenceId.of(proposal) : null;
              consumer.accept(
                  new Decision(id, height, index, flag, subject, reference),
                  proposal.expiryHeight());
            }
            index++;
          }
        }
      }
    }
  }

  private static boolean hasMatch(IntPredicate predicate, int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      if (predicate.test(i)) {
        return true;
      }
    }
    return false;
  }

  private static ValidityFlag getFlag(StoredBlock block, int index) {
    ValidityFlag flag =
        index < block.getFlags().size()
            ? ValidityFlag.forNumber(block.getFlags().byteAt(index))
            : null;
    if (flag == null) {
      throw new MalformedDataException("the flag at index " + index + " is missing or unknown");
    }
    return flag;
  }
}
