package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.InvalidMessageException;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.FetchRequest;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.RejoinRequest;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.Resignation;
import org.wuhollow.consensus.bft.message.Message.Subscribe;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.MessageValidator;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * The only way from the network to the replica. It drops a message that would change nothing before
 * verifying it, validates the rest, and limits what each sender can cost.
 */
final class MessageRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageRouter.class);

  /** No correct replica sends an invalid message, so ignoring the sender costs nothing. */
  private static final long INVALID_MESSAGE_PENALTY_MS = 5_000;

  private static final int MAX_REQUESTS_PER_TICK = 4;

  private static final class SenderBudget {
    long penaltyMs;
    int requestCount;
  }

  private final Environment environment;
  private final Replica replica;
  private final MessageValidator validator;
  private final FetchResponder fetchResponder;
  private final Map<Integer, SenderBudget> budgets = new TreeMap<>();

  MessageRouter(Environment environment, Replica replica, MessageValidator validator) {
    this.environment = environment;
    this.replica = replica;
    this.validator = validator;
    this.fetchResponder = new FetchResponder(environment);
    environment.membership().listOtherIds().forEach(id -> budgets.put(id, new SenderBudget()));
  }

  void onTick() {
    for (SenderBudget budget : budgets.values()) {
      budget.penaltyMs -= Timeouts.TICK_MS;
      budget.requestCount = 0;
    }
  }

  void route(int senderId, ByteString bytes) {
    SenderBudget budget = budgets.get(senderId);
    if (budget == null
        || budget.penaltyMs > 0
        || (MessageCodec.isFetchResponse(bytes) && !replica.admitFetchResponse(senderId))) {
      return;
    }
    try {
      dispatch(senderId, budget, decode(bytes));
    } catch (InvalidMessageException e) {
      budget.penaltyMs = INVALID_MESSAGE_PENALTY_MS;
      LOGGER.warn("Ignoring orderer {} for {} ms: {}", senderId, budget.penaltyMs, e.getMessage());
    }
    replica.advance();
  }

  private static Message decode(ByteString bytes) {
    try {
      return MessageCodec.decode(bytes);
    } catch (MalformedDataException e) {
      throw new InvalidMessageException("message is malformed: " + e.getMessage());
    }
  }

  private void dispatch(int senderId, SenderBudget budget, Message message) {
    switch (message) {
      case PrePrepare proposal -> routeProposal(senderId, proposal);
      case Vote vote -> routeVotes(senderId, vote);
      case Certified(Certificate certificate) -> routeCertificate(certificate);
      case ViewChange viewChange -> routeViewChange(senderId, viewChange);
      case NewView newView -> routeNewView(senderId, newView);
      case Heartbeat heartbeat -> replica.getHeartbeats().onHeartbeat(senderId, heartbeat);
      case Resignation _ -> replica.getHeartbeats().onResignation(senderId);
      case FetchRequest request -> {
        if (budget.requestCount++ < MAX_REQUESTS_PER_TICK) {
          environment.outbox().send(senderId, fetchResponder.createResponse(request));
        }
      }
      case FetchResponse response -> {
        routeCertificate(response.commit());
        replica.addFetchedEntries(senderId, response);
      }
      case Subscribe request -> replica.getPublisher().addSubscriber(senderId, request);
      case RejoinRequest request -> replica.getRejoinResponder().addRequest(senderId, request);
      case RejoinResponse response -> routeRejoinResponse(senderId, response);
      case Equivocation proof -> {
        if (!isProvenFaulty(proof.getOrdererId())) {
          validator.validateEquivocation(proof);
          replica.addEquivocation(proof);
        }
      }
    }
  }

  private void routeProposal(int senderId, PrePrepare proposal) {
    ViewState viewState = replica.getViewState();
    if (senderId != viewState.getLeaderId()
        || viewState.findCollector(proposal.getStatement()) == null) {
      return;
    }
    SignedVote leaderVote = new SignedVote(senderId, proposal.getStatement(), proposal.signature());
    Voter voter = viewState.getVoter();
    if (voter == null || !voter.isNewProposal(proposal.entry().getSequence())) {
      routeVote(leaderVote);
      return;
    }
    // Verified even if the vote is known, because this replica relays these signature bytes.
    validator.validateVote(leaderVote);
    voter.addProposal(proposal);
    replica.addVote(leaderVote);
  }

  private void routeVotes(int senderId, Vote vote) {
    if (!vote.leaderSignature().isEmpty()) {
      int leaderId = environment.membership().getLeaderId(vote.statement().view());
      routeVote(new SignedVote(leaderId, vote.statement(), vote.leaderSignature()));
    }
    routeVote(new SignedVote(senderId, vote.statement(), vote.signature()));
  }

  private void routeVote(SignedVote vote) {
    VoteCollector collector = replica.getViewState().findCollector(vote.statement());
    if (collector == null
        || !collector.isNew(vote.ordererId(), vote.statement())
        || (isProvenFaulty(vote.ordererId()) && collector.findEquivocation(vote) != null)) {
      return;
    }
    validator.validateVote(vote);
    replica.addVote(vote);
  }

  private void routeCertificate(Certificate certificate) {
    if (replica.isNew(certificate)) {
      validator.validateCertificate(certificate);
      replica.addCertificate(certificate);
    }
  }

  private void routeViewChange(int senderId, ViewChange viewChange) {
    ViewState viewState = replica.getViewState();
    Leader leader = viewState.getLeader();
    if (leader != null
        && viewChange.view() == viewState.getView()
        && leader.needsViewChange(senderId)) {
      validator.validateViewChange(senderId, viewChange);
      leader.addViewChange(senderId, viewChange);
    }
  }

  private void routeNewView(int senderId, NewView newView) {
    ViewState viewState = replica.getViewState();
    Voter voter = viewState.getVoter();
    if (voter != null && newView.view() == viewState.getView() && voter.isAwaitingNewView()) {
      validator.validateNewView(senderId, newView);
      voter.setBase(newView.base().getEntryId());
    }
  }

  private void routeRejoinResponse(int senderId, RejoinResponse response) {
    if (replica.getRejoiner().isExpected(response)) {
      routeCertificate(response.viewCertificate());
      routeCertificate(response.lock());
      replica.getRejoiner().addResponse(senderId, response);
    }
  }

  private boolean isProvenFaulty(int ordererId) {
    return environment.store().getEquivocations().containsKey(ordererId);
  }
}
