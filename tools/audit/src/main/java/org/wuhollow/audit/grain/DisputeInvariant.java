package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Decision;
import org.wuhollow.audit.grain.GrainRecords.LoanTerms;
import org.wuhollow.audit.grain.GrainRecords.Ruling;
import org.wuhollow.audit.grain.GrainRecords.Vote;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.validate.StatefulValidator;

/** A borrower alone only delays an enforcement, an arbiter only bars it, and a majority decides. */
record DisputeInvariant(Effects effects, int bankId, int borrowerId, String name, LoanTerms terms) {
  private static final Set<String> KEY_TYPES = Set.of("dispute", "arbitration", "ruling");

  /** Returns the change of a dispute, if the function must have one. */
  static Optional<Effects.Change> findChange(Effects effects) {
    Effects.Change found = null;
    for (Effects.Change change : effects.otherChanges) {
      if (KEY_TYPES.contains(change.getKeyType())) {
        require(found == null, "it changes several records of disputes");
        found = change;
      }
    }
    require(
        (found != null) == effects.isFunction("dispute_loan", "decide_dispute"),
        "it changes the wrong number of disputes");
    return Optional.ofNullable(found);
  }

  void checkChange(Effects.Change change) {
    int callerId = effects.proposal.organizationId();
    if (effects.isFunction("dispute_loan")) {
      require(
          change.key().equals(buildKey("dispute", ""))
              && callerId == borrowerId
              && change.before() == null
              && isInPeriod(),
          "the dispute is not the borrower's first, or is too late");
    } else if (change.key().equals(buildArbitrationKey())) {
      require(
          callerId == terms.protection().arbiterId()
              && change.before() == null
              && isRaised()
              && isInPeriod(),
          "the bar is not the arbiter's, or there is no pending dispute");
    } else {
      require(
          change.key().equals(buildRulingKey()),
          "it changes neither the loan's bar nor its ruling");
      checkVote(
          change.before() == null
              ? new Ruling(null, List.of())
              : GrainRecords.decodeRuling(change.before()),
          GrainRecords.decodeRuling(change.after()));
    }
  }

  void checkEnforcement() {
    require(
        computeOverdueMs() >= terms.protection().graceMs(),
        "the loan is enforced in its grace period");
    require(!isRaised() || !isInPeriod(), "the loan is enforced during its dispute");
    Decision decision = findDecision();
    require(
        decision == Decision.LIFT || (decision == null && !isFrozen()),
        "the loan is enforced although that is barred");
  }

  boolean isReleased() {
    return findDecision() == Decision.RELEASE;
  }

  /** Counts the votes of suspended members too, so it requires no more than the contract. */
  private void checkVote(Ruling before, Ruling after) {
    String argument = effects.findArgument("decision").orElse("");
    Decision decision =
        Stream.of(Decision.values())
            .filter(value -> value.name().equalsIgnoreCase(argument))
            .findFirst()
            .orElseThrow(() -> new BadDataException("its decision is unknown"));
    Set<Vote> votes = new LinkedHashSet<>(before.votes());
    votes.add(new Vote(effects.proposal.organizationId(), decision));
    require(after.votes().equals(List.copyOf(votes)), "it records other votes than the caller's");
    require(
        before.decision() == null
            ? decision == Decision.LIFT || (isRaised() && (isInPeriod() || isFrozen()))
            : before.decision() == Decision.BAR,
        "there is no dispute to decide");
    long voteCount =
        votes.stream()
            .filter(vote -> vote.decision() == decision && effects.isMember(vote.voterId()))
            .count();
    require(
        after.decision() == before.decision()
            || (after.decision() == decision && voteCount > effects.getMemberCount() / 2),
        "the decision has no majority");
  }

  private boolean isRaised() {
    return effects.findRecord(buildKey("dispute", "")) != null || hasTender();
  }

  private boolean isFrozen() {
    return effects.findRecord(buildArbitrationKey()) != null
        || (terms.protection().isImplied() && hasTender() && effects.isMember(borrowerId));
  }

  private boolean hasTender() {
    return effects.findRecord("tender/" + borrowerId + "/" + bankId + "/" + name) != null;
  }

  private boolean isInPeriod() {
    long graceMs = terms.protection().graceMs();
    return computeOverdueMs() < graceMs
        || computeOverdueMs() - graceMs < terms.protection().disputeMs();
  }

  private long computeOverdueMs() {
    return effects.proposal.timestampMs() - terms.maturityMs();
  }

  private @Nullable Decision findDecision() {
    StateValue ruling = effects.findRecord(buildRulingKey());
    return ruling == null ? null : GrainRecords.decodeRuling(ruling).decision();
  }

  private String buildArbitrationKey() {
    return buildKey("arbitration", terms.protection().arbiterId() + "/");
  }

  private String buildRulingKey() {
    return buildKey("ruling", StatefulValidator.MAJORITY_ID + "/");
  }

  private String buildKey(String keyType, String guardSegment) {
    return keyType + "/" + bankId + "/" + borrowerId + "/" + guardSegment + name;
  }
}
