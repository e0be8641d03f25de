package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BARGE;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.CONTRACT_ID;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;
import static org.wuhollow.audit.TestNetwork.SELLER;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.SecretEvaluator.Payment;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;

/** Payments, account controls and customers. Customer A of seller holds the receipts 2 and 3. */
class CustomerInvariantsTest extends AuditTestBase {
  private static final String SECOND = " warehouse=elevator serial=2";
  private static final String PAY =
      "transfer_cash bank=bank account=main to=seller to_account=main amount=5 to_customer=A";
  private static final String WITHDRAW = "withdraw_cash bank=bank account=main amount=1";
  private static final String REQUEST_WITHDRAWAL =
      "request_withdrawal bank=bank account=main amount=2 withdrawal=";
  private static final String REQUEST_LOAN =
      "request_loan bank=bank receipts=elevator/2 principal=100 account=main maturity=1000 customer=A loan=";
  private static final String REQUEST_CREDIT =
      "request_credit bank=bank customer=B beneficiary=seller beneficiary_customer=A amount=20 commodity=corn quantity=1000 expires=9000 account=main credit=";

  CustomerInvariantsTest() {
    super(TestNetwork.createConfidential());
  }

  @BeforeEach
  void commitCustomers() {
    for (int serial = 2; serial <= 3; serial++) {
      network.commit(
          ELEVATOR,
          "issue_receipt site=ames owner=seller customer=A commodity=corn grade=2 gross=1000 ticket=T"
              + serial
              + " serial="
              + serial);
    }
    for (String customer : List.of("A", "B")) {
      network.commit(BANK, "open_account owner=seller account=main customer=" + customer);
      network.commit(
          BANK, "deposit_cash owner=seller account=main amount=100 customer=" + customer);
    }
  }

  @Test
  void passesPaymentsAndAccountControls() throws IOException {
    network.commit(BUYER, PAY);
    network.commit(BARGE, "open_account owner=seller account=main customer=A");
    network.commit(BARGE, "open_account owner=bank account=nostro");
    network.commit(BARGE, "deposit_cash owner=bank account=nostro amount=100");
    network.commit(BANK, "set_correspondent bank=barge account=nostro bank_account=main limit=50");
    network.commit(BUYER, PAY + " to_bank=barge");
    network.commit(BANK, PAY + " to_bank=barge");
    network.commit(BANK, "open_account owner=buyer account=savings");
    network.commit(
        BUYER, "transfer_cash bank=bank account=main to=buyer to_account=savings amount=1");
    network.commit(BANK, "freeze_account owner=seller customer=A account=main");
    network.commit(
        BANK,
        "request_reversal owner=seller customer=A account=main amount=1 reason=typo reversal=R1");
    network.commit(SELLER, "approve_reversal bank=bank reversal=R1 customer=A");
    network.commit(BANK, "unfreeze_account owner=seller customer=A account=main");
    network.commit(BANK, "set_withdrawal_policy confirmation=required");
    network.commit(BANK, "set_withdrawal_policy confirmation=none owner=seller");
    network.commit(SELLER, WITHDRAW + " customer=A");
    List.of("W1", "W2", "W3")
        .forEach(name -> network.commit(SELLER, REQUEST_WITHDRAWAL + name + " customer=B"));
    network.commit(BANK, "confirm_withdrawal owner=seller withdrawal=W1");
    network.commit(BANK, "decline_withdrawal owner=seller withdrawal=W2 reason=unusual");
    network.commit(SELLER, "cancel_withdrawal bank=bank withdrawal=W3 customer=B");

    assertAuditPasses();
  }

  @Test
  void passesTheDealsOfCustomers() throws IOException {
    network.commit(SELLER, REQUEST_LOAN + "L0");
    network.commit(BANK, "decline_loan borrower=seller loan=L0");
    network.commit(SELLER, REQUEST_LOAN + "L1");
    network.commit(BANK, "open_loan borrower=seller bank_account=main loan=L1");
    network.commit(SELLER, "repay_loan bank=bank loan=L1 customer=A");
    network.commit(SELLER, REQUEST_CREDIT + "C0");
    network.commit(BANK, "decline_credit applicant=seller beneficiary=seller credit=C0");
    network.commit(SELLER, REQUEST_CREDIT + "C1");
    network.commit(BANK, "open_credit applicant=seller beneficiary=seller credit=C1");
    network.commit(
        SELLER, "present_documents bank=bank credit=C1 account=main customer=A" + SECOND);
    network.commit(BANK, "decide_credit credit=C1 decision=honor");
    network.commit(
        SELLER,
        "offer_trade buyer=seller buyer_customer=A price=9 bank=bank account=main customer=B"
            + SECOND);
    network.commit(
        SELLER,
        "settle_trade price=9 account=main quantity=1000 site=ames commodity=corn grade=2 unit=lb customer=A"
            + SECOND);
    network.commit(
        SELLER, "merge_receipts warehouse=elevator serials=2,3 new_serial=100000000001 customer=A");
    network.commit(
        SELLER,
        "ship_lot shipper=barge shipment=B1 destination=elevator destination_site=ames warehouse=elevator serial=100000000001 customer=A");
    network.commit(BARGE, "accept_shipment shipment=B1");
    network.commit(
        ELEVATOR, "deliver_shipment shipper=barge shipment=B1 ticket=T4 serial=4 gross=2000");
    network.commit(
        ELEVATOR,
        "request_correction serial=4 new_serial=5 new_customer=B reason=typo correction=K1");
    network.commit(SELLER, "approve_correction warehouse=elevator correction=K1 customer=A");
    network.commit(
        SELLER, "transfer_receipt warehouse=elevator serial=5 customer=B to=buyer to_customer=Z");

    assertAuditPasses();
  }

  @Test
  void findsADebitOfAFrozenAccount() throws IOException {
    TestNetwork.Draft draft = network.simulate(BUYER, PAY);
    network.commit(BANK, "freeze_account owner=buyer account=main");
    renewRead(draft, "freeze/4/3/USD/main");
    assertViolation(draft, "it debits a frozen account");
  }

  @Test
  void findsADebitThatIgnoresFreezes() throws IOException {
    TestNetwork.Draft draft = network.simulate(BUYER, PAY);
    GrainInvariantsTest.removeReads(draft);
    assertViolation(draft, "without reading freeze/4/3/USD/main");
  }

  @Test
  void findsAWithdrawalWithoutTheRequiredConfirmation() throws IOException {
    TestNetwork.Draft draft = network.simulate(BUYER, WITHDRAW);
    network.commit(BANK, "set_withdrawal_policy confirmation=required");
    renewRead(draft, "withdrawal-policy/4/0");
    assertViolation(draft, "lacks the confirmation");
  }

  @Test
  void findsTheConfirmationOfACancelledWithdrawal() throws IOException {
    network.commit(BUYER, REQUEST_WITHDRAWAL + "W1");
    TestNetwork.Draft draft =
        network.simulate(BANK, "confirm_withdrawal owner=buyer withdrawal=W1");
    network.commit(BUYER, "cancel_withdrawal bank=bank withdrawal=W1");
    renewRead(draft, "withdrawal/4/3/W1");
    assertViolation(draft, "without being pending");
  }

  @Test
  void findsAPaymentToAnotherCustomer() throws IOException {
    TestNetwork.Draft draft = network.simulate(BUYER, PAY);
    String otherKey = "account/4/2/~C/USD/main";
    draft.writeValue(otherKey, new byte[Long.BYTES], null);
    draft.payments.set(
        0, new Payment(draft.secretArguments.getFirst(), 0, "account/4/3/USD/main", otherKey));
    assertViolation(draft, "between the accounts that it names");
  }

  @Test
  void findsAMergeOfTwoCustomersReceipts() throws IOException {
    TestNetwork.Draft draft =
        network.simulate(SELLER, "merge_receipts warehouse=elevator serials=2,3 customer=A");
    network.commit(SELLER, "transfer_receipt to=seller customer=A to_customer=B" + SECOND);
    GrainInvariantsTest.removeReads(draft);
    assertViolation(draft, "its holder changes");
  }

  @Test
  void findsASplitForAnotherCustomer() throws IOException {
    TestNetwork.Draft draft =
        network.simulate(
            SELLER,
            "split_receipt quantities=400 new_serials=100000000001,100000000002 customer=A"
                + SECOND);
    Receipt parent =
        Receipt.decode(
            network
                .state
                .get(CONTRACT_ID, GrainKeys.buildReceiptKey(ELEVATOR, 2).getBytes(UTF_8))
                .value());
    draft.writeValue(
        GrainKeys.buildReceiptKey(ELEVATOR, 100000000001L),
        parent
            .withRemainder(400_000)
            .withHolding(Holding.ofHolder(new Party(SELLER, "B")))
            .encode(),
        List.of(SELLER));
    assertViolation(draft, "another holder than the caller");
  }

  private void assertAuditPasses() throws IOException {
    storePeer("only");
    network.secrets.storePrivateKey(cluster, BANK);
    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.formatText()).doesNotContain("are not checked");
  }

  /** Makes the draft claim that it read the current version of {@code key}. */
  private void renewRead(TestNetwork.Draft draft, String key) {
    byte[] encodedKey = key.getBytes(UTF_8);
    long version = network.state.get(CONTRACT_ID, encodedKey).version();
    draft.keys.replaceAll(
        access ->
            Arrays.equals(access.key(), encodedKey)
                ? new SimulationResult.KeyAccess(encodedKey, version, access.change())
                : access);
  }
}
