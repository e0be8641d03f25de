package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.model.GrainKeys;

/**
 * A network in which seller holds receipt elevator/1 for 5,000 bushels of corn, and seller, buyer
 * and bank each have an account "main" at bank. Commands are a function and its arguments, split at
 * spaces.
 */
abstract class GrainTestBase {
  static final String RECEIPT = " warehouse=elevator serial=1";
  static final String GOODS = " quantity=280000 site=ames commodity=corn grade=2 unit=lb";
  static final String RECEIPT_KEY = GrainKeys.buildReceiptKey(1, 1);

  final ContractHarness harness = new ContractHarness(createContract());
  final Caller elevator = harness.addOrganization("elevator", Roles.WAREHOUSE);
  final Caller seller = harness.addOrganization("seller", Roles.TRADER);
  final Caller buyer = harness.addOrganization("buyer", Roles.TRADER);
  final Caller bank = harness.addOrganization("bank", Roles.BANK);
  final Caller otherBank = harness.addOrganization("other-bank", Roles.BANK);
  final Caller port = harness.addOrganization("port", Roles.WAREHOUSE, Roles.TRADER);
  final Caller barge = harness.addOrganization("barge", Roles.SHIPPER);

  final MemoryReportSource reportSource =
      new MemoryReportSource(harness, createContract().getIndexer());

  Contract createContract() {
    return new GrainContract();
  }

  @BeforeEach
  void createOpeningState() {
    invoke(elevator, "register_site site=ames location=Iowa license=L1");
    invoke(port, "register_site site=gulf location=Louisiana license=L2 unit=kg");
    issueReceipt(1, "corn", "5000bu");
    for (String owner : List.of("seller", "buyer", "bank")) {
      invoke(bank, "open_account account=main owner=" + owner);
    }
    invoke(bank, "deposit_cash owner=buyer account=main amount=30000");
    invoke(bank, "deposit_cash owner=bank account=main amount=100000");
  }

  void issueReceipt(int serial, String commodity, String gross) {
    invoke(
        elevator,
        String.format(
            Locale.ROOT,
            "issue_receipt site=ames owner=seller grade=2 ticket=T%d serial=%d commodity=%s gross=%s",
            serial,
            serial,
            commodity,
            gross));
  }

  /** Commits a command and returns the organizations that must endorse it. */
  Set<String> invoke(Caller caller, String command) {
    return commit(caller, command).requiredEndorsers();
  }

  ContractHarness.Outcome commit(Caller caller, String command) {
    String[] words = command.split(" ", -1);
    ContractHarness.Outcome outcome =
        harness.invoke(caller, words[0], Arrays.copyOfRange(words, 1, words.length));
    reportSource.recordTransaction(words[0], outcome.result());
    return outcome;
  }

  String runReport(Caller caller, String command) {
    String[] words = command.split(" ", -1);
    return harness.runReport(
        caller, reportSource, words[0], Arrays.copyOfRange(words, 1, words.length));
  }

  /** Writes a record without the contract, as its guards can. */
  void forgeRecord(String key, byte[] value, Integer... guards) {
    harness.putEntry(new StateEntry(key, value, List.of(guards)));
  }

  static String[] formatFields(String... fields) {
    return Arrays.stream(fields)
        .map(field -> '"' + field.replace("=", "\":\"") + '"')
        .toArray(String[]::new);
  }

  String query(String command) {
    return query(barge, command);
  }

  String query(Caller caller, String command) {
    String[] words = command.split(" ", -1);
    return harness.query(caller, words[0], Arrays.copyOfRange(words, 1, words.length));
  }

  void assertRejected(Caller caller, String command, String expectedMessage) {
    assertThatThrownBy(() -> invoke(caller, command))
        .isInstanceOf(ContractRejection.class)
        .hasMessageContaining(expectedMessage);
  }

  /** Asserts that a query's result has each {@code name=value} as a string field. */
  void assertFields(String command, String... fields) {
    assertFields(barge, command, fields);
  }

  void assertFields(Caller caller, String command, String... fields) {
    assertThat(query(caller, command)).contains(formatFields(fields));
  }

  void assertCash(String owner, String balance) {
    assertFields(bank, "get_account bank=bank account=main owner=" + owner, "balance=" + balance);
  }

  void assertCornStock(String quantity) {
    assertFields("get_balance warehouse=elevator site=ames commodity=corn", "quantity=" + quantity);
  }
}
