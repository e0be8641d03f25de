package org.wuhollow.grain;

import java.util.List;
import java.util.Optional;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Weights;

/**
 * Queries for loans and letters of credit. The parties may be omitted once the bank has opened one.
 */
final class FinanceQueries {
  private FinanceQueries() {}

  static void getLoan(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    String name = request.arguments().getIdentifier("loan");
    Optional<Loan> opened = LoanOperations.findLoan(request, bankId, name);
    int borrowerId = getPartyId(request, "borrower", opened.map(Loan::borrowerId));
    writeLoan(request, bankId, borrowerId, name, json);
  }

  static void writeLoan(Request request, int bankId, int borrowerId, String name, JsonObject json) {
    GrainState state = request.state();
    Optional<Loan> opened = LoanOperations.findLoan(request, bankId, name);
    LoanTerms terms = LoanOperations.getTerms(request, bankId, borrowerId, name);
    json.putText("bank", state.getName(bankId));
    json.putText("loan", name);
    json.putText("borrower", state.getName(borrowerId));
    json.putText(
        "status",
        formatStatus(
            opened.filter(loan -> loan.borrowerId() == borrowerId).map(Loan::status),
            terms.isWithdrawn()));
    json.putText("principal", terms.principal().formatAmount());
    json.putText("repayment", terms.computeRepayment().formatAmount());
    json.putText("currency", terms.principal().currency());
    json.putTime("maturity", terms.maturityMs());
    json.putText("account", terms.account());
    json.putObjects(
        "receipts",
        terms.collateral(),
        (collateral, item) -> {
          RecordQueries.writeTitle(state, collateral.title(), item);
          item.putWeight("quantity", collateral.quantity());
        });
  }

  static void getCredit(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    String name = request.arguments().getIdentifier("credit");
    Optional<Credit> opened = CreditOperations.findCredit(request, bankId, name);
    int applicantId = getPartyId(request, "applicant", opened.map(Credit::applicantId));
    int beneficiaryId = getPartyId(request, "beneficiary", opened.map(Credit::beneficiaryId));
    writeCredit(request, bankId, applicantId, beneficiaryId, name, json);
  }

  static void writeCredit(
      Request request,
      int bankId,
      int applicantId,
      int beneficiaryId,
      String name,
      JsonObject json) {
    GrainState state = request.state();
    Optional<Credit> credit =
        CreditOperations.findCredit(request, bankId, name)
            .filter(
                found ->
                    found.applicantId() == applicantId && found.beneficiaryId() == beneficiaryId);
    CreditTerms terms =
        CreditOperations.getTerms(request, bankId, applicantId, beneficiaryId, name);
    json.putText("bank", state.getName(bankId));
    json.putText("credit", name);
    json.putText("applicant", state.getName(applicantId));
    json.putText("beneficiary", state.getName(beneficiaryId));
    json.putText("status", formatStatus(credit.map(Credit::status), terms.isWithdrawn()));
    writeCreditTerms(terms, json);
    credit
        .map(Credit::presentation)
        .ifPresent(
            presentation ->
                json.putObject(
                    "presentation",
                    item -> {
                      RecordQueries.writeTitle(state, presentation.title(), item);
                      item.putText("account", presentation.account());
                    }));
    json.putTexts("discrepancies", credit.map(Credit::discrepancies).orElse(List.of()));
  }

  private static void writeCreditTerms(CreditTerms terms, JsonObject json) {
    json.putText("amount", terms.amount().formatAmount());
    json.putText("currency", terms.amount().currency());
    json.putText("commodity", terms.commodity().getName());
    json.putWeight("quantity", terms.quantity());
    json.putConstant("unit", terms.unit());
    json.putNumber("tolerance", terms.toleranceBasisPoints(), Weights.PERCENT_SCALE);
    json.putTime("expires", terms.expiryMs());
    json.putText("account", terms.account());
  }

  private static int getPartyId(Request request, String name, Optional<Integer> recordedId) {
    return request.arguments().isPresent(name) || recordedId.isEmpty()
        ? request.arguments().getOrganizationId(name)
        : recordedId.get();
  }

  private static String formatStatus(Optional<? extends Enum<?>> status, boolean isWithdrawn) {
    return status.map(GrainState::formatConstant).orElse(isWithdrawn ? "withdrawn" : "requested");
  }
}
