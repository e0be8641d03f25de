package org.wuhollow.grain;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.CreditTerms;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.WeightUnit;

/**
 * Sight letters of credit. The applicant signs the terms in a request, because honoring spends its
 * cash, and its peers' endorsement is not its consent.
 */
final class CreditOperations {
  private enum Decision {
    HONOR,
    REFUSE
  }

  private CreditOperations() {}

  static void requestCredit(Request request) {
    GrainArguments arguments = request.arguments();
    int applicantId = request.requireOwnerRole();
    int bankId = arguments.getOrganizationId("bank", Roles.BANK);
    String name = arguments.getIdentifier("credit");
    Commodity commodity = arguments.getConstant("commodity", Commodity.class);
    WeightUnit unit = arguments.getUnit();
    CreditTerms terms =
        new CreditTerms(
            false,
            arguments.getMoney("amount", 1),
            commodity,
            unit,
            arguments.getWeight("quantity", commodity, unit, 1),
            arguments.getPercentage("tolerance", 0),
            arguments.getFutureTimeMs("expires"),
            arguments.getIdentifier("account"));
    Supplier<String> description = () -> describeCredit(request, bankId, name);
    request.state().requireAbsent(GrainKeys.buildCreditKey(bankId, name), description);
    String key =
        GrainKeys.buildCreditTermsKey(
            bankId, applicantId, request.getCounterpartyId("beneficiary"), name);
    request.state().createRecord(key, terms.encode(), description);
  }

  static void withdrawRequest(Request request) {
    int applicantId = request.requireOwnerRole();
    int bankId = request.arguments().getOrganizationId("bank");
    int beneficiaryId = request.arguments().getOrganizationId("beneficiary");
    String name = request.arguments().getIdentifier("credit");
    CreditTerms terms = getValidTerms(request, bankId, applicantId, beneficiaryId, name);
    if (findCredit(request, bankId, name)
        .filter(
            credit ->
                credit.applicantId() == applicantId && credit.beneficiaryId() == beneficiaryId)
        .isPresent()) {
      throw new ContractRejection(
          describeCredit(request, bankId, name) + " has been opened, and is irrevocable");
    }
    request
        .context()
        .put(
            GrainKeys.buildCreditTermsKey(bankId, applicantId, beneficiaryId, name),
            terms.toWithdrawn().encode());
  }

  static void openCredit(Request request) {
    int bankId = request.requireRole(Roles.BANK);
    int applicantId = request.arguments().getOrganizationId("applicant");
    int beneficiaryId = request.arguments().getOrganizationId("beneficiary");
    String name = request.arguments().getIdentifier("credit");
    requireUnexpired(
        request, bankId, name, getValidTerms(request, bankId, applicantId, beneficiaryId, name));
    Credit credit = new Credit(Credit.Status.OPEN, applicantId, beneficiaryId, null, List.of());
    request
        .state()
        .createRecord(
            GrainKeys.buildCreditKey(bankId, name),
            credit.encode(),
            () -> describeCredit(request, bankId, name));
  }

  static void presentDocuments(Request request) {
    GrainArguments arguments = request.arguments();
    int beneficiaryId = request.requireOwnerRole();
    int bankId = arguments.getOrganizationId("bank");
    String name = arguments.getIdentifier("credit");
    Credit credit = getCredit(request, bankId, name, Credit.Status.OPEN);
    if (credit.beneficiaryId() != beneficiaryId) {
      throw new ContractRejection(
          "the beneficiary of "
              + describeCredit(request, bankId, name)
              + " is "
              + request.state().getName(credit.beneficiaryId()));
    }
    requireUnexpired(
        request,
        bankId,
        name,
        getValidTerms(request, bankId, credit.applicantId(), beneficiaryId, name));
    if (arguments.isPresent("serial") == arguments.isPresent("shipment")) {
      throw new ContractRejection(
          "give either the arguments warehouse and serial, or shipper and shipment");
    }
    Title title =
        arguments.isPresent("serial") ? arguments.getReceiptTitle() : arguments.getShipmentTitle();
    TitleDocument document = TitleDocument.load(request.state(), title);
    request.state().requireLiveHolder(title, document.holding(), beneficiaryId);
    document.putHolding(new Holding(beneficiaryId, TitleStatus.PRESENTED, bankId, name));
    putCredit(
        request,
        bankId,
        name,
        credit.withPresentation(
            new Credit.Presentation(title, arguments.getIdentifier("account"))));
  }

  static void decideCredit(Request request) {
    GrainArguments arguments = request.arguments();
    int bankId = request.requireRole(Roles.BANK);
    String name = arguments.getIdentifier("credit");
    Decision decision = arguments.getConstant("decision", Decision.class);
    Credit credit = getCredit(request, bankId, name, Credit.Status.PRESENTED);
    CreditTerms terms =
        getValidTerms(request, bankId, credit.applicantId(), credit.beneficiaryId(), name);
    Credit.Presentation presentation = Objects.requireNonNull(credit.presentation());
    TitleDocument document = TitleDocument.load(request.state(), presentation.title());
    // The bank alone guards the credit's status, so that status must not be trusted to move a
    // title.
    if (!document
        .holding()
        .equals(new Holding(credit.beneficiaryId(), TitleStatus.PRESENTED, bankId, name))) {
      throw new ContractRejection(
          request.state().describeTitle(presentation.title())
              + " is not presented under credit "
              + name);
    }
    List<String> discrepancies = new ArrayList<>(document.findDiscrepancies(terms));
    if (arguments.isPresent("discrepancies")) {
      discrepancies.addAll(
          arguments.getList(
              "discrepancies",
              ";",
              item -> item.getText("discrepancies", GrainArguments.MAX_TEXT_BYTES)));
    }
    checkDecision(decision, discrepancies);
    if (decision == Decision.HONOR) {
      document.putHolding(
          Holding.ofHolder(payBeneficiary(request, bankId, credit, terms, presentation.account())));
      putCredit(request, bankId, name, credit.withStatus(Credit.Status.HONORED));
    } else {
      document.putHolding(Holding.ofHolder(credit.beneficiaryId()));
      putCredit(request, bankId, name, credit.withRefusal(discrepancies));
    }
  }

  static void closeCredit(Request request) {
    int bankId = request.requireRole(Roles.BANK);
    String name = request.arguments().getIdentifier("credit");
    Credit credit = getCredit(request, bankId, name, Credit.Status.OPEN, Credit.Status.HONORED);
    long expiryMs =
        getTerms(request, bankId, credit.applicantId(), credit.beneficiaryId(), name).expiryMs();
    if (credit.status() == Credit.Status.OPEN && !request.hasPassed(expiryMs)) {
      throw new ContractRejection(
          describeCredit(request, bankId, name)
              + " is irrevocable until "
              + Instant.ofEpochMilli(expiryMs));
    }
    putCredit(request, bankId, name, credit.withStatus(Credit.Status.CLOSED));
  }

  static Optional<Credit> findCredit(Request request, int bankId, String name) {
    return request
        .context()
        .get(GrainKeys.buildCreditKey(bankId, name))
        .map(entry -> Credit.decode(entry.value()));
  }

  static CreditTerms getTerms(
      Request request, int bankId, int applicantId, int beneficiaryId, String name) {
    GrainState state = request.state();
    return CreditTerms.decode(
        state.getValue(
            GrainKeys.buildCreditTermsKey(bankId, applicantId, beneficiaryId, name),
            () ->
                "a request of "
                    + state.getName(applicantId)
                    + " for "
                    + describeCredit(request, bankId, name)
                    + " in favor of "
                    + state.getName(beneficiaryId)));
  }

  private static void checkDecision(Decision decision, List<String> discrepancies) {
    if (decision == Decision.HONOR && !discrepancies.isEmpty()) {
      throw new ContractRejection(
          "a presentation with discrepancies cannot be honored: "
              + String.join("; ", discrepancies));
    }
    if (decision == Decision.REFUSE && discrepancies.isEmpty()) {
      throw new ContractRejection(
          "commodity and quantity comply, so a refusal requires the argument discrepancies");
    }
  }

  /** Pays from the applicant's account, or from bank_account, and returns the payer's ID. */
  private static int payBeneficiary(
      Request request, int bankId, Credit credit, CreditTerms terms, String beneficiaryAccount) {
    boolean isPaidByBank = request.arguments().isPresent("bank_account");
    int payerId = isPaidByBank ? bankId : credit.applicantId();
    String payerAccount =
        isPaidByBank ? request.arguments().getIdentifier("bank_account") : terms.account();
    request.state().subtractCash(bankId, payerId, payerAccount, terms.amount());
    request.state().addCash(bankId, credit.beneficiaryId(), beneficiaryAccount, terms.amount());
    return payerId;
  }

  private static Credit getCredit(
      Request request, int bankId, String name, Credit.Status... expectedStatuses) {
    String description = describeCredit(request, bankId, name);
    Credit credit =
        findCredit(request, bankId, name)
            .orElseThrow(() -> new ContractRejection(description + " has not been opened"));
    if (!List.of(expectedStatuses).contains(credit.status())) {
      throw new ContractRejection(
          description
              + " is "
              + GrainState.formatConstant(credit.status())
              + ", but must be "
              + Arrays.stream(expectedStatuses)
                  .map(GrainState::formatConstant)
                  .collect(Collectors.joining(" or ")));
    }
    return credit;
  }

  private static CreditTerms getValidTerms(
      Request request, int bankId, int applicantId, int beneficiaryId, String name) {
    CreditTerms terms = getTerms(request, bankId, applicantId, beneficiaryId, name);
    if (terms.isWithdrawn()) {
      throw new ContractRejection(
          "the request for " + describeCredit(request, bankId, name) + " is withdrawn");
    }
    return terms;
  }

  private static void requireUnexpired(
      Request request, int bankId, String name, CreditTerms terms) {
    if (request.hasPassed(terms.expiryMs())) {
      throw new ContractRejection(
          describeCredit(request, bankId, name)
              + " expired at "
              + Instant.ofEpochMilli(terms.expiryMs()));
    }
  }

  private static void putCredit(Request request, int bankId, String name, Credit credit) {
    request.context().put(GrainKeys.buildCreditKey(bankId, name), credit.encode());
  }

  private static String describeCredit(Request request, int bankId, String name) {
    return request.state().describeRecord("credit", bankId, name);
  }
}
