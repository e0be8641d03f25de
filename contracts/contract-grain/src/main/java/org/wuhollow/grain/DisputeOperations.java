package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Ruling;
import org.wuhollow.grain.model.Ruling.Decision;

/** Raises and decides disputes of loans. Neither function pays, or checks an amount. */
final class DisputeOperations {
  private DisputeOperations() {}

  /**
   * Reads no key that the bank can change without the borrower, and changes none that it guards.
   */
  static void disputeLoan(Request request) {
    GrainArguments arguments = request.arguments();
    GrainState state = request.state();
    LoanId id = LoanId.parseAsBorrower(request.withFormerMembers());
    LoanTerms terms = id.getTerms(state);
    id.requireOpenStatus(state, terms);
    request.requireBefore(terms.computeDisputeEndMs(), () -> describePeriodEnd(state, id));
    if (request.bindToSideOf(terms.computeGraceEndMs())) {
      id.requireSecured(state, terms);
    }
    if (new LoanDispute(request, id, terms).isRaised()) {
      throw new ContractRejection(id.describeLoan(state) + " is already disputed");
    }
    String reason = arguments.getOptionalText("reason");
    request.context().put(id.buildDisputeKey(), reason.getBytes(UTF_8));
    request.emitCustomerEvent(id.getBorrower(terms));
  }

  /** An endorsement is not consent, so a majority decides by one call of each member. */
  static void decideDispute(Request request) {
    GrainState state = request.state();
    Caller caller = request.context().getCaller();
    if (!caller.isAdmin()) {
      throw new ContractRejection("only the admin of a member can decide a dispute");
    }
    LoanId id = LoanId.parseArguments(request.withFormerMembers().arguments());
    var vote =
        new Ruling.Vote(
            caller.organization().id(),
            request.arguments().getConstant("decision", Decision.class));
    LoanTerms terms = id.getTerms(state);
    Ruling ruling = id.getRuling(state);
    if (ruling.decision() != null
        && (ruling.decision() != Decision.BAR || vote.decision() == Decision.BAR)) {
      throw new ContractRejection(
          "a majority has already decided '"
              + GrainState.formatConstant(ruling.decision())
              + "' for "
              + id.describeLoan(state));
    }
    id.requireOpenStatus(state, terms);
    id.requireSecured(state, terms);
    var dispute = new LoanDispute(request, id, terms);
    if (ruling.decision() == null) {
      requireDecidable(dispute, vote.decision());
    }
    if (vote.equals(new Ruling.Vote(terms.getProtectionInForce().arbiterId(), Decision.BAR))) {
      if (request.context().isSuspended(vote.voterId())) {
        throw new ContractRejection(
            "the arbiter "
                + state.getName(vote.voterId())
                + " is suspended, so only a majority can bar the enforcement of "
                + id.describeLoan(state));
      }
      state.createRecord(
          id.buildArbitrationKey(vote.voterId()),
          new byte[0],
          () -> "the arbiter's bar of " + id.describeLoan(state));
    } else {
      recordVote(dispute, ruling, vote);
    }
    request.emitCustomerEvent(id.getBorrower(terms));
  }

  private static void requireDecidable(LoanDispute dispute, Decision decision) {
    Request request = dispute.request();
    String description = dispute.id().describeLoan(request.state());
    long endMs = dispute.terms().computeDisputeEndMs();
    if (decision == Decision.LIFT) {
      // After the period this depends on no bar, whose guard could delete and restore it at will.
      if (!request.bindToSideOf(endMs) && !dispute.hasArbiterBar()) {
        throw new ContractRejection("the enforcement of " + description + " is not barred");
      }
    } else if (!dispute.isRaised()) {
      throw new ContractRejection(description + " is not disputed");
    } else if (request.bindToSideOf(endMs) && !dispute.isOpenEnded() && !dispute.hasArbiterBar()) {
      throw new ContractRejection(
          describePeriodEnd(request.state(), dispute.id()) + Instant.ofEpochMilli(endMs));
    }
  }

  /** A repeated vote only counts again, for a majority that a change of the members has made. */
  private static void recordVote(LoanDispute dispute, Ruling ruling, Ruling.Vote vote) {
    ContractContext context = dispute.request().context();
    GrainState state = dispute.request().state();
    Set<Ruling.Vote> votes = new LinkedHashSet<>(ruling.votes());
    boolean isNew = votes.add(vote);
    long voteCount =
        votes.stream()
            .filter(other -> other.decision() == vote.decision())
            .filter(
                other -> state.isMember(other.voterId()) && !context.isSuspended(other.voterId()))
            .count();
    boolean hasMajority = 2 * voteCount > context.listOrganizations().size();
    if (!isNew && !hasMajority) {
      throw new ContractRejection(state.getName(vote.voterId()) + " has already cast this vote");
    }
    context.put(
        dispute.id().buildRulingKey(),
        new Ruling(hasMajority ? vote.decision() : ruling.decision(), List.copyOf(votes)).encode());
    if (hasMajority && vote.decision() == Decision.RELEASE) {
      new LoanCollateral(state, dispute.id(), dispute.terms().customer())
          .releaseByMajority(dispute.terms());
    }
  }

  private static String describePeriodEnd(GrainState state, LoanId id) {
    return "the dispute period of " + id.describeLoan(state) + " ended at ";
  }
}
