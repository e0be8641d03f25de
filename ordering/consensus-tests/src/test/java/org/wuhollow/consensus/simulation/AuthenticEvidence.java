package org.wuhollow.consensus.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.Message.NewView;
import org.wuhollow.consensus.bft.message.Message.PrePrepare;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.message.Message.ViewChange;
import org.wuhollow.consensus.bft.message.Message.Vote;
import org.wuhollow.consensus.bft.message.Phase;
import org.wuhollow.consensus.bft.message.Rank;
import org.wuhollow.consensus.bft.message.SignaturePayloads;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.message.Statement;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.simulation.SimulatedSigner;

/**
 * A correct orderer passes on only votes that their signers cast in that epoch, and starts a view
 * only from a base that keeps every decision of the earlier views.
 */
final class AuthenticEvidence implements Invariant {
  private record CastVote(long epoch, SignedVote vote) {}

  private record Commit(long epoch, Rank rank) {}

  private final Topology topology;
  private final Set<Integer> byzantineIds;
  private final Set<CastVote> castVotes = new HashSet<>();
  private final Map<Commit, Set<Integer>> voterIdsByCommit = new HashMap<>();

  AuthenticEvidence(Topology topology, Set<Integer> byzantineIds) {
    this.topology = topology;
    this.byzantineIds = byzantineIds;
  }

  @Override
  public void onMessageSent(int ordererId, long epoch, Message message) {
    switch (message) {
      case PrePrepare proposal ->
          castVotes.add(
              new CastVote(
                  epoch, new SignedVote(ordererId, proposal.getStatement(), proposal.signature())));
      case Vote vote -> recordVote(ordererId, epoch, vote);
      case Certified(Certificate certificate) -> checkCertificate(epoch, certificate);
      case ViewChange viewChange -> checkCertificate(epoch, viewChange.lock());
      case NewView newView -> checkCertificate(epoch, newView.base());
      case RejoinResponse response -> checkCertificate(epoch, response.lock());
      case FetchResponse response -> checkCertificate(epoch, response.commit());
      case Equivocation(SignedVote first, SignedVote second) -> {
        checkVote(epoch, first);
        checkVote(epoch, second);
      }
      default -> {}
    }
  }

  private void recordVote(int ordererId, long epoch, Vote vote) {
    Statement statement = vote.statement();
    castVotes.add(new CastVote(epoch, new SignedVote(ordererId, statement, vote.signature())));
    if (statement.phase() == Phase.COMMIT) {
      voterIdsByCommit
          .computeIfAbsent(new Commit(epoch, statement.getRank()), _ -> new HashSet<>(byzantineIds))
          .add(ordererId);
    } else if (statement.phase() == Phase.PREPARE && vote.leaderSignature().isEmpty()) {
      voterIdsByCommit.forEach(
          (commit, voterIds) -> {
            if (commit.epoch() == epoch
                && voterIds.size() >= getQuorumSize(epoch)
                && commit.rank().view() < statement.view()
                && commit.rank().sequence() > statement.getSequence()) {
              throw createViolation("orderer " + ordererId + " prepared a base below " + commit);
            }
          });
    }
  }

  private void checkCertificate(long epoch, Certificate certificate) {
    if (!certificate.equals(Certificate.ORIGIN)
        && certificate.signatures().size() < getQuorumSize(epoch)) {
      throw createViolation(certificate + " has no quorum");
    }
    for (Certificate.Signature signature : certificate.signatures()) {
      checkVote(
          epoch, new SignedVote(signature.ordererId(), certificate.statement(), signature.bytes()));
    }
  }

  private void checkVote(long epoch, SignedVote vote) {
    boolean isAuthentic =
        byzantineIds.contains(vote.ordererId())
            ? new SimulatedSigner(vote.ordererId())
                .sign(
                    SignatureDomain.CONSENSUS,
                    new SignaturePayloads(epoch).encodeStatement(vote.statement()))
                .equals(vote.signature())
            : castVotes.contains(new CastVote(epoch, vote));
    if (!isAuthentic) {
      throw createViolation(vote + " was not cast in epoch " + epoch);
    }
  }

  private int getQuorumSize(long epoch) {
    return topology.configurations().get((int) epoch).getOrdererQuorum();
  }
}
