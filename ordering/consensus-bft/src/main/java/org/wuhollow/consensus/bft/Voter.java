package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.orderer.consensus.ProposalVerdict;

/**
 * Casts this replica's votes in one view. Exists only while the replica may vote in that view.
 *
 * <pre>
 * AWAITING_NEW_VIEW -> AWAITING_BASE   a valid new-view message names the base
 * AWAITING_BASE     -> BASE_PREPARED   the base and its ancestors are here
 * any other state   -> OPEN            a commit certificate of this view is applied
 * </pre>
 *
 * New entries are accepted only in {@code OPEN}, so a view that fails to start stores nothing.
 */
final class Voter {
  private enum State {
    AWAITING_NEW_VIEW,
    AWAITING_BASE,
    BASE_PREPARED,
    OPEN
  }

  private final Environment environment;
  private final ReplicaStore store;
  private final Chain chain;
  private final long view;
  private final Consumer<SignedVote> ownVoteConsumer;
  private final NavigableMap<Long, PrePrepare> bufferedProposals = new TreeMap<>();
  private final NavigableSet<Long> committedSequences = new TreeSet<>();
  private State state = State.AWAITING_NEW_VIEW;

  /** The base, then the last accepted entry. Its sequence number rises with each PREPARE vote. */
  private EntryId tipId = EntryId.ORIGIN;

  private Message.@Nullable Vote lastPrepare;
  private Message.@Nullable Vote lastCommit;

  /** The proposal that the application cannot accept yet. It stays buffered. */
  private EntryId deferredId = EntryId.ORIGIN;

  /** A leader gets one check for each sequence number, however often it proposes. */
  private long refusedSequence;

  Voter(Environment environment, long view, Consumer<SignedVote> ownVoteConsumer) {
    this.environment = environment;
    this.store = environment.store();
    this.chain = environment.chain();
    this.view = view;
    this.ownVoteConsumer = ownVoteConsumer;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  boolean isAwaitingNewView() {
    return state == State.AWAITING_NEW_VIEW;
  }

  EntryId getTipId() {
    return tipId;
  }

  boolean isWindowFull() {
    return tipId.sequence() - chain.getDecidedSequence() >= environment.settings().windowSize();
  }

  void setBase(EntryId baseId) {
    if (isAwaitingNewView()) {
      tipId = baseId;
      state = State.AWAITING_BASE;
    }
  }

  boolean isNewProposal(long sequence) {
    return sequence > Math.max(tipId.sequence(), chain.getDecidedSequence())
        && sequence != refusedSequence
        && !bufferedProposals.containsKey(sequence);
  }

  void addProposal(PrePrepare proposal) {
    bufferedProposals.put(proposal.entry().getSequence(), proposal);
  }

  /** Casts the votes that have become possible. */
  void advance() {
    if (!isOpen() && chain.getDecidedView() >= view) {
      // A lying leader can name different bases, so a prepared base can be above the decided one.
      tipId = state == State.BASE_PREPARED ? tipId : chain.getDecidedId();
      state = State.OPEN;
      // No later view can start from a lock of an earlier view any more.
      chain.removeOtherBranches(List.of(store.getLock().getEntryId(), tipId));
    }
    if (state == State.AWAITING_BASE && chain.findMissingAncestor(tipId) == null) {
      state = State.BASE_PREPARED;
      castVote(
          Phase.PREPARE, tipId, ByteString.EMPTY, environment.durability()::runWhenViewRecorded);
    }
    if (isOpen()) {
      acceptProposals();
    }
    onPrepared(store.getLock());
  }

  /** Votes to commit. The store's lock must rank at least as high as the certificate. */
  void onPrepared(Certificate prepared) {
    Certificate highestCommit = chain.getHighestCommit();
    if (prepared.getView() == view
        && prepared.getRank().isAbove(highestCommit.getRank())
        && committedSequences.add(prepared.getSequence())) {
      if (highestCommit.getView() == view) {
        committedSequences.headSet(highestCommit.getSequence()).clear();
      }
      castVote(
          Phase.COMMIT,
          prepared.getEntryId(),
          ByteString.EMPTY,
          environment.durability()::runWhenLockRecorded);
    }
  }

  /** Accepts the leader's own next value. Its PREPARE vote travels as the proposal. */
  void propose(ByteString value, Consumer<PrePrepare> proposalConsumer) {
    Entry entry = Entry.create(tipId, value);
    appendEntry(entry);
    SignedVote vote = environment.outbox().signVote(new Statement(Phase.PREPARE, view, tipId));
    runWhenEntryRecorded(
        entry,
        () -> {
          proposalConsumer.accept(new PrePrepare(view, entry, vote.signature()));
          ownVoteConsumer.accept(vote);
        });
  }

  /** A vote also stands for the entry's ancestors, so only the last of each phase is repeated. */
  void retransmit() {
    retransmitUnlessCommitted(lastPrepare);
    retransmitUnlessCommitted(lastCommit);
  }

  void retryDeferredProposal() {
    deferredId = EntryId.ORIGIN;
    if (isOpen()) {
      acceptProposals();
    }
  }

  private void acceptProposals() {
    if (tipId.sequence() <= chain.getDecidedSequence()) {
      tipId = chain.getDecidedId();
    }
    while (!bufferedProposals.isEmpty()
        && bufferedProposals.firstKey() <= tipId.sequence() + 1
        && !isWindowFull()) {
      PrePrepare proposal = bufferedProposals.firstEntry().getValue();
      ProposalVerdict verdict = checkEntry(proposal.entry());
      if (verdict == ProposalVerdict.DEFERRED) {
        deferredId = proposal.entry().id();
        return;
      }
      bufferedProposals.pollFirstEntry();
      if (verdict == ProposalVerdict.ACCEPTED) {
        appendEntry(proposal.entry());
        if (environment.durability().attestor().isBacklogged()) {
          // This vote is dropped, but a later one stands for it, and so must follow its batches.
          environment.application().runWhenBatchesDurable(proposal.entry().value(), () -> {});
        }
        castVote(
            Phase.PREPARE,
            tipId,
            proposal.signature(),
            action -> runWhenEntryRecorded(proposal.entry(), action));
      } else {
        refusedSequence = proposal.entry().getSequence();
      }
    }
  }

  private ProposalVerdict checkEntry(Entry entry) {
    if (!entry.parentId().equals(tipId)) {
      return ProposalVerdict.REFUSED;
    }
    return entry.id().equals(deferredId)
        ? ProposalVerdict.DEFERRED
        : environment.application().checkProposal(entry.value(), chain.listUndecidedValues(tipId));
  }

  private void appendEntry(Entry entry) {
    store.addEntry(entry);
    tipId = entry.id();
  }

  /**
   * Syncs the write-ahead log and the batches at the same time. Drops {@code action} if the view
   * ends first, since the view change waits only for the log.
   */
  private void runWhenEntryRecorded(Entry entry, Runnable action) {
    AtomicInteger pendingCount = new AtomicInteger(2);
    Runnable finishSync =
        () -> {
          if (pendingCount.decrementAndGet() == 0 && store.getView() == view) {
            action.run();
          }
        };
    environment.durability().runWhenViewRecorded(finishSync);
    environment.application().runWhenBatchesDurable(entry.value(), finishSync);
  }

  /** {@code gate} runs its argument once the vote may leave. */
  private void castVote(Phase phase, EntryId entryId, ByteString leaderSignature, Executor gate) {
    if (environment.durability().attestor().isBacklogged()) {
      return;
    }
    SignedVote vote = environment.outbox().signVote(new Statement(phase, view, entryId));
    Message.Vote message = new Message.Vote(vote.statement(), vote.signature(), leaderSignature);
    Runnable sendVote =
        () -> {
          if (phase == Phase.PREPARE) {
            lastPrepare = message;
          } else if (lastCommit == null
              || entryId.sequence() > lastCommit.statement().getSequence()) {
            lastCommit = message;
          }
          environment.outbox().broadcast(message);
          ownVoteConsumer.accept(vote);
        };
    gate.execute(sendVote);
  }

  private void retransmitUnlessCommitted(Message.@Nullable Vote vote) {
    if (vote != null && vote.statement().getRank().isAbove(chain.getHighestCommit().getRank())) {
      environment.outbox().broadcast(vote);
    }
  }
}
