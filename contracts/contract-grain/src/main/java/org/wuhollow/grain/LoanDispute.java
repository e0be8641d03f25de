package org.wuhollow.grain;

import java.time.Instant;
import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Ruling;

/**
 * Reads what keeps a loan from being enforced. The borrower's dispute, the arbiter's bar and the
 * members' ruling each have a key that only their author guards, so the bank can block none.
 */
record LoanDispute(Request request, LoanId id, LoanTerms terms) {
  enum Status {
    PENDING,
    EXPIRED,
    BARRED,
    LIFTED,
    RELEASED
  }

  /** Returns nothing for a loan that has never been disputed. For queries. */
  Optional<Status> findStatus() {
    return switch (id.getRuling(request.state()).decision()) {
      case BAR -> Optional.of(Status.BARRED);
      case LIFT -> Optional.of(Status.LIFTED);
      case RELEASE -> Optional.of(Status.RELEASED);
      case null -> {
        if (hasArbiterBar()) {
          yield Optional.of(Status.BARRED);
        }
        boolean isExpired = request.hasPassed(terms.computeDisputeEndMs()) && !isOpenEnded();
        yield isRaised()
            ? Optional.of(isExpired ? Status.EXPIRED : Status.PENDING)
            : Optional.empty();
      }
    };
  }

  /**
   * After the dispute period this reads no key of the borrower, which could otherwise invalidate
   * every enforcement by rewriting it.
   */
  void requireEnforceable() {
    String description = id.describeLoan(request.state());
    request.requirePassed(
        terms.computeGraceEndMs(),
        () -> description + " cannot be enforced before the end of its grace period, ");
    Ruling.Decision decision = id.getRuling(request.state()).decision();
    if (decision != null && decision != Ruling.Decision.LIFT) {
      throw new ContractRejection(
          "a majority of the members has barred the enforcement of " + description);
    }
    if (!request.bindToSideOf(terms.computeDisputeEndMs()) && isRaised()) {
      throw new ContractRejection(
          description
              + " is disputed, so it cannot be enforced before "
              + Instant.ofEpochMilli(terms.computeDisputeEndMs()));
    }
    if (decision == Ruling.Decision.LIFT) {
      return;
    }
    if (findArbitrationKey().flatMap(request.context()::get).isPresent()) {
      throw new ContractRejection(
          "the arbiter has barred the enforcement of "
              + description
              + "; only a majority can lift that");
    }
    if (isOpenEnded()) {
      throw new ContractRejection(
          description
              + " has a tender, which counts as a dispute; protect the loan to start its dispute period");
    }
  }

  boolean isRaised() {
    return request.context().get(id.buildDisputeKey()).isPresent() || hasTender();
  }

  /**
   * A tender could bar the enforcement for good, so its borrower may be long overdue. Its dispute
   * must not expire before the members could decide it.
   */
  boolean isOpenEnded() {
    return terms.protection() == null && request.state().isMember(id.borrowerId()) && hasTender();
  }

  /** Records no read. */
  boolean hasArbiterBar() {
    return findArbitrationKey()
        .filter(request.context().getSnapshotKeys()::containsKey)
        .isPresent();
  }

  Optional<String> findArbitrationKey() {
    int arbiterId = terms.getProtectionInForce().arbiterId();
    return arbiterId == 0 ? Optional.empty() : Optional.of(id.buildArbitrationKey(arbiterId));
  }

  /** Records no read, since no function writes a tender any more. */
  private boolean hasTender() {
    return request.context().getSnapshotKeys().containsKey(id.buildTenderKey());
  }
}
