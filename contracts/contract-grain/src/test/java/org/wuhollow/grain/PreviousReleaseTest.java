package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.contract.testing.ContractHarness;

/** The previous release's JAR runs on this contract API, with this release's indexer. */
class PreviousReleaseTest extends GrainTestBase {
  private static final Contract CURRENT = new GrainContract();

  int getVersion() {
    return CURRENT.getDescriptor().version() - 1;
  }

  String getDisputeFunction() {
    return "dispute_loan";
  }

  @Override
  Contract createContract() {
    return ContractVersions.selectVersion(CURRENT, getVersion());
  }

  @BeforeEach
  void createRecords() {
    issueReceipt(2, "corn", "5000bu");
    issueReceipt(3, "wheat", "600");
    invoke(
        seller,
        "request_loan bank=bank loan=L1 principal=100 account=main receipts=elevator/2 maturity=2030-06-01T00:00:00Z");
    invoke(bank, "open_loan borrower=seller bank_account=main loan=L1");
    invoke(seller, "offer_trade buyer=buyer price=10 bank=bank account=main" + RECEIPT);
    invoke(
        seller,
        "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1 warehouse=elevator serial=3");
    invoke(barge, "accept_shipment shipment=B1");
  }

  @Test
  void versionInForceSelectsTheContract() {
    assertThat(createContract().getDescriptor().version()).isEqualTo(getVersion());
    assertThat(ContractVersions.selectVersion(CURRENT, 1))
        .isSameAs(ContractVersions.selectVersion(CURRENT, 3));
    assertThat(ContractVersions.selectVersion(CURRENT, 5)).isSameAs(CURRENT);
  }

  @Test
  void tenderAndReportsWork() {
    assertThat(invoke(seller, getDisputeFunction() + " bank=bank loan=L1"))
        .containsExactly("seller");
    assertThat(runReport(seller, "accounts")).contains(formatFields("balance=100.00"));
    assertThat(runReport(buyer, "offers")).contains(formatFields("price=10.00"));
    assertThat(runReport(bank, "collateral")).contains(formatFields("serial=2"));
  }

  @Test
  void currentVersionOnlyAppends() {
    ContractDescriptor previous = createContract().getDescriptor();
    ContractDescriptor current = CURRENT.getDescriptor();
    assertThat(current.guardRules().subList(0, previous.guardRules().size()))
        .isEqualTo(previous.guardRules());
    for (int index = 0; index < previous.functions().size(); index++) {
      ContractFunction expected = previous.functions().get(index);
      ContractFunction actual = current.functions().get(index);
      assertThat(actual.name()).isEqualTo(expected.name());
      assertThat(actual.isQuery()).isEqualTo(expected.isQuery());
      assertThat(actual.parameterNames())
          .startsWith(expected.parameterNames().toArray(String[]::new));
    }
  }

  @Test
  void currentReportsListAllEarlierRecords() {
    invoke(seller, getDisputeFunction() + " bank=bank loan=L1");
    var current = new ContractHarness(CURRENT);
    for (Caller caller : List.of(elevator, seller, buyer, bank, otherBank, port, barge)) {
      current.addOrganization(
          caller.organization().name(), caller.organization().roles().toArray(String[]::new));
    }
    harness.listEntries().forEach(current::putEntry);
    var source = new MemoryReportSource(current, CURRENT.getIndexer());

    assertThat(current.runReport(seller, source, "holdings"))
        .contains(formatFields("serial=1", "serial=2", "shipment=B1"));
    assertThat(current.runReport(buyer, source, "offers")).contains(formatFields("price=10.00"));
    assertThat(current.runReport(bank, source, "collateral")).contains(formatFields("serial=2"));
    // From version 4 on, payments are not among the copied entries.
    assertThat(current.runReport(seller, source, "accounts"))
        .contains(formatFields(getVersion() < 4 ? "balance=100.00" : "account=main"));
    assertThat(current.runReport(bank, source, "loan_exposure"))
        .contains(formatFields("outstanding=100.00", "disputed_count=1"));
    assertThat(current.runReport(port, source, "pending_actions"))
        .contains(formatFields("kind=delivery", "kind=dispute"));
  }

  @Test
  void currentFormatterDecodesAllEarlierRecords() {
    assertThat(harness.listEntries())
        .filteredOn(entry -> isDecodedBy(createContract(), entry))
        .isNotEmpty()
        .allMatch(entry -> isDecodedBy(CURRENT, entry));
  }

  private static boolean isDecodedBy(Contract contract, StateEntry entry) {
    return contract
        .getRecordFormatter()
        .formatValue(entry.key(), entry.value(), Integer::toString)
        .isPresent();
  }
}
