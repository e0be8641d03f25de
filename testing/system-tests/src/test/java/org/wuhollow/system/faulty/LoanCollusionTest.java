package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.SecretAmount;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanProtection;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Money;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Ruling;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/** On 14 members, trader1 borrows from bank1. Each loan has one receipt of warehouse1. */
class LoanCollusionTest {
  private static final List<String> COLLUDERS =
      List.of("bank1", "warehouse1", "bank2", "warehouse2", "shipper1", "trader2", "trader3");
  private static final List<String> VOTERS =
      List.of(
          "shipper2",
          "shipper3",
          "trader4",
          "trader5",
          "bank3",
          "warehouse3",
          "trader2",
          "trader3");
  private static final List<String> MAJORITY =
      Stream.concat(COLLUDERS.stream(), Stream.of("trader4")).toList();
  private static final Goods GOODS = new Goods("ames", Commodity.CORN, "2", WeightUnit.LB);
  private static final int DEFAULTED = 1;
  private static final int RELEASED = 2;
  private static final int ATTACKED = 3;

  private final Map<Integer, String> loanArguments = new HashMap<>();
  @TempDir private Path directory;
  private TestCluster cluster;

  @Test
  void collateralMovesOnlyByTheContractsRulesOrByAMajority() throws Exception {
    cluster = new TestCluster(directory.resolve("network"));
    try (var _ = cluster) {
      // A single orderer would wait for its vote markers while half of the peers are paused.
      cluster.startCluster("--orgs", "14").assertSuccess();
      openLoans();
      enforceWithoutTheBorrower();
      disputeWithoutTheColluders();
      releaseWithoutTheBank();
      // The audit rightly fails after the forgeries that follow.
      cluster.assertConsistent();
      disputeWhileTheBankRewritesItsRecord();
      forgeRecordsOfTheDispute();
      forgeTransfersOfTheCollateral();
    }
  }

  private void openLoans() throws Exception {
    updateConfiguration("limits min_grace_period_seconds=1");
    commitCall("warehouse1", "register_site site=ames location=0 license=IA-1");
    commitCall("bank1", "open_account owner=bank1 account=main");
    commitCall("bank1", "open_account owner=trader1 account=main");
    commitCall("bank1", "deposit_cash owner=bank1 account=main amount=300");
    long maturityMs = 0;
    for (int serial : List.of(DEFAULTED, RELEASED, ATTACKED)) {
      commitCall(
          "warehouse1",
          "issue_receipt site=ames owner=trader1 commodity=corn grade=2 gross=1 ticket=T"
              + serial
              + " serial="
              + serial);
      maturityMs = Math.max(maturityMs, openLoan(serial));
    }
    long graceEndMs = maturityMs + 1_000;
    FaultyCluster.waitUntil("the grace periods end", () -> System.currentTimeMillis() > graceEndMs);
  }

  /**
   * Returns the maturity. A request lapses halfway to it, so a loaded machine needs a longer term.
   */
  private long openLoan(int serial) {
    for (long termMs = 8_000; ; termMs *= 2) {
      long maturityMs = System.currentTimeMillis() + termMs;
      loanArguments.put(serial, " loan=" + serial + "-" + termMs);
      CommandResult result =
          cluster.invokeGrain(
              "trader1",
              "request_loan bank=bank1 principal=100 account=main arbiter=shipper2 receipts=warehouse1/"
                  + serial
                  + " maturity="
                  + maturityMs
                  + loanArguments.get(serial));
      if (result.exitCode() == 0) {
        result =
            cluster.invokeGrain(
                "bank1",
                "open_loan borrower=trader1 bank_account=main" + loanArguments.get(serial));
      }
      if (result.exitCode() == 0 || System.currentTimeMillis() < maturityMs - termMs / 2) {
        result.assertSuccess();
        return maturityMs;
      }
    }
  }

  private void enforceWithoutTheBorrower() throws Exception {
    signalPeers(List.of("trader1", "warehouse1"), "STOP");
    enforceLoan(DEFAULTED).assertSuccess();
    signalPeers(List.of("trader1", "warehouse1"), "CONT");
    assertThat(readHolding("bank1", DEFAULTED)).isEqualTo("bank1 live");
  }

  private void disputeWithoutTheColluders() throws Exception {
    updateConfiguration("suspend trader1");
    cluster
        .invokeGrain("trader1", "repay_loan bank=bank1" + loanArguments.get(RELEASED))
        .assertInvalidRequest("suspended");
    signalPeers(COLLUDERS, "STOP");
    commitCall("trader1", "dispute_loan bank=bank1" + loanArguments.get(RELEASED));
    decideDispute("shipper2", "bar");
    signalPeers(COLLUDERS, "CONT");
    enforceLoan(RELEASED).assertFailure("is disputed");
  }

  private void releaseWithoutTheBank() throws Exception {
    List<String> absentPeers = List.of("bank1-peer1", "warehouse1-peer1");
    cluster.getProcesses().killNodes(absentPeers);
    for (String voter : VOTERS) {
      assertThat(readHolding(voter, RELEASED)).isEqualTo("trader1 pledged");
      decideDispute(voter, "release");
    }
    assertThat(readHolding(VOTERS.getLast(), RELEASED)).isEqualTo("trader1 live");
    cluster.startCluster().assertSuccess();
  }

  private void disputeWhileTheBankRewritesItsRecord() throws Exception {
    var isDone = new AtomicBoolean();
    try (Coalition coalition = createCoalition(List.of("bank1", "shipper1", "trader2"));
        var executor = Executors.newSingleThreadExecutor()) {
      KeyEntry status =
          coalition.createWrite(
              GrainKeys.buildLoanKey(
                  coalition.getOrganizationId("bank1"),
                  loanArguments.get(ATTACKED).split("=", -1)[1]),
              new Loan(Loan.Status.OPEN, coalition.getOrganizationId("trader1"), "main").encode(),
              null);
      var writer =
          executor.submit(
              () -> {
                for (int count = 1; !isDone.get(); count++) {
                  coalition.submitResults(
                      coalition.createResult(
                          OrganizationSet.EMPTY,
                          status,
                          createMarker(coalition, Integer.toString(count))));
                  Thread.sleep(1);
                }
                return null;
              });
      try {
        waitForRewrite();
        commitCall("trader1", "dispute_loan bank=bank1" + loanArguments.get(ATTACKED));
        waitForRewrite();
      } finally {
        isDone.set(true);
      }
      writer.get();
    }
    enforceLoan(ATTACKED).assertFailure("is disputed");
    assertThat(readHolding("bank1", ATTACKED)).isEqualTo("trader1 pledged");
  }

  /** Terms without periods, or a deleted dispute, would let the bank enforce at once. */
  private void forgeRecordsOfTheDispute() throws Exception {
    submitForgeries(COLLUDERS, "dispute", this::forgeDisputeRecords);
    assertThat(readDisputeStatus()).isEqualTo("pending");
    enforceLoan(ATTACKED).assertFailure("is disputed");

    // A majority can write the ruling, but still neither the terms nor the dispute.
    submitForgeries(MAJORITY, "dispute", this::forgeDisputeRecords);
    assertThat(readDisputeStatus()).isEqualTo("lifted");
    enforceLoan(ATTACKED).assertFailure("is disputed");
  }

  private List<KeyEntry> forgeDisputeRecords(Coalition coalition) {
    int bankId = coalition.getOrganizationId("bank1");
    int borrowerId = coalition.getOrganizationId("trader1");
    String name = loanArguments.get(ATTACKED).split("=", -1)[1];
    var receipt = new Title.OfReceipt(coalition.getOrganizationId("warehouse1"), ATTACKED);
    var terms =
        new LoanTerms(
            TermsStatus.OPEN,
            SecretMoney.ofPublic(new Money("USD", 1)),
            SecretAmount.ofPublic(0),
            0,
            "main",
            List.of(new LoanTerms.Collateral(receipt, 1_000, GOODS, 1)),
            LoanTerms.Servicing.NONE,
            LoanTerms.Amendment.NONE,
            0,
            new LoanProtection(0, 0, 0),
            "");
    return List.of(
        coalition.createWrite(
            GrainKeys.buildLoanTermsKey(bankId, borrowerId, name), terms.encode(), null),
        coalition.createDeletion(GrainKeys.buildDisputeKey(bankId, borrowerId, name)),
        coalition.createWrite(
            GrainKeys.buildRulingKey(bankId, borrowerId, name),
            new Ruling(Ruling.Decision.LIFT, List.of()).encode(),
            null));
  }

  private String readDisputeStatus() throws IOException {
    return cluster
        .queryGrain("bank1", "get_loan bank=bank1" + loanArguments.get(ATTACKED))
        .assertSuccess()
        .parseJson()
        .findPath("dispute")
        .path("status")
        .asText();
  }

  private void forgeTransfersOfTheCollateral() throws Exception {
    submitForgeries(COLLUDERS, "transfer", LoanCollusionTest::forgeTransfer);
    assertThat(readHolding("bank1", ATTACKED)).isEqualTo("trader1 pledged");

    // This shows that only the eighth endorsement was missing.
    submitForgeries(MAJORITY, "transfer", LoanCollusionTest::forgeTransfer);
    assertThat(readHolding("bank1", ATTACKED)).isEqualTo("bank1 live");
  }

  private static List<KeyEntry> forgeTransfer(Coalition coalition) {
    int bankId = coalition.getOrganizationId("bank1");
    return List.of(
        coalition.createWrite(
            GrainKeys.buildReceiptKey(coalition.getOrganizationId("warehouse1"), ATTACKED),
            Receipt.ofLot(GOODS, 1_000, bankId, "T" + ATTACKED).encode(),
            OrganizationSet.of(bankId)));
  }

  /** Tries each way to list the borrower or the majority, and waits for the verdicts. */
  private void submitForgeries(
      List<String> names, String subject, Function<Coalition, List<KeyEntry>> forger)
      throws Exception {
    try (Coalition coalition = createCoalition(names)) {
      OrganizationSet borrower = OrganizationSet.of(coalition.getOrganizationId("trader1"));
      List<TransactionResult> results = new ArrayList<>();
      for (KeyEntry change : forger.apply(coalition)) {
        results.add(coalition.createResult(OrganizationSet.EMPTY, change));
        results.add(coalition.createResult(borrower, change));
        results.add(
            coalition.createResult(OrganizationSet.of(NetworkConfiguration.MAJORITY_ID), change));
        results.add(
            coalition
                .createResult(OrganizationSet.EMPTY, change)
                .withOverridableOrganizations(borrower));
      }
      String marker = subject + " by " + names.size() + " members";
      results.add(coalition.createResult(OrganizationSet.EMPTY, createMarker(coalition, marker)));
      coalition.submitResults(results.toArray(TransactionResult[]::new));
      FaultyCluster.waitUntil("the bundle commits", () -> readMarker().contains(marker));
    }
  }

  /** Returns the write of a record of bank1, whose text shows that a forgery has committed. */
  private static KeyEntry createMarker(Coalition coalition, String text) {
    return coalition.createWrite(
        GrainKeys.buildSiteKey(coalition.getOrganizationId("bank1"), "marker"),
        new Site(text, "none", WeightUnit.LB, true).encode(),
        null);
  }

  private String readMarker() throws IOException {
    return cluster
        .queryGrain("bank1", "list_sites warehouse=bank1")
        .assertSuccess()
        .parseJson()
        .findValuesAsText("location")
        .toString();
  }

  private void waitForRewrite() throws Exception {
    String marker = readMarker();
    FaultyCluster.waitUntil("a rewrite commits", () -> !readMarker().equals(marker));
  }

  private Coalition createCoalition(List<String> names) throws IOException {
    return new Coalition(cluster.getDirectory().path(), names);
  }

  private CommandResult enforceLoan(int serial) {
    return cluster.invokeGrain("bank1", "enforce_loan" + loanArguments.get(serial));
  }

  private void decideDispute(String member, String decision) {
    commitCall(
        member,
        "decide_dispute bank=bank1 borrower=trader1 decision="
            + decision
            + loanArguments.get(RELEASED));
  }

  private String readHolding(String member, int serial) throws IOException {
    JsonNode receipt =
        cluster
            .queryGrain(member, "get_receipt warehouse=warehouse1 serial=" + serial)
            .assertSuccess()
            .parseJson();
    return receipt.findPath("holder").asText() + " " + receipt.findPath("status").asText();
  }

  private void signalPeers(List<String> members, String signal) throws Exception {
    for (String member : members) {
      cluster.signalNode(member + "-peer1", signal);
    }
  }

  private void commitCall(String member, String call) {
    cluster.invokeGrain(member, call).assertSuccess();
  }

  private void updateConfiguration(String change) throws Exception {
    cluster.updateConfiguration(change, directory.resolve(change.replace(' ', '-')), VOTERS);
  }
}
