package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.grain.model.LoanProtection;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Party;

/** Gives loans their periods and their arbiter. */
final class LoanProtections {
  private LoanProtections() {}

  static LoanProtection getMinimum(Request request) {
    MinimumPeriods periods = request.context().getMinimumPeriods();
    return new LoanProtection(
        periods.graceMs() == 0 ? MinimumPeriods.DEFAULT_GRACE_MS : periods.graceMs(),
        periods.disputeMs() == 0 ? MinimumPeriods.DEFAULT_DISPUTE_MS : periods.disputeMs(),
        0);
  }

  static LoanProtection parseProtection(Request request) {
    GrainArguments arguments = request.arguments();
    LoanProtection minimum = getMinimum(request);
    return new LoanProtection(
        arguments.getDurationMs("grace_period", minimum.graceMs()),
        arguments.getDurationMs("dispute_period", minimum.disputeMs()),
        arguments.isPresent("arbiter") ? arguments.getOrganizationId("arbiter") : 0);
  }

  static void requireNeutralArbiter(
      GrainState state, LoanId id, LoanTerms terms, List<LoanTerms.Collateral> items) {
    int arbiterId = terms.getProtectionInForce().arbiterId();
    if (arbiterId == id.bankId()
        || arbiterId == id.borrowerId()
        || items.stream().anyMatch(item -> item.title().warehouseId() == arbiterId)) {
      throw new ContractRejection(
          "the arbiter, "
              + state.getName(arbiterId)
              + ", must be neither a party to the loan nor an issuer of its receipts");
    }
  }

  /**
   * Gives collateral its overridable guards: that of a loan from before contract version 4, or of a
   * loan within one member from before version 5.
   */
  static void protectLoan(Request request) {
    GrainState state = request.state();
    LoanId id = LoanId.parseArguments(request.arguments());
    Optional<Party> borrower =
        Roles.requireIssuerOrOwner(request.context(), id.bankId(), Roles.BANK, id.borrowerId());
    LoanTerms terms = id.getOpenTerms(state);
    borrower.ifPresent(
        party -> state.requireCustomer(party, terms.customer(), () -> id.describeLoan(state)));
    var collateral = new LoanCollateral(state, id, terms.customer());
    if (terms.protection() != null
        && (id.isReleased(state) || collateral.hasOverridableGuards(terms))) {
      throw new ContractRejection(id.describeLoan(state) + " is already protected");
    }
    id.putTerms(
        request,
        terms.protection() != null
            ? terms
            : terms.withProtection(createLegacyProtection(request, id, terms)));
    terms.collateral().forEach(item -> collateral.moveReceipt(item, id.toPledge(terms.customer())));
  }

  private static LoanProtection createLegacyProtection(
      Request request, LoanId id, LoanTerms terms) {
    long disputeMs = LoanProtection.LEGACY.disputeMs();
    if (new LoanDispute(request, id, terms).isOpenEnded()) {
      long overdueMs = request.context().getTimestampMs() - terms.maturityMs();
      disputeMs = Math.max(disputeMs, overdueMs + getMinimum(request).disputeMs());
    }
    return new LoanProtection(0, disputeMs, 0);
  }
}
