package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;

/** Besides its own receipt and account, seller holds some for the customers A and AB. */
class CustomerReportsTest extends ReportTestBase {
  private final Caller farmer =
      new Caller(
          seller.organization(), "farmer", Set.of(Roles.TRADER, Caller.CUSTOMER_ROLE_PREFIX + "A"));

  @BeforeEach
  void createCustomers() {
    String issue = "issue_receipt site=ames owner=seller grade=2 gross=10bu";
    invoke(elevator, issue + " ticket=T2 serial=2 commodity=corn customer=A");
    invoke(elevator, issue + " ticket=T3 serial=3 commodity=corn customer=A");
    invoke(elevator, issue + " ticket=T4 serial=4 commodity=oats customer=AB");
    for (Caller keeper : List.of(bank, otherBank)) {
      for (String customer : List.of("A", "AB")) {
        invoke(keeper, "open_account owner=seller account=main customer=" + customer);
        invoke(
            keeper,
            "deposit_cash owner=seller account=main amount="
                + customer.length()
                + " customer="
                + customer);
      }
    }
  }

  @Test
  void holdingsAndTotalsAreSelectedByCustomer() {
    assertThat(listValues(seller, "holdings customer=A", "serial")).containsExactly("2", "3");
    assertThat(listValues(seller, "holdings own=true", "serial")).containsExactly("1");
    assertThat(listValues(seller, "holdings own=false", "serial")).containsExactly("2", "3", "4");
    assertThat(listValues(buyer, "holdings customer=A", "serial")).isEmpty();
    assertThat(listValues(seller, "holding_totals", "bushels")).containsExactly("5020.00", "10.00");
    assertThat(listValues(seller, "holding_totals own=true", "bushels")).containsExactly("5000.00");
    assertThat(listValues(seller, "holding_totals customer=A", "bushels")).containsExactly("20.00");
    assertThat(listValues(buyer, "holding_totals holder=seller by=customer", "customer"))
        .containsExactly("A", "AB");
    assertThat(listValues(seller, "holding_totals by=customer commodity=corn", "count"))
        .containsExactly("2");
    assertThatThrownBy(() -> runReport(seller, "holdings customer=A own=true"))
        .hasMessageContaining("at most one");
  }

  @Test
  void accountsAreListedAndSummedByCustomer() {
    assertThat(listValues(seller, "accounts", "balance"))
        .containsExactly("0.00", "1.00", "2.00", "1.00", "2.00");
    assertThat(listValues(seller, "accounts customer=A", "bank"))
        .containsExactly("bank", "other-bank");
    assertThat(listValues(bank, "accounts own=true", "owner"))
        .containsExactly("seller", "buyer", "bank");
    assertThat(listValues(bank, "accounts owner=seller customer=A", "bank"))
        .containsExactly("bank");
    assertThat(listValues(seller, "account_totals", "balance")).containsExactly("2.00", "4.00");
    assertThat(listValues(otherBank, "account_totals owner=seller customer=AB", "balance"))
        .containsExactly("2.00");
    assertThat(listValues(buyer, "account_totals owner=seller", "count")).isEmpty();
  }

  @Test
  void offerBetweenTwoCustomersIsListedOnce() {
    invoke(
        seller,
        "offer_trade warehouse=elevator serial=2 customer=A buyer=seller buyer_customer=AB bank=bank account=main price=1");
    for (String filter :
        List.of(
            "party=seller",
            "party=seller customer=A",
            "party=seller customer=AB",
            "seller=seller",
            "customer=AB")) {
      assertThat(listValues(seller, "offers " + filter, "serial")).as(filter).containsExactly("2");
    }
    assertThat(listValues(seller, "offers party=seller own=true", "serial")).isEmpty();
    assertReport(seller, "pending_actions customer=AB", "offer=1", "name=elevator/2");
    assertReport(seller, "pending_actions customer=A", "offer=0");
    assertReport(seller, "pending_actions own=true", "offer=0");
  }

  @Test
  void confinedIdentityGetsItsCustomerByDefault() {
    invoke(
        seller,
        "request_loan bank=bank loan=L1 account=main receipts=elevator/2 principal=3 customer=A maturity="
            + JUNE);
    invoke(bank, "open_loan borrower=seller loan=L1 bank_account=main");
    openLoan("L2", 5, "corn", "principal=4 maturity=" + JUNE);
    assertThat(listValues(farmer, "holdings", "serial")).containsExactlyInAnyOrder("2", "3");
    assertThat(listValues(farmer, "loans", "loan")).containsExactly("L1");
    assertThat(listValues(seller, "loans own=true", "loan")).containsExactly("L2");
    assertReport(farmer, "loan_exposure", "customer=A", "outstanding=3.00");
    assertThat(listValues(farmer, "account_totals", "balance")).containsExactly("5.00");
    assertReport(farmer, "account_statement bank=bank owner=seller account=main", "customer=A");
  }

  @Test
  void confinedIdentityReadsNoAmountOfAnother() {
    openLoan("L2", 5, "corn", "principal=4 maturity=" + JUNE);
    assertThat(runReport(farmer, "loan_exposure own=true")).contains("\"outstanding\":null");
    assertThat(runReport(farmer, "account_totals customer=AB")).contains("\"balance\":null");
    assertThatThrownBy(
            () ->
                runReport(
                    farmer, "account_statement bank=bank owner=seller account=main customer=AB"))
        .hasMessageContaining("only its owner and its bank");
  }
}
