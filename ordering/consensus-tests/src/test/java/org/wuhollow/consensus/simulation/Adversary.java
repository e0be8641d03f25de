package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Entry;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.Heartbeat;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.assembly.BlockAssembler;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.simulation.SimulatedSigner;

/**
 * Rewrites the messages of the Byzantine orderers. It sees what correct orderers send, and can
 * replay their signatures but make none. Each run has one strategy, because an orderer that sends
 * an invalid message is ignored for a while.
 */
final class Adversary {
  enum Strategy {
    /** The twins only conceal their locks. */
    NONE,
    FORGE_VOTES,
    FORGE_PROOFS,
    FORGE_LOCKS,
    REPLAY_VIEWS,
    REPLAY_EPOCHS,
    WITHHOLD_CERTIFICATES,
    FALSIFY_TIME
  }

  private record SeenVote(long epoch, SignedVote vote) {}

  private record Withheld(Machine sender, int recipientId, OrdererMessage message) {}

  private final SplittableRandom random;
  private final Strategy strategy;
  private final Topology topology;
  private final List<SeenVote> seenVotes = new ArrayList<>();
  private final Set<Withheld> withheldMessages = new LinkedHashSet<>();
  private NewView firstNewView;

  Adversary(SplittableRandom random, Topology topology) {
    this.random = random;
    this.topology = topology;
    if (random.nextInt(3) == 0) {
      strategy = topology.updates().isEmpty() ? Strategy.NONE : Strategy.REPLAY_EPOCHS;
    } else {
      strategy = List.of(Strategy.values()).get(random.nextInt(Strategy.values().length));
    }
  }

  Strategy getStrategy() {
    return strategy;
  }

  void observeMessage(int senderId, long epoch, Message message) {
    if (message instanceof Vote vote) {
      seenVotes.add(
          new SeenVote(epoch, new SignedVote(senderId, vote.statement(), vote.signature())));
    } else if (message instanceof NewView newView && firstNewView == null) {
      firstNewView = newView;
    }
  }

  /** Returns whether a message outside consensus is kept back. */
  boolean withholdMessage(Machine sender, int recipientId, OrdererMessage message) {
    if (strategy != Strategy.WITHHOLD_CERTIFICATES) {
      return false;
    }
    if (message.hasCertificate()) {
      withheldMessages.add(new Withheld(sender, recipientId, message));
    }
    return message.hasCertificate() || message.hasPayloadResponse() || message.hasBlockResponse();
  }

  void releaseCertificates(SimulatedNetwork network) {
    withheldMessages.forEach(
        withheld ->
            network.send(withheld.sender(), withheld.recipientId(), withheld.message(), null));
  }

  Message rewriteMessage(int senderId, long epoch, Message original) {
    Message message = LockConcealer.rewriteMessage(senderId, epoch, original);
    boolean isInjecting =
        message instanceof Heartbeat && !seenVotes.isEmpty() && random.nextInt(8) == 0;
    return switch (strategy) {
      case FORGE_VOTES ->
          (message instanceof Vote vote && random.nextInt(8) == 0)
              ? new Vote(
                  vote.statement(), ByteString.copyFromUtf8("forged"), vote.leaderSignature())
              : message;
      case FORGE_PROOFS -> isInjecting ? forgeProof() : message;
      case FORGE_LOCKS -> forgeLock(senderId, epoch, message);
      case REPLAY_VIEWS ->
          message instanceof NewView newView
              ? new NewView(newView.view(), firstNewView.reports(), firstNewView.base())
              : message;
      case REPLAY_EPOCHS -> isInjecting ? replayCertificate(epoch).orElse(message) : message;
      case FALSIFY_TIME ->
          message instanceof PrePrepare proposal ? shiftTime(senderId, epoch, proposal) : message;
      case NONE, WITHHOLD_CERTIFICATES -> message;
    };
  }

  private Message forgeProof() {
    SignedVote vote = seenVotes.getLast().vote();
    Statement statement = vote.statement();
    EntryId otherId = new EntryId(statement.getSequence(), new Hash(1, 2, 3, 4));
    SignedVote forged =
        new SignedVote(
            vote.ordererId(),
            new Statement(statement.phase(), statement.view(), otherId),
            vote.signature());
    return random.nextBoolean() ? new Equivocation(vote, forged) : new Equivocation(forged, vote);
  }

  /** A lock on the origin in the previous view outranks older locks, and so erases decisions. */
  private static Message forgeLock(int senderId, long epoch, Message message) {
    return switch (message) {
      case NewView newView ->
          new NewView(newView.view(), newView.reports(), createUnsignedLock(newView.view()));
      case ViewChange viewChange -> {
        Certificate lock = createUnsignedLock(viewChange.view() - 1);
        yield new ViewChange(
            viewChange.view(),
            lock,
            sign(
                senderId,
                new SignaturePayloads(epoch).encodeViewChange(viewChange.view(), lock.getRank())));
      }
      default -> message;
    };
  }

  private static Certificate createUnsignedLock(long view) {
    return new Certificate(new Statement(Phase.PREPARE, view, EntryId.ORIGIN), List.of());
  }

  /** Combines the votes of an earlier epoch for one statement. */
  private Optional<Message> replayCertificate(long epoch) {
    SeenVote selected = seenVotes.get(random.nextInt(seenVotes.size()));
    Statement statement = selected.vote().statement();
    int quorumSize = topology.configurations().get((int) epoch).getOrdererQuorum();
    List<SignedVote> votes =
        seenVotes.stream()
            .filter(
                seen ->
                    seen.epoch() == selected.epoch() && seen.vote().statement().equals(statement))
            .map(SeenVote::vote)
            .distinct()
            .limit(quorumSize)
            .toList();
    return (selected.epoch() < epoch && votes.size() == quorumSize)
        ? Optional.of(new Certified(Certificate.create(statement, votes)))
        : Optional.empty();
  }

  private static Message shiftTime(int senderId, long epoch, PrePrepare proposal) {
    OrderingValue value = BlockAssembler.parseAcceptedValue(proposal.entry().value());
    long shiftMs = proposal.view() % 2 == 0 ? 600_000 : -600_000;
    Entry entry =
        Entry.create(
            proposal.entry().parentId(),
            value.toBuilder().setTimeMs(value.getTimeMs() + shiftMs).build().toByteString());
    Statement statement = new Statement(Phase.PREPARE, proposal.view(), entry.id());
    return new PrePrepare(
        proposal.view(),
        entry,
        sign(senderId, new SignaturePayloads(epoch).encodeStatement(statement)));
  }

  private static ByteString sign(int ordererId, ByteString payload) {
    return new SimulatedSigner(ordererId).sign(SignatureDomain.CONSENSUS, payload);
  }
}
