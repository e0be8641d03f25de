package org.wuhollow.peer.reference;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Tells a repeated request what became of its reference. Thread-safe. */
final class HolderDescriber {
  private static final int CACHED_BLOCK_COUNT = 64;

  private final LongFunction<Optional<StoredBlock>> blocks;

  /** After a client's crash, thousands of repeats name the same few blocks. */
  private final Cache<Long, StoredBlock> recentBlocks =
      CacheBuilder.newBuilder().maximumSize(CACHED_BLOCK_COUNT).weakValues().build();

  HolderDescriber(LongFunction<Optional<StoredBlock>> blocks) {
    this.blocks = blocks;
  }

  Failure describeHolder(Holder holder, boolean isOfVersion1, Proposal repeat) {
    int index = Versions.getTransactionIndex(holder.position());
    var status =
        TransactionStatus.newBuilder()
            .setTransactionId(holder.transactionId().toByteString())
            .setState(TransactionStatus.State.DECIDED)
            .setFlag(holder.flag())
            .setHeight(holder.getHeight())
            .setIndex(index);
    var failure =
        Failure.newBuilder()
            .setCode(Failure.Code.REFERENCE_COMMITTED)
            .setMessage("the reference was taken at height " + holder.getHeight());
    long requestHash = holder.requestHash();
    Optional<StoredBlock> block = findBlock(holder.getHeight());
    if (block.isPresent()) {
      BundleEntry.Transaction entry =
          Objects.requireNonNull(
              StoredTransaction.decodeRange(block.get(), index, index + 1).getFirst().entry());
      // Copies, since a view would keep the whole block in a response's queue.
      failure
          .setHolderProposal(ByteString.copyFrom(entry.proposal().asReadOnlyByteBuffer()))
          .setHolderResult(ByteString.copyFrom(entry.result().asReadOnlyByteBuffer()));
      requestHash = Proposal.decode(entry.proposal()).computeRequestHash().word0();
      block.get().getFlagSubjectsList().stream()
          .filter(subject -> subject.getTransactionIndex() == index)
          .forEach(subject -> status.setFlagSubject(subject.getSubject()));
    }
    if (holder.flag() == ValidityFlag.REFERENCE_CANCELLED || repeat.isReferenceCall()) {
      return failure.setReferenceHolder(status).build();
    }
    if (requestHash == Holder.UNKNOWN_REQUEST) {
      return Failure.newBuilder()
          .setCode(Failure.Code.UNAVAILABLE)
          .setMessage(
              "a request committed under the reference at height "
                  + holder.getHeight()
                  + ", and the peer needs that block to compare the arguments")
          .build();
    }
    boolean isSameRequest =
        requestHash == repeat.computeRequestHash().word0()
            || (isOfVersion1
                && requestHash
                    == Version1Text.convertArguments(repeat).computeRequestHash().word0());
    return failure.setReferenceHolder(status).setIsOtherRequest(!isSameRequest).build();
  }

  private Optional<StoredBlock> findBlock(long height) {
    Optional<StoredBlock> block =
        Optional.ofNullable(recentBlocks.getIfPresent(height)).or(() -> blocks.apply(height));
    block.ifPresent(found -> recentBlocks.put(height, found));
    return block;
  }
}
