package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.store.DecisionLog.Decision;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.DecisionPosition;

/** The learner: turns commit certificates into decisions, in order, once their entries are here. */
final class Chain {
  private static final int MAX_PENDING_COMMITS = 64;

  private final ReplicaStore store;
  private final ConsensusApplication application;

  /** Commit certificates above {@link #decidedId}, by sequence number. */
  private final NavigableMap<Long, Certificate> pendingCommits = new TreeMap<>();

  private EntryId decidedId;
  private Certificate highestCommit = Certificate.ORIGIN;

  /** The highest view with a commit certificate at or below {@link #decidedId}. */
  private long decidedView;

  Chain(ReplicaStore store, ConsensusApplication application, DecisionPosition lastApplied) {
    this.store = store;
    this.application = application;
    this.decidedId = toEntryId(lastApplied);
  }

  /** Delivers the logged decisions that the application lost in a restart. */
  void replayDecisions() {
    Decision decision;
    while ((decision = store.getDecisionLog().findDecision(getDecidedSequence() + 1)) != null
        && decision.entry().parentId().equals(decidedId)) {
      deliver(decision.entry());
      if (decision.hasCommit()) {
        addCommit(decision.commit());
      }
    }
    store.continueAfter(getDecidedSequence());
  }

  EntryId getDecidedId() {
    return decidedId;
  }

  long getDecidedSequence() {
    return decidedId.sequence();
  }

  long getDecidedView() {
    return decidedView;
  }

  Certificate getHighestCommit() {
    return highestCommit;
  }

  /** Returns the entry of the nearest commit certificate that still lacks entries. */
  EntryId getNextCommitId() {
    return pendingCommits.isEmpty()
        ? decidedId
        : pendingCommits.firstEntry().getValue().getEntryId();
  }

  boolean isNewCommit(Certificate commit) {
    return commit.getRank().isAbove(highestCommit.getRank())
        || (commit.getSequence() > getDecidedSequence()
            && !pendingCommits.containsKey(commit.getSequence())
            && (pendingCommits.size() < MAX_PENDING_COMMITS
                || commit.getSequence() < pendingCommits.firstKey()));
  }

  /** Returns the entry of the verified, undecided commit at {@code sequence}, or the origin. */
  EntryId getPendingCommitId(long sequence) {
    return pendingCommits.getOrDefault(sequence, Certificate.ORIGIN).getEntryId();
  }

  void addCommit(Certificate commit) {
    if (commit.getRank().isAbove(highestCommit.getRank())) {
      highestCommit = commit;
    }
    if (commit.getSequence() <= getDecidedSequence()) {
      decidedView = Math.max(decidedView, commit.getView());
      return;
    }
    pendingCommits.merge(
        commit.getSequence(),
        commit,
        (kept, added) -> added.getView() > kept.getView() ? added : kept);
    if (pendingCommits.size() > MAX_PENDING_COMMITS) {
      // The lowest ones are the next steps of a catch-up, and the highest one is its goal.
      pendingCommits.remove(pendingCommits.lowerKey(pendingCommits.lastKey()));
    }
  }

  /** Decides every pending commit certificate whose entries are all here. */
  void applyCommits() {
    while (!pendingCommits.isEmpty() && findMissingAncestor(getNextCommitId()) == null) {
      Certificate commit = pendingCommits.pollFirstEntry().getValue();
      List<Entry> entries = listUndecidedEntries(commit.getEntryId());
      if (!entries.isEmpty()) {
        if (!entries.getFirst().parentId().equals(decidedId)) {
          throw new IllegalStateException(
              "Commit certificate %s conflicts with decision %s: more orderers are faulty than the protocol tolerates"
                  .formatted(commit.statement(), decidedId));
        }
        store.appendDecisions(entries, commit);
        entries.forEach(this::deliver);
      }
      decidedView = Math.max(decidedView, commit.getView());
    }
  }

  void skipTo(DecisionPosition position) {
    if (position.sequence() > getDecidedSequence()) {
      decidedId = toEntryId(position);
      replayDecisions();
    }
  }

  /** Returns the highest undecided entry on the way to {@code id} that is not here, if any. */
  @Nullable EntryId findMissingAncestor(EntryId id) {
    EntryId ancestorId = id;
    while (ancestorId.sequence() > getDecidedSequence()) {
      Entry entry = store.findUndecidedEntry(ancestorId);
      if (entry == null) {
        return ancestorId;
      }
      ancestorId = entry.parentId();
    }
    return null;
  }

  /** Returns the stored undecided entries that lead to {@code id} without a gap, oldest first. */
  List<Entry> listUndecidedEntries(EntryId id) {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry = store.findUndecidedEntry(id);
        entry != null;
        entry = store.findUndecidedEntry(entry.parentId())) {
      entries.add(entry);
    }
    return entries.reversed();
  }

  List<ByteString> listUndecidedValues(EntryId id) {
    return listUndecidedEntries(id).stream().map(Entry::value).toList();
  }

  /** Drops the undecided entries that lead to none of {@code ids}. */
  void removeOtherBranches(List<EntryId> ids) {
    Set<Entry> retainedEntries = new HashSet<>();
    ids.forEach(id -> retainedEntries.addAll(listUndecidedEntries(id)));
    store.removeEntries(entry -> !retainedEntries.contains(entry));
  }

  private void deliver(Entry entry) {
    decidedId = entry.id();
    application.onDecided(
        new DecisionPosition(entry.getSequence(), entry.id().hash().toByteString()), entry.value());
  }

  private static EntryId toEntryId(DecisionPosition position) {
    return position.sequence() == 0
        ? EntryId.ORIGIN
        : new EntryId(position.sequence(), Hash.fromBytes(position.resumeToken()));
  }
}
