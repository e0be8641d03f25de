package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Credit;
import org.wuhollow.audit.grain.GrainRecords.CreditStatus;
import org.wuhollow.audit.grain.GrainRecords.CreditTerms;
import org.wuhollow.audit.grain.GrainRecords.Loan;
import org.wuhollow.audit.grain.GrainRecords.LoanStatus;
import org.wuhollow.audit.grain.GrainRecords.LoanTerms;
import org.wuhollow.audit.grain.GrainRecords.Money;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.state.StateValue;

/** Loans and letters of credit move cash and titles only as their terms say. */
final class FinanceInvariant {
  /** Terms start with the format version and the withdrawn flag, one byte each. */
  private static final int TERMS_PREFIX_BYTES = 2;

  private final Effects effects;
  private final Function<String, @Nullable StateValue> stateReader;

  FinanceInvariant(Effects effects, Function<String, @Nullable StateValue> stateReader) {
    this.effects = effects;
    this.stateReader = stateReader;
  }

  /** Returns whether checking a change of {@code key} reads the terms from the state. */
  static boolean needsState(byte[] key) {
    String text = new String(key, StandardCharsets.UTF_8);
    return text.startsWith("loan/") || text.startsWith("credit/");
  }

  void check() {
    int loanCount = 0;
    int creditCount = 0;
    for (Effects.Change change : effects.otherChanges) {
      switch (change.getKeyType()) {
        case "loan-terms", "credit-terms" -> checkTerms(change);
        case "loan" -> {
          checkLoan(change);
          loanCount++;
        }
        case "credit" -> {
          checkCredit(change);
          creditCount++;
        }
        default -> {}
      }
    }
    require(
        loanCount == (effects.isFunction("open_loan", "repay_loan", "enforce_loan") ? 1 : 0),
        "it changes the wrong number of loans");
    require(
        creditCount
            == (effects.isFunction(
                    "open_credit", "present_documents", "decide_credit", "close_credit")
                ? 1
                : 0),
        "it changes the wrong number of credits");
  }

  private void checkTerms(Effects.Change change) {
    require(
        change.segments().get(2).equals(Integer.toString(effects.proposal.organizationId())),
        "it sets terms for another organization than the caller");
    if (change.before() != null) {
      ByteString before = ByteString.copyFrom(change.before().value());
      ByteString after = ByteString.copyFrom(change.after().value());
      require(
          after.byteAt(1) == 1
              && after.substring(TERMS_PREFIX_BYTES).equals(before.substring(TERMS_PREFIX_BYTES)),
          "it changes terms other than by withdrawing them");
    }
  }

  private void checkLoan(Effects.Change change) {
    int bankId = Integer.parseInt(change.segments().get(1));
    String name = change.segments().getLast();
    Loan loan = GrainRecords.decodeLoan(change.after());
    int borrowerId = loan.borrowerId();
    LoanTerms terms =
        GrainRecords.decodeLoanTerms(
            getTerms("loan-terms/" + bankId + "/" + borrowerId + "/" + name));
    Loan before = change.before() == null ? null : GrainRecords.decodeLoan(change.before());
    require(!terms.isWithdrawn(), "the loan's terms are withdrawn");
    require(
        Objects.equals(
            before,
            loan.status() == LoanStatus.OPEN ? null : new Loan(LoanStatus.OPEN, borrowerId)),
        "a loan is opened twice, or ends without being open");
    require(
        effects.proposal.organizationId()
            == (loan.status() == LoanStatus.REPAID ? borrowerId : bankId),
        "the caller is not entitled to change the loan");
    switch (loan.status()) {
      case OPEN ->
          effects.requirePayment(
              bankId, bankId, borrowerId, terms.principal(), "the bank does not pay the principal");
      case REPAID -> {
        Money repayment =
            new Money(
                terms.principal().currency(),
                Math.addExact(terms.principal().minorUnits(), terms.interest()));
        effects.requirePayment(
            bankId,
            borrowerId,
            bankId,
            repayment,
            "the borrower does not pay principal and interest");
      }
      case ENFORCED ->
          require(
              effects.proposal.timestampMs() >= terms.maturityMs(),
              "the loan is enforced before its maturity");
    }
    checkCollateral(bankId, name, loan, terms);
  }

  private void checkCollateral(int bankId, String name, Loan loan, LoanTerms terms) {
    Set<String> changedKeys = new HashSet<>();
    for (Effects.TitleChange change : effects.titleChanges) {
      changedKeys.add(change.change().key());
      GrainRecords.Title pledged =
          loan.status() == LoanStatus.OPEN ? change.after() : change.before();
      require(
          pledged != null
              && pledged.status() == TitleStatus.PLEDGED
              && pledged.bankId() == bankId
              && pledged.holderId() == loan.borrowerId()
              && pledged.agreement().equals(name),
          "a receipt is not pledged for the loan");
      require(
          change.after().holderId()
              == (loan.status() == LoanStatus.ENFORCED ? bankId : loan.borrowerId()),
          "the collateral goes to the wrong holder");
    }
    require(
        changedKeys.equals(
            terms.collateral().stream()
                .map(GrainRecords.Collateral::buildKey)
                .collect(Collectors.toSet())),
        "it changes other receipts than the loan's collateral");
  }

  private void checkCredit(Effects.Change change) {
    int bankId = Integer.parseInt(change.segments().get(1));
    String name = change.segments().getLast();
    Credit credit = GrainRecords.decodeCredit(change.after());
    CreditTerms terms =
        GrainRecords.decodeCreditTerms(
            getTerms(
                "credit-terms/"
                    + bankId
                    + "/"
                    + credit.applicantId()
                    + "/"
                    + credit.beneficiaryId()
                    + "/"
                    + name));
    Credit before = change.before() == null ? null : GrainRecords.decodeCredit(change.before());
    require(!terms.isWithdrawn(), "the credit's terms are withdrawn");
    require(
        before == null
            || (before.applicantId() == credit.applicantId()
                && before.beneficiaryId() == credit.beneficiaryId()),
        "the credit's parties change");
    require(
        effects.proposal.organizationId()
            == (credit.status() == CreditStatus.PRESENTED ? credit.beneficiaryId() : bankId),
        "the caller is not entitled to change the credit");
    CreditStatus previous = before == null ? null : before.status();
    boolean isExpired = effects.proposal.timestampMs() >= terms.expiryMs();
    boolean isAllowed =
        switch (credit.status()) {
          case OPEN -> previous == null || previous == CreditStatus.PRESENTED;
          case PRESENTED -> previous == CreditStatus.OPEN && !isExpired;
          case HONORED -> previous == CreditStatus.PRESENTED;
          case CLOSED ->
              previous == CreditStatus.HONORED || (previous == CreditStatus.OPEN && isExpired);
        };
    require(
        isAllowed,
        "the credit must not go from " + previous + " to " + credit.status() + " at this time");
    require(
        (previous == CreditStatus.PRESENTED) == effects.isFunction("decide_credit"),
        "exactly a presentation is decided");
    if (previous == CreditStatus.PRESENTED) {
      checkDecision(bankId, name, credit, terms);
    }
  }

  private void checkDecision(int bankId, String name, Credit credit, CreditTerms terms) {
    require(effects.titleChanges.size() == 1, "it does not change exactly one title");
    Effects.TitleChange title = effects.titleChanges.getFirst();
    GrainRecords.Title presented = title.before();
    require(
        presented != null
            && presented.status() == TitleStatus.PRESENTED
            && presented.holderId() == credit.beneficiaryId()
            && presented.agreement().equals(name),
        "the title is not presented under the credit");
    int holderId = title.after().holderId();
    if (credit.status() == CreditStatus.HONORED) {
      require(
          holderId == credit.applicantId() || holderId == bankId,
          "the title goes to neither the applicant nor the bank");
      effects.requirePayment(
          bankId,
          holderId,
          credit.beneficiaryId(),
          terms.amount(),
          "the title's new holder does not pay the beneficiary the credit's amount");
    } else {
      require(
          holderId == credit.beneficiaryId() && effects.cashDeltas.isEmpty(),
          "a refusal moves the title or cash");
    }
  }

  private StateValue getTerms(String key) {
    StateValue value = stateReader.apply(key);
    if (value == null) {
      throw new BadDataException(key + " does not exist");
    }
    return value;
  }
}
