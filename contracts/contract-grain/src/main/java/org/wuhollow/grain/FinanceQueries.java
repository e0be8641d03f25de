package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.SignedPresentation;
import org.wuhollow.grain.model.TermsStatus;

/**
 * Queries for loans and letters of credit. The parties may be omitted once the bank has opened one.
 */
final class FinanceQueries {
  private FinanceQueries() {}

  static void getLoan(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    String name = request.arguments().getIdentifier("loan");
    Optional<Loan> opened = LoanId.findOpened(request.state(), bankId, name);
    writeLoan(
        request,
        new LoanId(bankId, getPartyId(request, "borrower", opened.map(Loan::borrowerId)), name),
        json);
  }

  static void writeLoan(Request request, LoanId id, JsonObject json) {
    LoanTerms terms = id.getTerms(request.state());
    List<String> statuses = listStatuses(request, id);
    new LoanJson(new RecordJson(request.state(), json))
        .writeTerms(
            id,
            id.isReleased(request.state()) ? terms.withCollateral(List.of(), List.of()) : terms,
            statuses.getFirst());
    json.putFlag("overdue", statuses.contains("overdue"));
    if (statuses.contains("requested")) {
      json.putTime("lapses", terms.computeOpeningDeadlineMs());
      json.putFlag("lapsed", request.hasPassed(terms.computeOpeningDeadlineMs()));
    } else if (statuses.contains("enforced")) {
      new RecordJson(request.state(), json)
          .writeAmount(
              "unpaid",
              terms.principal().currency(),
              request
                  .state()
                  .getSecretReader(id.getBorrower(terms))
                  .findAmount(terms.computeOutstanding()));
    }
    new LoanDispute(request, id, terms)
        .findStatus()
        .ifPresent(
            status -> json.putObject("dispute", item -> writeDispute(request, id, status, item)));
  }

  private static void writeDispute(
      Request request, LoanId id, LoanDispute.Status status, JsonObject json) {
    var writer = new LoanJson(new RecordJson(request.state(), json));
    json.putConstant("status", status);
    request
        .context()
        .get(id.buildDisputeKey())
        .ifPresent(entry -> writer.writeReason(entry.value()));
    writer.writeRuling(id.getRuling(request.state()));
  }

  /** Returns the loan's status, and then "overdue" and "disputed" if it is. */
  static List<String> listStatuses(Request request, LoanId id) {
    LoanTerms terms = id.getTerms(request.state());
    List<String> statuses = new ArrayList<>(List.of(id.formatStatus(request.state(), terms)));
    if (!statuses.contains("open")) {
      return statuses;
    }
    if (request.hasPassed(terms.maturityMs())) {
      statuses.add("overdue");
    }
    new LoanDispute(request, id, terms)
        .findStatus()
        .filter(
            status -> status == LoanDispute.Status.PENDING || status == LoanDispute.Status.BARRED)
        .ifPresent(unused -> statuses.add("disputed"));
    return statuses;
  }

  /** Returns the credit's status, and then "expired" if it is. */
  static List<String> listStatuses(Request request, CreditId id) {
    CreditTerms terms = id.getTerms(request.state());
    String status = id.formatStatus(request.state(), terms);
    return List.of("requested", "open", "presented").contains(status)
            && request.hasPassed(terms.expiryMs())
        ? List.of(status, "expired")
        : List.of(status);
  }

  static void getCredit(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    String name = request.arguments().getIdentifier("credit");
    Optional<Credit> opened = CreditId.findOpened(request.state(), bankId, name);
    int applicantId = getPartyId(request, "applicant", opened.map(Credit::applicantId));
    int beneficiaryId = getPartyId(request, "beneficiary", opened.map(Credit::beneficiaryId));
    writeCredit(request, new CreditId(bankId, applicantId, beneficiaryId, name), json);
  }

  static void writeCredit(Request request, CreditId id, JsonObject json) {
    GrainState state = request.state();
    var writer = new RecordJson(state, json);
    List<String> statuses = listStatuses(request, id);
    writer.writeCreditTerms(id, id.getTerms(state), statuses.getFirst());
    json.putFlag("expired", statuses.contains("expired"));
    json.putFlag("lapsed", statuses.containsAll(List.of("requested", "expired")));
    Optional<Credit> credit = id.findCredit(state);
    // A credit that is closed without a payment has no presentation.
    json.putFlag(
        "paid",
        id.getTerms(state).status() == TermsStatus.PAID
            || statuses.contains("honored")
            || (statuses.contains("closed") && credit.map(Credit::presentation).isPresent()));
    credit
        .map(Credit::presentation)
        .ifPresent(
            stated ->
                writer.writeOptional(
                    "presentation",
                    id.findPresentation(state)
                        .orElse(new SignedPresentation(1, id.applicantId(), stated)),
                    RecordJson::writePresentation));
    json.putTexts("discrepancies", credit.map(Credit::discrepancies).orElse(List.of()));
  }

  private static int getPartyId(Request request, String name, Optional<Integer> recordedId) {
    return request.arguments().isPresent(name) || recordedId.isEmpty()
        ? request.arguments().getOrganizationId(name)
        : recordedId.get();
  }
}
