package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ALL_IDS;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BARGE;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.CONTRACT_ID;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;
import static org.wuhollow.audit.TestNetwork.SELLER;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.protocol.ValidityFlag;

/** The tests that apply to every version of the contract. */
abstract class GrainInvariantsTest extends AuditTestBase {
  private static final String RECEIPT_KEY = GrainKeys.buildReceiptKey(ELEVATOR, 1);
  private static final String REQUEST_LOAN =
      "request_loan bank=bank receipts=elevator/1 principal=100 interest=5 account=main maturity=1000 loan=";
  private static final String OPEN_LOAN = "open_loan borrower=seller bank_account=main loan=";
  static final String OFFER = "offer_trade buyer=buyer price=50 bank=bank account=main" + RECEIPT;
  static final String SETTLE =
      "settle_trade price=50 account=main quantity=1000 site=ames commodity=corn grade=2 unit=lb"
          + RECEIPT;

  GrainInvariantsTest(TestNetwork network) {
    super(network);
  }

  abstract List<Integer> listCollateralGuards();

  private Receipt getReceipt() {
    return Receipt.decode(network.state.get(CONTRACT_ID, RECEIPT_KEY.getBytes(UTF_8)).value());
  }

  void commitLoans() {
    network.commit(SELLER, REQUEST_LOAN + "L0");
    network.commit(SELLER, "withdraw_loan_request bank=bank loan=L0");
    network.commit(SELLER, REQUEST_LOAN + "L1");
    network.commit(BANK, OPEN_LOAN + "L1");
    network.commit(BANK, "deposit_cash owner=seller account=main amount=5");
    network.commit(SELLER, "repay_loan bank=bank loan=L1");
    network.commit(SELLER, "pledge_receipt bank=bank" + RECEIPT);
    network.commit(SELLER, REQUEST_LOAN + "L2");
    network.commit(BANK, OPEN_LOAN + "L2");
  }

  private void commitPresentation() {
    network.commit(
        BUYER,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=200 commodity=corn quantity=1000 expires=9000 account=main");
    network.commit(BANK, "open_credit applicant=buyer beneficiary=seller credit=C1");
    network.commit(SELLER, "present_documents bank=bank credit=C1 account=main" + RECEIPT);
    network.commit(BANK, "decide_credit credit=C1 decision=refuse discrepancies=unshipped");
    network.commit(
        SELLER,
        "ship_lot shipper=barge shipment=B1 destination=elevator destination_site=ames" + RECEIPT);
    network.commit(BARGE, "accept_shipment shipment=B1");
    network.commit(
        SELLER, "present_documents bank=bank credit=C1 account=main shipper=barge shipment=B1");
  }

  @Test
  void passesEveryOperationAndReportsAShortfall() throws IOException {
    commitLoans();
    network.timestampMs = 1001;
    network.commit(BANK, "enforce_loan loan=L2");
    network.commit(BANK, "transfer_receipt to=seller" + RECEIPT);
    network.commit(SELLER, OFFER);
    network.commit(SELLER, "cancel_offer" + RECEIPT);
    network.commit(SELLER, OFFER);
    network.commit(BUYER, SETTLE);
    network.commit(BUYER, "pledge_receipt bank=bank" + RECEIPT);
    network.commit(BANK, "release_pledge" + RECEIPT);
    network.commit(BUYER, "transfer_receipt to=seller" + RECEIPT);
    commitPresentation();
    network.commit(BANK, "decide_credit credit=C1 decision=honor presentation=2");
    network.commit(BANK, "close_credit credit=C1");
    network.commit(
        BUYER,
        "request_credit bank=bank credit=C2 beneficiary=seller amount=1 commodity=rye quantity=1 expires=9000 account=main");
    network.commit(BUYER, "withdraw_credit_request bank=bank credit=C2 beneficiary=seller");
    network.commit(BUYER, "accept_outturn shipper=barge shipment=B1 quantity=990");
    network.commit(
        ELEVATOR, "deliver_shipment shipper=barge shipment=B1 ticket=T2 serial=2 gross=990");
    network.commit(
        BUYER,
        "split_receipt warehouse=elevator serial=2 quantities=1,2 new_serials=100000000001,100000000002,100000000003");
    network.commit(BUYER, "merge_receipts warehouse=elevator serials=100000000001,100000000002");
    network.commit(BUYER, "redeem_receipt warehouse=elevator serial=100000000003 quantity=90");
    network.commit(SELLER, "withdraw_cash bank=bank account=main amount=0.5");
    network.commit(ELEVATOR, "adjust_stock site=ames commodity=corn measured=887.5 reason=count");
    storePeer("only");
    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings())
        .singleElement()
        .hasToString("shortfall at elevator/ames/corn: live receipts exceed the stock by 12.500");
    AuditOptions options =
        AuditOptions.of(cluster).withCheckpointDirectory(cluster.resolve("checkpoint"));
    Auditor.audit(options);
    AuditReport continued = Auditor.audit(options);
    assertThat(continued.checkpointHeight()).isEqualTo(network.blocks.size());
    assertThat(continued.warnings()).isEqualTo(report.warnings());
  }

  @Test
  void noCoalitionChangesARecordWithoutEachOfItsGuards() {
    commitLoans();
    network.commit(
        BUYER,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 commodity=corn quantity=1 expires=9000 account=main");
    network.commit(BANK, "open_credit applicant=buyer beneficiary=seller credit=C1");
    for (int serial : List.of(2, 3)) {
      network.commit(
          ELEVATOR,
          "issue_receipt site=ames owner=buyer commodity=corn grade=2 gross=1 ticket=T"
              + serial
              + " serial="
              + serial);
    }
    network.commit(
        BUYER,
        "ship_lot shipper=barge shipment=B1 destination=elevator destination_site=ames warehouse=elevator serial=3");
    network.commit(BARGE, "accept_shipment shipment=B1");
    Map<String, List<Integer>> guardsByKey = new TreeMap<>();
    guardsByKey.put("site/1/ames", List.of(ELEVATOR));
    guardsByKey.put("balance/1/ames/corn", List.of(ELEVATOR));
    guardsByKey.put("lot/1/T1", List.of(ELEVATOR));
    guardsByKey.put(RECEIPT_KEY, listCollateralGuards());
    guardsByKey.put(GrainKeys.buildReceiptKey(ELEVATOR, 2), List.of(ELEVATOR, BUYER));
    guardsByKey.put("account/4/3/USD/main", List.of(BANK, BUYER));
    guardsByKey.put("shipment/5/B1", List.of(BARGE, BUYER));
    guardsByKey.put("loan-terms/4/2/L2", List.of(BANK, SELLER));
    guardsByKey.put("loan/4/L2", List.of(BANK));
    guardsByKey.put("credit-terms/4/3/2/C1", List.of(BANK, BUYER, SELLER));
    guardsByKey.put("credit/4/C1", List.of(BANK));
    guardsByKey.forEach(
        (key, guards) -> {
          StateValue stored = network.state.get(CONTRACT_ID, key.getBytes(UTF_8));
          for (int absentId : ALL_IDS) {
            TestNetwork.Draft draft =
                network.simulate(BANK, "open_account owner=bank account=unused");
            draft.requiredIds = ALL_IDS.stream().filter(id -> id != absentId).toList();
            draft.creatorId = draft.requiredIds.getFirst();
            draft.keys.clear();
            draft.writeValue(key, stored.value(), null);
            assertThat(network.commit(draft))
                .as("%s without organization %d", key, absentId)
                .containsExactly(
                    guards.contains(absentId) ? ValidityFlag.GUARD_MISSING : ValidityFlag.VALID);
          }
        });
  }

  @Test
  void passesTwoTicketsWithOneCanonicalForm() throws IOException {
    String issue = "issue_receipt site=ames owner=buyer commodity=corn grade=2 gross=1 ticket=";
    network.commit(ELEVATOR, issue + "26.10 serial=2");
    network.commit(ELEVATOR, issue + "26.01 serial=3");
    storePeer("only");
    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void findsEnforcementBeforeMaturity() throws IOException {
    commitLoans();
    network.timestampMs = 1001;
    TestNetwork.Draft draft = network.simulate(BANK, "enforce_loan loan=L2");
    draft.requiredIds = Stream.concat(listCollateralGuards().stream(), Stream.of(BARGE)).toList();
    draft.timestampMs = 999;
    assertViolation(draft, "enforced before its maturity");
  }

  @Test
  void findsCreatedCash() throws IOException {
    network.commit(SELLER, OFFER);
    TestNetwork.Draft draft = network.simulate(BUYER, SETTLE);
    draft.writeValue("account/4/2/USD/main", IntegerValues.encode(5001), null);
    assertViolation(draft, "cash is not conserved");
  }

  @Test
  void findsADepositOfAnotherAmount() throws IOException {
    TestNetwork.Draft draft =
        network.simulate(BANK, "deposit_cash owner=seller account=main amount=1");
    draft.writeValue("account/4/2/USD/main", IntegerValues.encode(101), null);
    assertViolation(draft, "does not change by the argument amount");
  }

  @Test
  void findsASettlementWithoutItsCashLeg() throws IOException {
    network.commit(SELLER, OFFER);
    TestNetwork.Draft draft = network.simulate(BUYER, SETTLE);
    draft.removeCashChanges();
    assertViolation(draft, "does not pay the seller");
  }

  @Test
  void findsAnHonoredCreditWithoutPayment() throws IOException {
    commitPresentation();
    TestNetwork.Draft draft =
        network.simulate(BANK, "decide_credit credit=C1 decision=honor presentation=2");
    draft.removeCashChanges();
    assertViolation(draft, "does not pay the beneficiary");
  }

  @Test
  void findsASplitThatCreatesGrain() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, "split_receipt quantities=1" + RECEIPT);
    draft.writeValue(
        GrainKeys.buildReceiptKey(ELEVATOR, 9), getReceipt().encode(), List.of(SELLER));
    assertViolation(draft, "quantity is not conserved");
  }

  @Test
  void findsARedeemedReceiptThatReturns() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, "transfer_receipt to=buyer" + RECEIPT);
    draft.writeValue(RECEIPT_KEY, getReceipt().encode(), null);
    network.commit(SELLER, "redeem_receipt" + RECEIPT);
    assertViolation(draft, "it is final, but changes");
  }

  @Test
  void findsASecondPledge() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, "pledge_receipt bank=bank" + RECEIPT);
    draft.writeValue(
        RECEIPT_KEY,
        getReceipt().withHolding(Holding.ofPledge(SELLER, BARGE)).encode(),
        List.of(BARGE));
    network.commit(SELLER, "pledge_receipt bank=bank" + RECEIPT);
    assertViolation(draft, "pledged again");
  }

  @Test
  void findsATransferThatTheHolderDidNotSign() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, "transfer_receipt to=buyer" + RECEIPT);
    draft.creatorId = BUYER;
    draft.clientKeyId = BUYER;
    assertViolation(draft, "not entitled");
  }

  @Test
  void findsAMalformedRecord() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, "transfer_receipt to=buyer" + RECEIPT);
    draft.writeValue(RECEIPT_KEY, new byte[] {1, 99}, null);
    assertViolation(draft, RECEIPT_KEY + ": the data is truncated");
  }

  @Test
  void passesTheOperationsThatNeedTwoMembersConsent() throws IOException {
    commitLoans();
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=9 ticket=t-02 serial=2 memo=insured");
    network.commit(SELLER, "request_collateral_change bank=bank loan=L2 receipts=elevator/2");
    network.commit(BANK, "approve_collateral_change borrower=seller loan=L2 amendment=1");
    network.commit(BANK, "release_pledge" + RECEIPT);
    network.commit(SELLER, "repay_loan bank=bank loan=L2 amount=40");
    String requestReversal =
        "request_reversal owner=seller account=main amount=1 reason=typo reversal=";
    String requestCorrection =
        "request_correction serial=1 new_serial=3 commodity=rye quantity=7 reason=typo correction=";
    network.commit(BANK, requestReversal + 1);
    network.commit(BANK, requestReversal + 2);
    network.commit(BANK, "cancel_reversal bank=bank owner=seller reversal=1");
    network.commit(SELLER, "approve_reversal bank=bank reversal=2");
    network.commit(ELEVATOR, requestCorrection + 1);
    network.commit(SELLER, "cancel_correction warehouse=elevator holder=seller correction=1");
    network.commit(ELEVATOR, requestCorrection + 2);
    network.commit(SELLER, "approve_correction warehouse=elevator correction=2");
    for (String name : List.of("B1", "B2")) {
      network.commit(
          SELLER,
          "ship_lot shipper=barge destination=elevator destination_site=ames warehouse=elevator serial=3 shipment="
              + name);
    }
    network.commit(BARGE, "cancel_shipment shipper=barge shipment=B1");
    network.commit(BARGE, "accept_shipment shipment=B2");
    storePeer("only");
    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void findsAnOutturnThatTheHolderDidNotAccept() throws IOException {
    commitPresentation();
    network.timestampMs = 9000;
    network.commit(SELLER, "reclaim_documents bank=bank credit=C1");
    network.commit(SELLER, "accept_outturn shipper=barge shipment=B1 quantity=1");
    TestNetwork.Draft draft =
        network.simulate(
            ELEVATOR, "deliver_shipment shipper=barge shipment=B1 ticket=T2 serial=2 gross=1");
    network.commit(SELLER, "accept_outturn shipper=barge shipment=B1 quantity=2");
    removeReads(draft);
    assertViolation(draft, "neither within the tolerance nor accepted");
  }

  @Test
  void passesABankThatBuysForItselfFromASellerAtAnotherBank() throws IOException {
    network.commit(BARGE, "open_account owner=seller account=main");
    network.commit(BARGE, "open_account owner=bank account=nostro");
    network.commit(BARGE, "deposit_cash owner=bank account=nostro amount=100");
    network.commit(BANK, "open_account owner=bank account=clearing");
    network.commit(
        BANK, "set_correspondent bank=barge account=nostro bank_account=clearing limit=50");
    network.commit(
        SELLER, OFFER.replace("bank=bank", "bank=barge").replace("buyer=buyer", "buyer=bank"));
    network.commit(BANK, SETTLE + " bank=bank");
    storePeer("only");

    assertThat(Auditor.audit(AuditOptions.of(cluster)).failures()).isEmpty();
  }

  @Test
  void findsAPaymentBetweenBanksAboveTheLimit() throws IOException {
    String setLimit = "set_correspondent bank=barge account=nostro bank_account=main limit=";
    network.commit(BARGE, "open_account owner=seller account=main");
    network.commit(BARGE, "open_account owner=bank account=nostro");
    network.commit(BARGE, "deposit_cash owner=bank account=nostro amount=100");
    network.commit(BANK, setLimit + 50);
    network.commit(SELLER, OFFER.replace("bank=bank", "bank=barge"));
    network.commit(BUYER, SETTLE + " bank=bank");
    network.commit(BUYER, "transfer_receipt to=seller" + RECEIPT);
    network.commit(SELLER, OFFER.replace("bank=bank", "bank=barge"));
    TestNetwork.Draft draft = network.simulate(BUYER, SETTLE + " bank=bank");
    network.commit(BANK, setLimit + 49);
    removeReads(draft);
    network.secrets.storePrivateKey(cluster, BARGE);
    assertViolation(draft, "exceeds the limit of the buyer's bank");
  }

  @Test
  void findsAReversalThatTheOwnerDidNotApprove() throws IOException {
    network.commit(
        BANK, "request_reversal owner=buyer account=main amount=1 reason=typo reversal=R1");
    TestNetwork.Draft draft = network.simulate(BUYER, "approve_reversal bank=bank reversal=R1");
    draft.creatorId = BANK;
    draft.clientKeyId = BANK;
    assertViolation(draft, "not entitled to change the request");
  }

  @Test
  void findsACorrectionThatDiffersFromItsRequest() throws IOException {
    network.commit(
        ELEVATOR, "request_correction serial=1 new_serial=2 grade=3 reason=typo correction=K1");
    TestNetwork.Draft draft =
        network.simulate(SELLER, "approve_correction warehouse=elevator correction=K1");
    draft.writeValue(
        GrainKeys.buildReceiptKey(ELEVATOR, 2), getReceipt().encode(), List.of(SELLER));
    assertViolation(draft, "do not change as the warehouse requested");
  }

  @Test
  void findsAPartialRepaymentWithoutCash() throws IOException {
    commitLoans();
    TestNetwork.Draft draft = network.simulate(SELLER, "repay_loan bank=bank loan=L2 amount=40");
    draft.removeCashChanges();
    assertViolation(draft, "the borrower does not pay");
  }

  static void removeReads(TestNetwork.Draft draft) {
    draft.keys.removeIf(access -> access.change() == null);
    draft.keys.replaceAll(
        access ->
            new SimulationResult.KeyAccess(
                access.key(), SimulationResult.NOT_READ, access.change()));
  }
}
