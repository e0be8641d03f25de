package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.FlagSubject;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/** Runs stage 2 over consecutive blocks, and collects their flags, changes and commit hashes. */
final class BlockValidator {
  /** {@code listIndex} is the index among the block's committed transactions. */
  private record ProvisionalRejection(
      Candidate candidate, Slice slice, Verdict verdict, int listIndex) {}

  private final StateOverlay overlay = new StateOverlay();
  private final DuplicateIndex duplicateIndex;

  /** The current block's changes, as its commit hash covers them. */
  private final ByteWriter encodedChanges = new ByteWriter();

  /** Those of the current block. */
  private final List<ProvisionalRejection> rejections = new ArrayList<>();

  /** Null until the first block. */
  private @Nullable AuthorityVersions authority;

  private boolean changesAuthorityKeys;
  private BlockDecisions decisions;
  private Hash commitHash;

  /** {@code commitHash} is the one before the first block. */
  BlockValidator(Hash commitHash, DuplicateIndex duplicateIndex) {
    this.commitHash = commitHash;
    this.duplicateIndex = duplicateIndex;
    decisions = new BlockDecisions(duplicateIndex);
  }

  /**
   * Validates the next block.
   *
   * @param floorHeight a committed height, at most that of {@code snapshot} and of the snapshots
   *     that the slices prefetched from
   */
  ValidatedBlock validateBlock(
      VerifiedBlock block, List<Slice> slices, StateSnapshot snapshot, long floorHeight) {
    overlay.raiseFloor(floorHeight);
    encodedChanges.clear();
    decisions = new BlockDecisions(duplicateIndex);
    if (authority == null) {
      authority = new AuthorityVersions(overlay, block.height() - 1);
    }
    changesAuthorityKeys = block.configuration().hasFeature(RulesFeature.AUTHORITY_VERSIONS);
    var validator = new StatefulValidator(overlay, snapshot, block, decisions, authority);
    SortedMap<Integer, Integer> subjectsByIndex = new TreeMap<>();
    byte[] flags = new byte[slices.stream().mapToInt(Slice::size).sum()];
    List<CommittedTransaction> transactions = new ArrayList<>(flags.length);
    StoredBlock.Builder stored = StoredBlock.newBuilder().setBlock(block.block());
    IntStream.Builder rootSignerIds = IntStream.builder();
    int index = 0;
    for (Slice slice : slices) {
      slice.prefetchCandidates();
      duplicateIndex.prefetchSlots(slice);
      overlay.prefetchChains(slice);
      for (int i = 0; i < slice.size(); i++) {
        Candidate candidate = slice.getCandidate(i);
        Verdict verdict =
            candidate.failure == null
                ? commitCandidate(
                    candidate, slice, validator, Versions.of(block.height(), index), transactions)
                : candidate.failure;
        recordVerdict(index++, verdict, flags, subjectsByIndex);
      }
      slice.getRootSignerIds().forEach(rootSignerIds::add);
    }
    for (ProvisionalRejection rejection : rejections) {
      Verdict verdict =
          validator.recheckRejection(rejection.candidate(), rejection.slice(), rejection.verdict());
      if (!verdict.equals(rejection.verdict())) {
        CommittedTransaction transaction = transactions.get(rejection.listIndex());
        transactions.set(
            rejection.listIndex(),
            new CommittedTransaction(
                transaction.id(),
                transaction.index(),
                verdict.flag(),
                verdict.subject(),
                transaction.proposalView(),
                transaction.encodedResult(),
                transaction.hasPayments(),
                transaction.inlineDelegation()));
        decisions.reviseDecision(transaction.id(), verdict);
        recordVerdict(transaction.index(), verdict, flags, subjectsByIndex);
      }
    }
    rejections.clear();
    decisions.finishBlock();
    subjectsByIndex.forEach(
        (transactionIndex, subject) ->
            stored.addFlagSubjects(
                FlagSubject.newBuilder()
                    .setTransactionIndex(transactionIndex)
                    .setSubject(subject)));
    commitHash =
        new Hasher(HashDomain.COMMIT)
            .update(commitHash)
            .update(block.blockHash())
            .update(new ByteWriter(flags.length + 8).writeBytes(flags))
            .update(encodedChanges)
            .finish();
    stored
        .setFlags(UnsafeByteOperations.unsafeWrap(flags))
        .setCommitHash(commitHash.toByteString());
    var committed =
        new CommittedBlock(
            block.height(),
            block.nextConfiguration(),
            transactions,
            stored.build(),
            rootSignerIds.build().toArray());
    return new ValidatedBlock(block, committed, commitHash, overlay.finishBlock(block.height()));
  }

  private static void recordVerdict(
      int index, Verdict verdict, byte[] flags, SortedMap<Integer, Integer> subjectsByIndex) {
    flags[index] = (byte) verdict.flag().getNumber();
    if (ValidityFlags.hasSubject(verdict.flag())) {
      subjectsByIndex.put(index, verdict.subject());
    }
  }

  private Verdict commitCandidate(
      Candidate candidate,
      Slice slice,
      StatefulValidator validator,
      long version,
      List<CommittedTransaction> transactions) {
    Verdict verdict = validator.validateTransaction(candidate, slice);
    ValidityFlag flag = verdict.flag();
    Hash id = slice.getId(candidate);
    int index = Versions.getTransactionIndex(version);
    if (ValidityFlags.isFinal(flag)) {
      ReferenceId takenReference =
          candidate.hasReferenceId()
                  && ValidityFlags.takesReference(flag, NetworkConfiguration.RULES_VERSION)
              ? candidate.createReferenceId()
              : null;
      decisions.addDecision(
          new Decision(
              id, Versions.getHeight(version), index, flag, verdict.subject(), takenReference),
          candidate.expiryHeight,
          validator.isProvisional(flag));
    }
    if (validator.isProvisional(flag)) {
      rejections.add(new ProvisionalRejection(candidate, slice, verdict, transactions.size()));
    }
    if (flag == ValidityFlag.VALID) {
      applyChanges(candidate, slice, version);
    }
    if (changesAuthorityKeys) {
      applyAuthorityChange(candidate, slice, flag, version);
    }
    if (flag != ValidityFlag.READ_BUDGET_EXCEEDED) {
      ProposalView proposal = slice.getProposal(candidate);
      ByteString result =
          candidate.isCancellation()
              ? null
              : UnsafeByteOperations.unsafeWrap(
                  proposal.bytes(), candidate.resultOffset, candidate.resultLength);
      transactions.add(
          new CommittedTransaction(
              id,
              index,
              flag,
              verdict.subject(),
              proposal,
              result,
              candidate.hasPayments,
              candidate.isCancellation() ? null : candidate.inlineDelegation));
    }
    return verdict;
  }

  private void applyChanges(Candidate candidate, Slice slice, long version) {
    for (int i = candidate.firstKeyIndex; i < candidate.getIdentityKeyIndex(); i++) {
      if (slice.getOperations().isChanged(i)) {
        applyChange(slice, i, version);
      }
    }
    if (candidate.hasReferenceKey) {
      int keyIndex = candidate.getIdentityKeyIndex() + 1;
      int changeIndex = overlay.startChange(slice.getKeys(), keyIndex, slice.getKeyHash(keyIndex));
      overlay
          .getChanges()
          .setValue(
              changeIndex,
              version,
              OrganizationSet.EMPTY,
              slice.getId(candidate).toByteArray(),
              0,
              Hash.BYTES);
      finishChange(changeIndex, version);
    }
  }

  private void applyAuthorityChange(
      Candidate candidate, Slice slice, ValidityFlag flag, long version) {
    ProbeBatch key =
        Objects.requireNonNull(authority)
            .recordChange(candidate, slice, flag, Versions.getHeight(version));
    if (key != null) {
      int changeIndex = overlay.startChange(key, 0, StateOverlay.hashKey(key, 0));
      overlay.getChanges().setValue(changeIndex, version, OrganizationSet.EMPTY, new byte[0], 0, 0);
      finishChange(changeIndex, version);
    }
  }

  private void applyChange(Slice slice, int keyIndex, long version) {
    KeyOperations operations = slice.getOperations();
    ProbeBatch keys = slice.getKeys();
    ChangeBatch changes = overlay.getChanges();
    int changeIndex = overlay.startChange(keys, keyIndex, slice.getKeyHash(keyIndex));
    OrganizationSet guards =
        operations.hasNewGuards(keyIndex)
            ? operations.getNewGuards(keyIndex)
            : keys.getGuards(keyIndex);
    if (operations.isDeleted(keyIndex)) {
      changes.setDeleted(changeIndex);
    } else if (operations.hasDeltas(keyIndex)) {
      changes.setInteger(changeIndex, version, guards, keys.getInteger(keyIndex));
    } else {
      changes.setValue(
          changeIndex,
          version,
          guards,
          operations.getValueBuffer(),
          operations.getValueOffset(keyIndex),
          operations.getValueLength(keyIndex));
    }
    finishChange(changeIndex, version);
  }

  private void finishChange(int changeIndex, long version) {
    overlay.finishChange(changeIndex);
    ChangeBatch changes = overlay.getChanges();
    int keyLength = changes.getKeyLength(changeIndex);
    encodedChanges
        .writeUvarint(Versions.getTransactionIndex(version))
        .writeUvarint(keyLength)
        .writeRaw(changes.getKeyBuffer(), changes.getKeyOffset(changeIndex), keyLength);
    if (changes.isDeleted(changeIndex)) {
      encodedChanges.writeByte(0);
      return;
    }
    int valueLength = changes.getValueLength(changeIndex);
    changes.getGuards(changeIndex).encode(encodedChanges.writeByte(1));
    encodedChanges.writeUvarint(valueLength);
    if (changes.isInteger(changeIndex)) {
      encodedChanges.writeLong(changes.getInteger(changeIndex));
    } else {
      encodedChanges.writeRaw(
          changes.getValueBuffer(), changes.getValueOffset(changeIndex), valueLength);
    }
  }
}
