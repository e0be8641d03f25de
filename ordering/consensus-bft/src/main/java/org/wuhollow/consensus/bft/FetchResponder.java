package org.wuhollow.consensus.bft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message.FetchRequest;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.store.DecisionLog;
import org.wuhollow.consensus.bft.store.DecisionLog.Decision;
import org.wuhollow.orderer.consensus.ConsensusApplication;

/** Serves decided and undecided entries to replicas that lack them. */
final class FetchResponder {
  private final Environment environment;
  private final DecisionLog decisionLog;

  FetchResponder(Environment environment) {
    this.environment = environment;
    this.decisionLog = environment.store().getDecisionLog();
  }

  FetchResponse createResponse(FetchRequest request) {
    long requesterSequence = request.decidedSequence();
    long decidedSequence = environment.chain().getDecidedSequence();
    if (requesterSequence >= decidedSequence) {
      return new FetchResponse(
          false, Certificate.ORIGIN, listAncestors(request.missingId(), requesterSequence));
    }
    boolean isPruned = decisionLog.findDecision(requesterSequence + 1) == null;
    // A requester that is far behind gets a nearer goal, so that it can decide step by step.
    Certificate commit =
        isPruned ? Certificate.ORIGIN : findIntermediateCommit(request, decidedSequence);
    EntryId firstId = commit.getSequence() > 0 ? commit.getEntryId() : request.missingId();
    return new FetchResponse(isPruned, commit, listAncestors(firstId, requesterSequence));
  }

  /** Returns null if the last decision is not in the log, because it came in a final block. */
  @Nullable FetchResponse createLatestDecisions(long afterSequence) {
    EntryId decidedId = environment.chain().getDecidedId();
    Decision decision = decisionLog.findDecision(decidedId.sequence());
    return decision == null
        ? null
        : new FetchResponse(false, decision.commit(), listAncestors(decidedId, afterSequence));
  }

  private Certificate findIntermediateCommit(FetchRequest request, long decidedSequence) {
    long missingSequence = request.missingId().sequence();
    long endSequence = Math.min(decidedSequence, request.decidedSequence() + Fetcher.MAX_DISTANCE);
    if (missingSequence > 0) {
      endSequence = Math.min(endSequence, missingSequence - 1);
    }
    long stepSequence = request.decidedSequence() + environment.settings().fetchEntryCount() / 2;
    for (long sequence = stepSequence; sequence <= endSequence; sequence++) {
      Decision decision = decisionLog.findDecision(sequence);
      if (decision != null && decision.hasCommit()) {
        return decision.commit();
      }
    }
    return Certificate.ORIGIN;
  }

  private List<Entry> listAncestors(EntryId firstId, long requesterSequence) {
    List<Entry> entries = new ArrayList<>();
    long sizeBytes = 0;
    EntryId id = firstId;
    while (id.sequence() > requesterSequence
        && entries.size() < environment.settings().fetchEntryCount()
        && sizeBytes < ConsensusApplication.MAX_VALUE_BYTES) {
      Entry entry = findEntry(id);
      if (entry == null) {
        break;
      }
      entries.add(entry);
      sizeBytes += entry.value().size();
      id = entry.parentId();
    }
    return entries;
  }

  private @Nullable Entry findEntry(EntryId id) {
    Decision decision = decisionLog.findDecision(id.sequence());
    return decision != null && decision.entry().id().equals(id)
        ? decision.entry()
        : environment.store().findUndecidedEntry(id);
  }
}
