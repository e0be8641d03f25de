package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Rank;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusNetwork;

/** Drops, delays, rewrites and signs again what the bft plugin sends to correct orderers. */
final class FaultyConsensusNetwork implements ConsensusNetwork {
  private static final long PROPOSAL_DELAY_MS = 250;

  private final Faults faults;
  private final ConsensusContext context;
  private final Membership membership;

  FaultyConsensusNetwork(Faults faults, ConsensusContext context) {
    this.faults = faults;
    this.context = context;
    membership = new Membership(context.ordererIds(), context.quorumSize(), context.selfId());
  }

  @Override
  public void send(int ordererId, ByteString bytes) {
    if (!faults.isFaulty(context.selfId()) || faults.isFaulty(ordererId)) {
      context.network().send(ordererId, bytes);
      return;
    }
    Message message = MessageCodec.decode(bytes);
    if (isSuppressed(ordererId, message)) {
      return;
    }
    switch (message) {
      case Heartbeat heartbeat -> sendHeartbeat(ordererId, heartbeat);
      case PrePrepare proposal -> sendProposal(ordererId, proposal);
      case Vote vote when vote.statement().phase() != Phase.WISH -> sendVote(ordererId, vote);
      default -> sendMessage(ordererId, message);
    }
  }

  private boolean isSuppressed(int ordererId, Message message) {
    if (faults.isActive(Behavior.STALL)) {
      return !(message instanceof Heartbeat);
    }
    if (isVoteWithheld(ordererId, message)) {
      return true;
    }
    return switch (message) {
      // No faulty orderer helps to replace a faulty leader.
      case Vote vote ->
          vote.statement().phase() == Phase.WISH
              && faults.colludesWith(membership.getLeaderId(vote.statement().view() - 1));
      case PrePrepare _ -> faults.isActive(Behavior.WITHHOLD_BATCHES) && faults.isVictim(ordererId);
      case Message.FetchResponse _ -> faults.isActive(Behavior.WITHHOLD_BATCHES);
      default -> false;
    };
  }

  private boolean isVoteWithheld(int ordererId, Message message) {
    boolean withholdsVotes = faults.isActive(Behavior.WITHHOLD_VOTES) && faults.isVictim(ordererId);
    boolean withholdsCommits =
        faults.isActive(Behavior.WITHHOLD_COMMITS)
            && ordererId != faults.listCorrectIds().getLast();
    return switch (message) {
      case Vote vote ->
          withholdsVotes || (withholdsCommits && vote.statement().phase() == Phase.COMMIT);
      case Message.Certified _, Message.FetchResponse _ -> withholdsVotes || withholdsCommits;
      case Message.NewView _ -> withholdsVotes;
      default -> false;
    };
  }

  private void sendHeartbeat(int ordererId, Heartbeat heartbeat) {
    if (faults.isActive(Behavior.FORCE_VIEW_CHANGES)) {
      sendMessage(ordererId, new Message.RejoinRequest(heartbeat.sentAtMs(), heartbeat.view() + 2));
    }
    long falseNumber = context.random().nextBoolean() ? 1 : Long.MAX_VALUE;
    sendMessage(
        ordererId,
        faults.isActive(Behavior.FALSE_HEIGHTS)
            ? new Heartbeat(falseNumber, new Rank(falseNumber, falseNumber), true, falseNumber, 1)
            : heartbeat);
  }

  private void sendProposal(int ordererId, PrePrepare proposal) {
    if (faults.isActive(Behavior.EQUIVOCATE) && faults.isVictim(ordererId)) {
      Entry other = Entry.create(proposal.entry().parentId(), ByteString.EMPTY);
      Statement statement = new Statement(Phase.PREPARE, proposal.view(), other.id());
      sendMessage(ordererId, new PrePrepare(proposal.view(), other, signStatement(statement)));
      sendVoteFor(ordererId, new Statement(Phase.COMMIT, proposal.view(), other.id()));
    } else if (faults.isActive(Behavior.DELAY_PROPOSALS)) {
      var _ =
          context.scheduler().schedule(PROPOSAL_DELAY_MS, () -> sendMessage(ordererId, proposal));
    } else {
      sendMessage(ordererId, proposal);
    }
  }

  private void sendVote(int ordererId, Vote vote) {
    if (faults.isActive(Behavior.EQUIVOCATE) && faults.isVictim(ordererId)) {
      Statement statement = vote.statement();
      EntryId otherId = new EntryId(statement.getSequence(), new Hash(1, 2, 3, 4));
      sendVoteFor(ordererId, new Statement(statement.phase(), statement.view(), otherId));
    }
    // Without the leader's signature, the vote cannot expose an accomplice.
    sendMessage(ordererId, new Vote(vote.statement(), vote.signature(), ByteString.EMPTY));
  }

  private void sendVoteFor(int ordererId, Statement statement) {
    sendMessage(ordererId, new Vote(statement, signStatement(statement), ByteString.EMPTY));
  }

  private ByteString signStatement(Statement statement) {
    return context.signer().sign(new SignaturePayloads(context.epoch()).encodeStatement(statement));
  }

  private void sendMessage(int ordererId, Message message) {
    context.network().send(ordererId, MessageCodec.encode(message));
  }
}
