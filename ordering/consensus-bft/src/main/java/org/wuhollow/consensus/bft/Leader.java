package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Message.LockReport;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.ViewChange;

/** Starts one view from a quorum's highest lock, then proposes the application's values. */
final class Leader {
  private final Environment environment;
  private final long view;
  private final Voter voter;
  private final Map<Integer, ViewChange> viewChanges = new TreeMap<>();

  /** At most one window of proposals that were sent and may be undecided. */
  private final Deque<PrePrepare> sentProposals = new ArrayDeque<>();

  private @Nullable NewView newView;
  private boolean mayHaveWork = true;

  Leader(Environment environment, long view, Voter voter) {
    this.environment = environment;
    this.view = view;
    this.voter = voter;
  }

  boolean needsViewChange(int senderId) {
    return newView == null && !viewChanges.containsKey(senderId);
  }

  void addViewChange(int senderId, ViewChange viewChange) {
    if (!needsViewChange(senderId)) {
      return;
    }
    viewChanges.put(senderId, viewChange);
    if (viewChanges.size() == environment.membership().quorumSize()) {
      newView = createNewView();
      environment.outbox().broadcast(newView);
      voter.setBase(newView.base().getEntryId());
    }
  }

  void onWorkPending() {
    mayHaveWork = true;
  }

  void proposeValues() {
    while (mayHaveWork && voter.isOpen() && !voter.isWindowFull()) {
      List<ByteString> undecidedValues = environment.chain().listUndecidedValues(voter.getTipId());
      ByteString value = environment.application().createValue(undecidedValues);
      if (value == null) {
        mayHaveWork = false;
      } else {
        voter.propose(value, this::sendProposal);
      }
    }
  }

  void retransmit() {
    if (newView != null && !voter.isOpen()) {
      environment.outbox().broadcast(newView);
    }
    removeDecidedProposals();
    sentProposals.forEach(environment.outbox()::broadcast);
  }

  private void sendProposal(PrePrepare proposal) {
    removeDecidedProposals();
    sentProposals.add(proposal);
    environment.outbox().broadcast(proposal);
  }

  private void removeDecidedProposals() {
    long decidedSequence = environment.chain().getDecidedSequence();
    sentProposals.removeIf(proposal -> proposal.entry().getSequence() <= decidedSequence);
  }

  private NewView createNewView() {
    Certificate base = Certificate.ORIGIN;
    List<LockReport> reports = new ArrayList<>();
    for (Map.Entry<Integer, ViewChange> item : viewChanges.entrySet()) {
      Certificate lock = item.getValue().lock();
      reports.add(new LockReport(item.getKey(), lock.getRank(), item.getValue().signature()));
      if (lock.getRank().isAbove(base.getRank())) {
        base = lock;
      }
    }
    return new NewView(view, reports, base);
  }
}
