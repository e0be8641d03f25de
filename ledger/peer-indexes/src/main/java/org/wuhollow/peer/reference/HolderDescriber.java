package org.wuhollow.peer.reference;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.MissingKeyException;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Tells a repeated request what became of its reference. Thread-safe. */
final class HolderDescriber {
  private static final int CACHED_BLOCK_COUNT = 64;

  private final LongFunction<Optional<StoredBlock>> blocks;
  private final Keyring keyring;
  private final Supplier<NetworkConfiguration> latestConfiguration;

  /** After a client's crash, thousands of repeats name the same few blocks. */
  private final Cache<Long, StoredBlock> recentBlocks =
      CacheBuilder.newBuilder().maximumSize(CACHED_BLOCK_COUNT).weakValues().build();

  HolderDescriber(
      LongFunction<Optional<StoredBlock>> blocks,
      Keyring keyring,
      Supplier<NetworkConfiguration> latestConfiguration) {
    this.keyring = keyring;
    this.latestConfiguration = latestConfiguration;
    this.blocks = blocks;
  }

  /**
   * {@code repeat} has the plain text of its secret arguments. {@code customer} is present if its
   * identity is confined.
   */
  Failure describeHolder(
      Holder holder, boolean isOfVersion1, Proposal repeat, Optional<String> customer) {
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
      ProposalView proposal = ProposalView.parse(entry.proposal());
      requestHash = Holder.readRequestHash(proposal, entry.result());
      if (holder.flag() == ValidityFlag.REJECTED) {
        decryptMessage(proposal, entry.result()).ifPresent(failure::setHolderRejectionMessage);
      }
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
    try {
      return failure
          .setReferenceHolder(status)
          .setIsOtherRequest(!isSameRequest(requestHash, isOfVersion1, repeat, customer))
          .build();
    } catch (MissingKeyException e) {
      return Failure.newBuilder()
          .setCode(Failure.Code.UNAVAILABLE)
          .setMessage("the peer cannot compare the arguments: " + e.getMessage())
          .build();
    }
  }

  /** Returns nothing for a public message. The outcome is reported also without the key. */
  private Optional<String> decryptMessage(ProposalView proposal, ByteString result) {
    ByteString message = TransactionResult.decode(proposal.toProposal(), result).returnValue();
    try {
      return SecretValue.hasMarker(message)
          ? keyring
              .openValue(latestConfiguration.get(), SecretValue.decode(message))
              .map(opening -> opening.text().toStringUtf8())
          : Optional.empty();
    } catch (MalformedDataException | MissingKeyException _) {
      return Optional.empty();
    }
  }

  private boolean isSameRequest(
      long storedHash, boolean isOfVersion1, Proposal repeat, Optional<String> customer) {
    Hash plainHash = repeat.computeRequestHash();
    // A tag that was endorsed before rules version 5 does not cover the customer.
    List<Hash> taggedHashes =
        customer
            .map(id -> List.of(repeat.computeRequestHash(id), plainHash))
            .orElse(List.of(plainHash));
    return storedHash == plainHash.word0()
        || (isOfVersion1
            ? storedHash == Version1Text.convertArguments(repeat).computeRequestHash().word0()
            : isTagOf(storedHash, repeat.reference(), taggedHashes));
  }

  /**
   * A tag does not name its key, so only a peer with every private key can tell that none matches.
   */
  private boolean isTagOf(long storedHash, ByteString reference, List<Hash> requestHashes) {
    NetworkConfiguration configuration = latestConfiguration.get();
    MissingKeyException missingKey = null;
    for (int number = configuration.getEncryptionKeys(keyring.getOrganizationId()).size() - 1;
        number >= 0;
        number--) {
      try {
        for (Hash requestHash : requestHashes) {
          if (storedHash
              == Holder.convertTag(
                  keyring.computeRequestTag(configuration, number, reference, requestHash))) {
            return true;
          }
        }
      } catch (MissingKeyException e) {
        missingKey = e;
      }
    }
    if (missingKey != null) {
      throw missingKey;
    }
    return false;
  }

  private Optional<StoredBlock> findBlock(long height) {
    Optional<StoredBlock> block =
        Optional.ofNullable(recentBlocks.getIfPresent(height)).or(() -> blocks.apply(height));
    block.ifPresent(found -> recentBlocks.put(height, found));
    return block;
  }
}
