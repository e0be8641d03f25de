package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.audit.TestNetwork.ALL_IDS;
import static org.wuhollow.audit.TestNetwork.BANK;
import static org.wuhollow.audit.TestNetwork.BARGE;
import static org.wuhollow.audit.TestNetwork.BUYER;
import static org.wuhollow.audit.TestNetwork.ELEVATOR;
import static org.wuhollow.audit.TestNetwork.SELLER;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SecretEvaluator.Payment;
import org.wuhollow.grain.model.Document;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Ruling;
import org.wuhollow.grain.model.TermsStatus;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ValidityFlag;

/** The current contract. A test has no key unless it stores one. */
class ConfidentialGrainInvariantsTest extends GrainInvariantsTest {
  private static final String DISPUTE = "dispute_loan bank=bank loan=L2";
  private static final String DECIDE = "decide_dispute bank=bank borrower=seller loan=L2 decision=";
  private static final String BUYER_ACCOUNT = "account/4/3/USD/main";
  private static final String SELLER_ACCOUNT = "account/4/2/USD/main";
  private static final List<Integer> PARTY_IDS = List.of(SELLER, BUYER, BANK);

  ConfidentialGrainInvariantsTest() {
    super(TestNetwork.createConfidential());
  }

  @Test
  void passesAttachedDocuments() throws IOException {
    String documents = " documents=a:" + "AB".repeat(32) + ",b.pdf:" + "12".repeat(32);
    network.commit(
        SELLER,
        "ship_lot shipper=barge shipment=B1 destination=elevator destination_site=ames"
            + RECEIPT
            + documents);
    network.commit(BARGE, "accept_shipment shipment=B1" + documents);
    network.commit(
        BUYER,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=200 commodity=corn quantity=1000 expires=9000 account=main");
    network.commit(BANK, "open_credit applicant=buyer beneficiary=seller credit=C1");
    String presentation =
        "present_documents bank=bank credit=C1 account=main shipper=barge shipment=B1";
    network.commit(SELLER, presentation + documents);
    network.commit(BANK, "decide_credit credit=C1 decision=refuse discrepancies=unsigned");
    network.commit(SELLER, presentation + " documents=c:" + "34".repeat(32));
    network.commit(BANK, "decide_credit credit=C1 decision=honor presentation=2");
    network.commit(
        ELEVATOR,
        "deliver_shipment shipper=barge shipment=B1 ticket=T2 serial=2 gross=1000" + documents);
    network.commit(BUYER, "transfer_receipt warehouse=elevator serial=2 to=seller");
    storePeer("only");
    assertThat(runAudit().failures()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void detectsARemovedOrReplacedDocument(int forgedCount) throws IOException {
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames ticket=T2 serial=2 owner=seller commodity=corn grade=2 gross=1 documents=a:"
            + "ab".repeat(32));
    String key = GrainKeys.buildReceiptKey(ELEVATOR, 2);
    Receipt forged =
        Receipt.decode(network.state.get(TestNetwork.CONTRACT_ID, key.getBytes(UTF_8)).value())
            .withHolding(Holding.ofHolder(BUYER))
            .withDocuments(
                Collections.nCopies(forgedCount, new Document("a", "cd".repeat(32), ELEVATOR)));
    TestNetwork.Draft draft =
        network.simulate(SELLER, "transfer_receipt warehouse=elevator serial=2 to=buyer");
    draft.writeValue(key, forged.encode(), List.of(BUYER));
    assertViolation(draft, "documents are not those that were attached");
  }

  @Test
  void namesTheMembersWhoseAmountsItChecked() throws IOException {
    network.commit(simulateSettlement());
    storePeer("only");
    assertThat(runAudit().formatText()).contains("amounts checked: of no member", "Audit passed");

    network.secrets.storePrivateKey(cluster.resolve("nodes/only"), SELLER);
    network.secrets.storePrivateKey(cluster.resolve("organizations/bank"), BANK);
    Files.writeString(network.secrets.storePrivateKey(cluster, BUYER), "damaged");
    assertThat(runAudit().formatText())
        .contains("amounts checked: of bank, seller\n", "3.key cannot be read", "Audit passed");
  }

  @Test
  void findsAWrongPriceOnlyWithTheKeyOfAReaderOfTheOffer() throws IOException {
    network.commit(forgeSettlement(BUYER, PARTY_IDS, "47.11"));
    storePeer("only");
    network.secrets.storePrivateKey(cluster, BANK);
    assertThat(runAudit().failures()).isEmpty();

    network.secrets.storePrivateKey(cluster, SELLER);
    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .contains("does not pay the seller")
        .doesNotContain("47", "50");
  }

  @Test
  void findsAPaymentThatAGuardCannotRead() throws IOException {
    network.commit(forgeSettlement(BUYER, List.of(SELLER, BUYER), "50.00"));
    storePeer("only");
    assertThat(runAudit().formatText()).contains("a guard of " + BUYER_ACCOUNT + " is no reader");
  }

  @Test
  void findsAPaymentThatARivalCanRead() throws IOException {
    assertViolation(
        forgeSettlement(BUYER, ALL_IDS, "50.00"), "not encrypted for exactly its parties");
  }

  @Test
  void findsAnArgumentOfAnotherWriter() throws IOException {
    assertViolation(forgeSettlement(SELLER, PARTY_IDS, "50.00"), "not the writer");
  }

  @Test
  void findsAnArgumentWithOtherDecimals() throws IOException {
    assertViolation(forgeSettlement(BUYER, PARTY_IDS, "5.000"), "the decimals of its currency");
  }

  @Test
  void findsADebitAndACreditOfDifferentValues() throws IOException {
    TestNetwork.Draft draft = simulateSettlement();
    var otherValue = network.secrets.sealValue(BUYER, PARTY_IDS, -1, new BigDecimal("51.00"));
    draft.payments.set(0, new Payment(draft.secretArguments.getFirst(), 0, BUYER_ACCOUNT, null));
    draft.payments.add(new Payment(otherValue, 0, null, SELLER_ACCOUNT));
    assertViolation(draft, "cash is not conserved");
  }

  @Test
  void findsACreditOfAnotherAccountOfTheSeller() throws IOException {
    TestNetwork.Draft draft = simulateSettlement();
    draft.writeValue(SELLER_ACCOUNT + 2, IntegerValues.encode(0), null);
    draft.payments.set(
        0, new Payment(draft.secretArguments.getFirst(), 0, BUYER_ACCOUNT, SELLER_ACCOUNT + 2));
    assertViolation(draft, "does not credit " + SELLER_ACCOUNT);
  }

  @Test
  void findsAWrongWrapOfOneReader() throws IOException {
    TestNetwork.Draft draft = simulateSettlement();
    TestSecrets.Sealed price = draft.secretArguments.getFirst();
    byte[] envelope = price.envelope().toByteArray();
    envelope[envelope.length - 1] ^= 1;
    setPrice(
        draft,
        new TestSecrets.Sealed(
            price.argumentIndex(),
            PARTY_IDS,
            price.units(),
            price.argument(),
            ByteString.copyFrom(envelope)));
    network.secrets.storePrivateKey(cluster, SELLER);
    network.secrets.storePrivateKey(cluster, BANK);
    assertViolation(
        draft,
        "organization 4 cannot decrypt a secret that names it as a reader, in a transaction of organization "
            + BUYER);
  }

  @Test
  void findsAnOfferThatItsBuyerDidNotEndorse() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, OFFER);
    draft.requiredIds = List.of(ELEVATOR, SELLER, BARGE);
    assertViolation(draft, "did not have to endorse");
  }

  @Test
  void findsPlainTextForASecretParameter() throws IOException {
    TestNetwork.Draft draft = network.simulate(SELLER, OFFER);
    draft.secretArguments.clear();
    assertViolation(draft, "is not encrypted");
  }

  @Test
  void findsASaleThatHidesARequestedCorrection() throws IOException {
    String cancel = "cancel_correction warehouse=elevator holder=seller correction=K1";
    network.commit(ELEVATOR, "request_correction serial=1 reason=typo correction=K1");
    network.commit(SELLER, cancel);
    network.commit(ELEVATOR, cancel);
    TestNetwork.Draft draft = simulateSettlement();
    network.commit(ELEVATOR, "request_correction serial=1 reason=typo correction=K2");
    network.commit(SELLER, OFFER);
    removeReads(draft);
    assertViolation(draft, "does not name its requested correction");
  }

  @Test
  void findsReversalsThatExceedTheirDeposit() throws IOException {
    TestNetwork.Draft deposit =
        network.simulate(BANK, "deposit_cash owner=buyer account=main amount=100");
    network.commit(deposit);
    String depositId = new String(deposit.keys.getLast().key(), UTF_8).split("/", -1)[5];
    for (String name : List.of("R1", "R2")) {
      network.commit(
          BANK,
          "request_reversal owner=buyer account=main amount=60 reason=typo reversal="
              + name
              + " deposit="
              + depositId);
    }
    TestNetwork.Draft draft = network.simulate(BUYER, "approve_reversal bank=bank reversal=R2");
    network.commit(BUYER, "approve_reversal bank=bank reversal=R1");
    removeReads(draft);
    network.secrets.storePrivateKey(cluster, BUYER);
    assertViolation(draft, "remainder does not fall");
  }

  private TestNetwork.Draft simulateSettlement() {
    network.commit(SELLER, OFFER);
    return network.simulate(BUYER, SETTLE);
  }

  private TestNetwork.Draft forgeSettlement(int writerId, List<Integer> readerIds, String price) {
    TestNetwork.Draft draft = simulateSettlement();
    setPrice(
        draft,
        network.secrets.sealValue(
            writerId,
            readerIds,
            draft.secretArguments.getFirst().argumentIndex(),
            new BigDecimal(price)));
    return draft;
  }

  private static void setPrice(TestNetwork.Draft draft, TestSecrets.Sealed price) {
    draft.secretArguments.set(0, price);
    draft.payments.set(0, new Payment(price, 0, BUYER_ACCOUNT, SELLER_ACCOUNT));
  }

  @Override
  List<Integer> listCollateralGuards() {
    return List.of(ELEVATOR, SELLER, BANK);
  }

  @Test
  void passesSharesAndADisputeUntilTheReleaseOfTheCollateral() throws IOException {
    commitLoanOfTwoShares();
    network.commit(SELLER, "repay_loan bank=bank loan=L2 amount=0.01");
    network.commit(SELLER, "repay_loan bank=bank loan=L2 release=1");
    network.commit(SELLER, DISPUTE);
    network.commit(BARGE, DECIDE + "bar");
    List.of(SELLER, BUYER, BARGE).forEach(id -> network.commit(id, DECIDE + "release"));
    network.commit(BANK, "release_pledge" + RECEIPT);
    network.commit(BANK, "deposit_cash owner=seller account=main amount=5");
    network.commit(SELLER, "repay_loan bank=bank loan=L2");
    storePeer("only");

    assertThat(runAudit().failures()).isEmpty();
    network.secrets.storePrivateKey(cluster, BANK);
    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void passesARepaymentOfZeroByVersionFour() throws IOException {
    network.selectGrainVersion(4);
    commitLoanOfTwoShares();
    network.commit(
        SELLER,
        "request_collateral_change bank=bank loan=L2 receipts=elevator/2,elevator/1 shares=0.001,100");
    network.commit(BANK, "approve_collateral_change borrower=seller loan=L2 amendment=1");
    network.commit(SELLER, "repay_loan bank=bank loan=L2 release=1");
    storePeer("only");
    network.secrets.storePrivateKey(cluster, BANK);

    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void passesAReleaseByAMajorityAndTheNextTransfer() throws IOException {
    commitLoanOfTwoShares();
    network.commit(SELLER, DISPUTE);
    List.of(ELEVATOR, BUYER, BARGE).forEach(id -> network.commit(id, DECIDE + "release"));
    network.commit(SELLER, "transfer_receipt to=buyer warehouse=elevator serial=2");
    storePeer("only");

    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void passesTheProtectionAndEnforcementOfALoanWithinOneMember() throws IOException {
    network.selectGrainVersion(4);
    network.commit(SELLER, "transfer_receipt to=bank to_customer=F1" + RECEIPT);
    network.commit(BANK, "open_account account=main owner=bank customer=F1");
    network.commit(
        BANK,
        "request_loan bank=bank loan=L2 receipts=elevator/1 principal=100 account=main maturity=1000 customer=F1");
    network.commit(BANK, "open_loan borrower=bank bank_account=main loan=L2");
    network.selectGrainVersion(5);
    network.commit(BANK, "protect_loan bank=bank borrower=bank loan=L2");
    network.timestampMs = 2_000;
    network.commit(BANK, "enforce_loan loan=L2");
    storePeer("only");

    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void findsTheReleaseOfAnUnpaidShareWithAPartysKey() throws IOException {
    commitLoanOfTwoShares();
    String key = "loan-terms/4/2/L2";
    TestNetwork.Draft draft = network.simulate(SELLER, "repay_loan bank=bank loan=L2 amount=52.49");
    byte[] terms =
        draft.keys.stream()
            .filter(access -> key.equals(new String(access.key(), UTF_8)))
            .map(access -> ((Change.Write) access.change()).value())
            .findFirst()
            .orElseThrow();
    LoanTerms repaid = LoanTerms.decode(terms);
    draft.writeValue(key, repaid.withRepaid(repaid.servicing().repaid(), 1).encode(), null);
    network.secrets.storePrivateKey(cluster, BANK);

    assertViolation(draft, "those whose shares are paid");
  }

  @ParameterizedTest
  @CsvSource({"1000, in its grace period", "1010, during its dispute", "1011, that is barred"})
  void findsAnEnforcementThatIgnoresTheBorrowersProtection(long timestampMs, String expectedMessage)
      throws IOException {
    commitLoanOfTwoShares();
    network.timestampMs = 1001;
    TestNetwork.Draft draft = network.simulate(BANK, "enforce_loan loan=L2");
    network.commit(SELLER, DISPUTE);
    network.commit(BARGE, DECIDE + "bar");
    removeReads(draft);
    draft.timestampMs = timestampMs;

    assertViolation(draft, expectedMessage);
  }

  @Test
  void findsARulingWithoutAMajority() throws IOException {
    commitLoans();
    network.commit(SELLER, DISPUTE);
    TestNetwork.Draft draft = network.simulate(BUYER, DECIDE + "bar");
    var vote = new Ruling.Vote(BUYER, Ruling.Decision.BAR);
    draft.writeValue(
        GrainKeys.buildRulingKey(BANK, SELLER, "L2"),
        new Ruling(vote.decision(), List.of(vote)).encode(),
        null);

    assertViolation(draft, "the decision has no majority");
  }

  /** Each share is 52.50, and the second receipt was pledged before the loan. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void passesTheReleaseOfAnEarlierPledgeToAFormerBank(int grainVersion) throws IOException {
    network.selectGrainVersion(grainVersion);
    commitLoanOfTwoShares();
    network.commit(SELLER, DISPUTE);
    Configuration.Builder next =
        network.genesis.getConfiguration().toBuilder()
            .removeOrganizations(BANK - 1)
            .removePeers(BANK - 1);
    next.getOrderersBuilder(0).setOrganizationId(BARGE);
    network.commitUpdate(next, TestNetwork.ALL_IDS.toArray(Integer[]::new));
    network.memberIds = List.of(ELEVATOR, SELLER, BUYER, BARGE);
    List.of(SELLER, BUYER, BARGE).forEach(id -> network.commit(id, DECIDE + "release"));
    if (grainVersion == 4) {
      network.selectGrainVersion(5);
      TestNetwork.Draft release = network.simulate(SELLER, "release_pledge" + RECEIPT);
      release.requiredIds = List.of(ELEVATOR, SELLER, BUYER, BARGE, GuardRule.MAJORITY_ID);
      assertThat(network.commit(release)).containsExactly(ValidityFlag.VALID);
    }
    storePeer("only");

    assertThat(runAudit().failures()).isEmpty();
  }

  private void commitLoanOfTwoShares() {
    network.commit(
        ELEVATOR,
        "issue_receipt site=ames owner=seller commodity=corn grade=2 gross=1000 ticket=T2 serial=2");
    network.commit(SELLER, "pledge_receipt bank=bank" + RECEIPT);
    network.commit(
        SELLER,
        "request_loan bank=bank loan=L2 receipts=elevator/2,elevator/1 principal=100 interest=5 account=main maturity=1000 arbiter=barge");
    network.commit(BANK, "open_loan borrower=seller bank_account=main loan=L2");
  }

  @Test
  void passesAPartialRepaymentOfSeveralSharesAfterARelease() throws IOException {
    commitLoanOfTwoShares();
    network.commit(SELLER, DISPUTE);
    List.of(ELEVATOR, BUYER, BARGE).forEach(id -> network.commit(id, DECIDE + "release"));
    network.commit(SELLER, "repay_loan bank=bank loan=L2 amount=99.99");
    network.commit(BANK, "deposit_cash owner=seller account=main amount=5");
    network.commit(SELLER, "repay_loan bank=bank loan=L2");
    storePeer("only");
    network.secrets.storePrivateKey(cluster, BANK);

    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void findsAReleaseThatDropsTheEarlierPledgeToAMember() throws IOException {
    commitLoanOfTwoShares();
    network.commit(SELLER, DISPUTE);
    List.of(ELEVATOR, BUYER).forEach(id -> network.commit(id, DECIDE + "release"));
    TestNetwork.Draft draft = network.simulate(BARGE, DECIDE + "release");
    String key = GrainKeys.buildReceiptKey(ELEVATOR, 1);
    Receipt freed = Receipt.decode(getWrittenValue(draft, key)).withStatus(TitleStatus.LIVE);
    draft.writeValue(key, freed.encode(), freed.holding().listOverridableGuards());

    assertViolation(draft, "a released receipt does not get its earlier holding");
  }

  @Test
  void findsAPartialRepaymentThatEndsAReleasedLoan() throws IOException {
    commitReleasedLoan();
    TestNetwork.Draft draft = network.simulate(SELLER, "repay_loan bank=bank loan=L2 amount=99.99");
    LoanTerms terms = LoanTerms.decode(getWrittenValue(draft, "loan-terms/4/2/L2"));
    draft.writeValue("loan-terms/4/2/L2", terms.withStatus(TermsStatus.PAID).encode(), null);
    draft.writeValue("loan/4/L2", new Loan(Loan.Status.REPAID, SELLER, "main").encode(), null);

    assertViolation(draft, "those whose shares are paid");
  }

  @Test
  void findsALastRepaymentThatLeavesAReleasedLoanOpen() throws IOException {
    commitReleasedLoan();
    network.commit(BANK, "deposit_cash owner=seller account=main amount=5");
    TestNetwork.Draft draft = network.simulate(SELLER, "repay_loan bank=bank loan=L2");
    LoanTerms terms = LoanTerms.decode(getWrittenValue(draft, "loan-terms/4/2/L2"));
    draft.writeValue("loan-terms/4/2/L2", terms.withStatus(TermsStatus.OPEN).encode(), null);
    draft.keys.removeIf(access -> new String(access.key(), UTF_8).equals("loan/4/L2"));

    assertViolation(draft, "those whose shares are paid");
  }

  @Test
  void findsARepaymentThatEndsThePledgeOfAReleasedReceipt() throws IOException {
    commitReleasedLoan();
    String key = GrainKeys.buildReceiptKey(ELEVATOR, 1);
    byte[] freed = getWrittenValue(network.simulate(BANK, "release_pledge" + RECEIPT), key);
    TestNetwork.Draft draft = network.simulate(SELLER, "repay_loan bank=bank loan=L2 amount=99.99");
    draft.writeValue(key, freed, List.of(SELLER));

    assertViolation(draft, "other receipts than the loan's collateral");
  }

  /** Only a release exempts a repayment from freeing the receipts whose shares it pays. */
  @Test
  void findsAPaidShareThatStaysPledgedAfterAMajoritysBar() throws IOException {
    commitLoanOfTwoShares();
    network.commit(SELLER, DISPUTE);
    List.of(ELEVATOR, SELLER, BUYER).forEach(id -> network.commit(id, DECIDE + "bar"));
    network.secrets.storePrivateKey(cluster, BANK);
    LoanTerms unpaid =
        LoanTerms.decode(
            getWrittenValue(
                network.simulate(SELLER, "repay_loan bank=bank loan=L2 amount=1"),
                "loan-terms/4/2/L2"));
    TestNetwork.Draft draft =
        network.simulate(SELLER, "repay_loan bank=bank loan=L2 amount=60 release=1");
    LoanTerms terms = LoanTerms.decode(getWrittenValue(draft, "loan-terms/4/2/L2"));
    draft.writeValue(
        "loan-terms/4/2/L2", unpaid.withRepaid(terms.servicing().repaid(), 0).encode(), null);
    draft.keys.removeIf(access -> new String(access.key(), UTF_8).startsWith("receipt/"));

    assertViolation(draft, "those whose shares are paid");
  }

  @Test
  void findsAHoldersReleaseOfAPledgeToAMember() throws IOException {
    commitReleasedLoan();
    String key = GrainKeys.buildReceiptKey(ELEVATOR, 1);
    TestNetwork.Draft release = network.simulate(BANK, "release_pledge" + RECEIPT);
    TestNetwork.Draft draft =
        network.simulate(SELLER, "redeem_receipt warehouse=elevator serial=2");
    draft.functionId = release.functionId;
    draft.arguments = release.arguments;
    draft.keys.clear();
    draft.writeValue(key, getWrittenValue(release, key), List.of(SELLER));

    assertViolation(draft, "the caller is not entitled to change it");
  }

  private void commitReleasedLoan() throws IOException {
    commitLoanOfTwoShares();
    network.commit(SELLER, DISPUTE);
    List.of(ELEVATOR, BUYER, BARGE).forEach(id -> network.commit(id, DECIDE + "release"));
    network.secrets.storePrivateKey(cluster, BANK);
  }

  private static byte[] getWrittenValue(TestNetwork.Draft draft, String key) {
    return draft.keys.stream()
        .filter(access -> key.equals(new String(access.key(), UTF_8)))
        .map(access -> ((Change.Write) access.change()).value())
        .findFirst()
        .orElseThrow();
  }
}
