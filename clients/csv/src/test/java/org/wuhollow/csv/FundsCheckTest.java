package org.wuhollow.csv;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.GrainContract;

/** The trader has 100 in its account "main", nothing in "spare", and 10 for its customer F1. */
final class FundsCheckTest {
  private static final String PAY =
      "transfer_cash bank=bank account=main to=elevator to_account=main";

  private final ContractHarness harness = new ContractHarness(new GrainContract());
  private final Caller bank = harness.addOrganization("bank", "bank");
  private final Caller trader = harness.addOrganization("trader", "trader");
  private final Caller elevator = harness.addOrganization("elevator", "warehouse");
  private Caller importer = trader;
  private String confinedCustomer = "";

  @BeforeEach
  void openAccounts() {
    for (String account :
        List.of("trader", "trader account=spare", "trader customer=F1", "elevator")) {
      invoke(bank, "open_account account=main owner=" + account);
    }
    invoke(bank, "deposit_cash account=main owner=trader amount=100");
    invoke(bank, "deposit_cash account=main owner=trader amount=10 customer=F1");
  }

  @Test
  void rowsMayTakeTheWholeBalance() {
    assertThat(findErrors(PAY + " amount=60", PAY + " amount=40", PAY + " amount=10 customer=F1"))
        .isEmpty();
  }

  @Test
  void namesTheFirstUncoveredRowOfAnAccountInAnySpelling() {
    assertThat(
            findErrors(
                PAY + " amount=60",
                "withdraw_cash bank=1 account=main amount=40.01 currency=USD",
                PAY + " amount=1"))
        .containsExactly(
            "row 2, column amount: insufficient funds from this row on: the new rows take 101.01 USD from the USD account main of trader at bank, which holds 100.00; nothing was imported");
  }

  @Test
  void confinedIdentityPaysFromItsCustomersAccount() {
    confinedCustomer = "F1";

    assertThat(findErrors(PAY + " amount=6", PAY + " amount=6 customer=F1"))
        .singleElement()
        .asString()
        .contains("12.00 USD", "trader/F1");
  }

  @Test
  void settlementIsPaidAtTheOffersBank() {
    invoke(elevator, "register_site site=ames location=Iowa license=L1");
    invoke(
        elevator,
        "issue_receipt site=ames owner=elevator grade=2 ticket=T1 serial=1 commodity=corn gross=9");
    invoke(
        elevator,
        "offer_trade warehouse=elevator serial=1 buyer=trader price=50 bank=bank account=main");

    assertThat(
            findErrors(
                PAY + " amount=60",
                "settle_trade warehouse=elevator serial=1 account=main price=50"))
        .singleElement()
        .asString()
        .startsWith("row 2, column price");
  }

  @Test
  void creditCoversOnlyALaterRowOfItsOwnDeal() {
    String credit = PAY + " to=trader to_account=spare amount=50";
    String debit = PAY + " account=spare amount=50";

    assertThat(findErrors(credit + ";" + debit, credit + ";" + debit)).isEmpty();
    assertThat(findErrors(credit, debit)).singleElement().asString().contains("account spare");
  }

  @Test
  void leavesAnUnknownAccountToTheSimulation() {
    assertThat(findErrors(PAY + " account=absent amount=1", PAY, "transfer_cash amount=1"))
        .isEmpty();
  }

  @Test
  void bankCoversItsPaymentsAtAnotherBankFromItsCorrespondentAccount() {
    Caller otherBank = harness.addOrganization("other", "bank");
    invoke(otherBank, "open_account account=nostro owner=bank");
    invoke(otherBank, "deposit_cash account=nostro owner=bank amount=25");
    invoke(bank, "open_account account=main owner=bank");
    invoke(bank, "deposit_cash account=main owner=bank amount=10");
    invoke(bank, "set_correspondent bank=other account=nostro bank_account=main limit=99");
    importer = bank;
    // The account "main" pays itself, as the agreement's bank_account.
    String payment = PAY + " to_bank=other amount=10";

    assertThat(findErrors(payment, payment)).isEmpty();
    assertThat(findErrors(payment, payment, payment))
        .singleElement()
        .asString()
        .contains("row 3", "30.00 USD", "account nostro of bank at other");
  }

  private List<JsonNode> listCorrespondents() {
    return harness.listEntries().stream()
        .filter(entry -> entry.key().startsWith("correspondent/"))
        .map(
            entry ->
                new GrainContract()
                    .getRecordFormatter()
                    .formatValue(entry.key(), entry.value(), id -> id == 1 ? "bank" : "other")
                    .orElseThrow())
        .map(FundsCheckTest::parseJson)
        .toList();
  }

  private static JsonNode parseJson(String text) {
    try {
      return new ObjectMapper().readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Semicolons separate the calls of a deal. */
  private List<String> findErrors(String... deals) {
    var check =
        new FundsCheck(
            this::runQuery,
            this::listCorrespondents,
            importer.organization().id(),
            confinedCustomer);
    List<PlannedDeal> planned = new ArrayList<>();
    int rowNumber = 0;
    for (String deal : deals) {
      List<PlannedDeal.Call> calls = new ArrayList<>();
      for (String call : deal.split(";", -1)) {
        String[] words = call.split(" ", -1);
        calls.add(
            new PlannedDeal.Call(
                ++rowNumber,
                words[0],
                Arrays.stream(words)
                    .skip(1)
                    .map(word -> word.split("=", 2))
                    .collect(
                        Collectors.toMap(pair -> pair[0], pair -> pair[1], (_, later) -> later))));
      }
      planned.add(new PlannedDeal("D" + rowNumber, calls));
    }
    planned.forEach(check::addDeal);
    return check.findErrors(planned).stream().map(RowError::formatMessage).toList();
  }

  private Optional<JsonNode> runQuery(String function, Map<String, String> arguments) {
    try {
      return Optional.of(
          parseJson(
              harness.query(
                  importer,
                  function,
                  arguments.entrySet().stream().map(Object::toString).toArray(String[]::new))));
    } catch (ContractRejection _) {
      return Optional.empty();
    }
  }

  private void invoke(Caller caller, String command) {
    String[] words = command.split(" ", -1);
    harness.invoke(caller, words[0], Arrays.copyOfRange(words, 1, words.length));
  }
}
