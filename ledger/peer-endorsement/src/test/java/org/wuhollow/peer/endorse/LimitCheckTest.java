package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.within;
import static org.wuhollow.peer.endorse.LimitedNetwork.ALL_ROLES;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.ApprovalNotice;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.PreviewDigest;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.peer.contract.WalletContract;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.protocol.ValidityFlag;

/** Members 1 and 2 trade, 3 and 4 are their banks, and 4 is also the warehouse. */
class LimitCheckTest {
  private static final String CLERK = "1/clerk";
  private static final String MANAGER = "1/manager";
  private static final String PAY =
      "transfer_cash bank=3 account=main to=2 to_account=main amount=";
  private static final String WITHDRAW = "withdraw_cash bank=3 account=main amount=";
  private static final String OFFER =
      "offer_trade warehouse=4 serial=1 buyer=2 bank=3 account=main price_per_bushel=0.90";
  private static final String DEADLINE = "2031-01-01T00:00:00Z";
  private static final String OPEN_LOAN = "open_loan borrower=1 loan=L bank_account=main";

  /** Calls another contract, and hides the failure of that call. */
  private static final class RelayContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "relay",
          1,
          "AnyOf(1)",
          List.of(GuardRule.of("mark")),
          List.of(
              ContractFunction.ofTransaction(
                  "forward", RelayContract::forwardCall, "contract", "function")));
    }

    private static void forwardCall(ContractContext context) {
      try {
        var _ =
            context.callContract(
                context.getArguments().getText("contract"),
                context.getArguments().getText("function"),
                Map.of());
      } catch (RuntimeException e) {
        if (e instanceof ContractRejection) {
          throw e;
        }
      }
      context.put("mark", new byte[1]);
    }
  }

  private LimitedNetwork network;

  @BeforeEach
  void createRecords() {
    createNetwork(NetworkConfiguration.RULES_VERSION);
  }

  private void createNetwork(int rulesVersion) {
    network =
        new LimitedNetwork(
            List.of(new GrainContract(), new WalletContract(), new RelayContract()), rulesVersion);
    for (int owner = 1; owner <= 4; owner++) {
      network.commitCalls("3/admin", "open_account account=main owner=" + owner);
      network.commitCalls("4/admin", "open_account account=main owner=" + owner);
    }
    network.commitCalls("4/admin", "register_site site=ames location=Ames license=1");
    for (int serial = 1; serial <= 3; serial++) {
      network.commitCalls(
          "4/admin",
          "issue_receipt site=ames owner=1 commodity=corn grade=2 gross=56000 ticket=T%1$s serial=%1$s"
              .formatted(serial));
    }
    network.enrollIdentity(CLERK, "trader", "amount_limit=1000 approval_above=100");
    network.enrollIdentity(MANAGER, "trader", "amount_limit=500 approval_above=50");
  }

  @Test
  void queryListsItsDefaultPageUnderTheLowestRangeLimit() throws IOException {
    network.changeConfiguration(next -> next.getLimitsBuilder().setMaxRangeRows(1));

    assertThat(network.runQuery(CLERK, "identity.list_identities").path("identities"))
        .hasSizeGreaterThan(1);
  }

  @Test
  void paymentsCountOnceInTheirCurrency() {
    assertAmount("1", "12.34", PAY + "12.34");
    assertAmount("1", "5.00", WITHDRAW + "5");
    assertAmount("3", "7.00", "deposit_cash owner=1 account=main amount=7");
    network.commitCalls("3/admin", "open_account account=main owner=1 currency=JPY");
    assertAmount("1", "900", WITHDRAW + "900 currency=JPY");
    assertAmount(
        "3", "800.00", "set_correspondent bank=4 account=main bank_account=main limit=800");
    assertAmount("1", "20.00", PAY + "20 to_bank=4");
  }

  @Test
  void offerAndSettlementCountTheTotalPrice() {
    assertAmount(
        "1",
        "4470.00",
        "offer_trade warehouse=4 serial=1 buyer=2 bank=3 account=main price_per_bushel=4.47");
    assertAmount(
        "2",
        "4470.00",
        "settle_trade warehouse=4 serial=1 price=4470 bank=3 account=main quantity=56000 unit=lb commodity=corn grade=2 site=ames");
  }

  @Test
  void consentsCountForBothSides() {
    assertAmount("1", "30.00", "request_withdrawal bank=3 withdrawal=W account=main amount=30");
    assertAmount("3", "30.00", "confirm_withdrawal owner=1 withdrawal=W");
    assertAmount(
        "3", "40.00", "request_reversal reversal=R owner=1 account=main amount=40 reason=x");
    assertAmount("1", "40.00", "approve_reversal bank=3 reversal=R");
  }

  @Test
  void loanCountsAtEachStep() {
    assertAmount("1", "930.00", requestLoan("900") + " interest=30");
    assertAmount("3", "900.00", OPEN_LOAN);
    assertAmount("1", "100.00", "repay_loan bank=3 loan=L amount=100");
    assertAmount("1", "830.00", "repay_loan bank=3 loan=L");
  }

  @Test
  void creditCountsAtEachStep() {
    assertAmount(
        "2",
        "600.00",
        "request_credit bank=3 credit=C beneficiary=1 amount=600 commodity=corn quantity=56000 account=main expires="
            + DEADLINE);
    assertAmount("3", "600.00", "open_credit applicant=2 beneficiary=1 credit=C");
    assertAmount(
        "1", "600.00", "present_documents bank=3 credit=C account=main warehouse=4 serial=1");
    assertAmount("3", "600.00", "decide_credit credit=C decision=honor");
  }

  @Test
  void operationsOfOneTransactionAddUp() {
    assertAmount("1", "180.00", PAY + "60", WITHDRAW + "60", PAY + "60");
    assertRefusal(
        () -> network.commitCalls(CLERK, PAY + "60", PAY + "60"),
        Failure.Code.APPROVAL_REQUIRED,
        "the amount 120.00 exceeds approval_above 100");
  }

  @Test
  void otherContractsCountTheirSecretArguments() {
    assertAmount("1", "15.00", "wallet.quote_half amount=15 readers=2 note=x");
    assertAmount("2", "7.50", "wallet.accept_quote amount=7.50 readers=1");
  }

  @Test
  void permitCountsItsAmountAndItsFunction() {
    String[] calls = {"relay.forward contract=grain function=transfer_cash", "+" + PAY + "70"};
    assertAmount("1", "70.00", calls);
    network.enrollIdentity(CLERK, "trader", "functions=relay.forward");
    assertNotPermitted(() -> network.commitCalls(CLERK, calls), "may not call grain.transfer_cash");
    network.enrollIdentity(CLERK, "trader", "functions=relay.forward,grain.transfer_cash");
    network.commitCalls(CLERK, calls);
  }

  @Test
  void functionsBindEveryOperationAndNestedCall() {
    network.enrollIdentity(CLERK, "trader", "functions=transfer_cash,relay.forward");

    network.commitCalls(CLERK, PAY + "5000");
    assertNotPermitted(() -> network.commitCalls(CLERK, WITHDRAW + "1"), "withdraw_cash");
    assertNotPermitted(
        () -> network.commitCalls(CLERK, PAY + "1", WITHDRAW + "1"), "operations[1]");
    assertNotPermitted(
        () -> network.commitCalls(CLERK, "relay.forward contract=wallet function=peek_quote"),
        "may not call wallet.peek_quote");
  }

  @Test
  void simulationShowsTheAmountLimitButNeedsNoApproval() {
    Consumer<SignedProposal.Builder> simulation = signed -> signed.setIsSimulation(true);

    assertThat(network.runCalls(CLERK, "", simulation, PAY + "101").result().kind())
        .isEqualTo(ResultKind.EXECUTION);
    assertNotPermitted(() -> network.runCalls(CLERK, "", simulation, PAY + "1001"), "amount_limit");
  }

  @Test
  void enrollmentKeepsLimitsUnlessItNamesThem() {
    network.enrollIdentity(CLERK, "trader,bank", "");
    assertNotPermitted(() -> network.commitCalls(CLERK, PAY + "1001"), "amount_limit 1000");

    network.enrollIdentity(CLERK, "trader", "none");
    network.commitCalls(CLERK, PAY + "1001");
  }

  @Test
  void limitedIdentityCannotEnroll() {
    assertThat(
            network
                .runCalls(
                    CLERK, "", _ -> {}, "identity.enroll name=clerk public_key=00 limits=none")
                .rejectionMessage())
        .contains("only the organization's admin");
  }

  @Test
  void malformedLimitsAreRefused() {
    Map.of(
            "amount_limit=1e9", "amount_limit must be an amount",
            "amount_limit=-1", "amount_limit must be an amount",
            "amount_limit=1 amount_limit=2", "once each",
            "amount=1", "once each",
            "functions=transfer_cach", "no contract grain has a transaction transfer_cach",
            "functions=get_account", "no contract grain has a transaction get_account",
            "amount_limit=5 approval_above=5", "must be below amount_limit")
        .forEach(
            (limits, message) ->
                assertRefusal(
                    () -> network.enrollIdentity(CLERK, "trader", limits),
                    Failure.Code.INVALID_REQUEST,
                    message));
    assertRefusal(
        () -> network.enrollIdentity("1/farmer", "customer:A", "approval_above=1"),
        Failure.Code.INVALID_REQUEST,
        "confined");
  }

  @Test
  void otherMembersLearnNeitherLimitsNorRequests() throws IOException {
    String query = "identity.get_identity name=clerk organization=member1";
    assertThat(network.runQuery(CLERK, query).path("limits").asText())
        .isEqualTo("amount_limit=1000 approval_above=100");
    assertThat(network.runQuery("2/admin", query).has("limits")).isFalse();
    // Some length of the reference moves the text's end across a multiple of its block size.
    for (String reference = "r"; reference.length() <= 64; reference += "r") {
      assertThat(requestNotice(reference, PAY + "101").encryptedRequest())
          .hasSameSizeAs(requestNotice(reference, PAY + "1000.00").encryptedRequest());
    }
    String id = fileRequest("r", PAY + "101");
    assertThat(listPendingIds("2/admin")).isEmpty();
    assertRefusal(
        () -> network.runQuery("2/admin", "identity.get_approval id=" + id),
        Failure.Code.REJECTED,
        "does not exist");

    TransactionResult lifted = network.enrollIdentity(CLERK, "trader", "none");
    TransactionResult limited =
        network.enrollIdentity(
            CLERK,
            "trader",
            "functions=transfer_cash,withdraw_cash,settle_trade,offer_trade amount_limit=123456789");
    assertThat(limited.encode().size()).isCloseTo(lifted.encode().size(), within(1));
    assertThat(limited.encode().toStringUtf8()).doesNotContain("123456789", "transfer_cash");
  }

  @Test
  void approvalGivesTheResultThatOtherMembersCompute() throws IOException {
    String id = fileRequest("r", PAY + "300");

    assertThat(listPendingIds(MANAGER)).containsExactly(id);
    assertThat(requestNotice("r", PAY + "300"))
        .isEqualTo(requestNotice("r", PAY + "300").withoutRequest());
    assertThat(network.isResultReproduced(3, MANAGER, "r", id, PAY + "300")).isTrue();
  }

  @Test
  void approvalIsBoundToTheOperationAndItsReference() {
    String id = fileRequest("r", PAY + "300");

    String message = "another reference, function or argument";
    assertNotPermitted(() -> approveRequest(MANAGER, id, "r2", PAY + "300"), message);
    assertNotPermitted(() -> approveRequest(MANAGER, id, "", PAY + "300"), message);
    assertNotPermitted(() -> approveRequest(MANAGER, id, "r", PAY + "299"), message);
    assertNotPermitted(() -> approveRequest(MANAGER, id, "r", PAY + "300 memo=x"), message);
    assertNotPermitted(() -> approveRequest(MANAGER, id, "r", WITHDRAW + "300"), message);
    assertNotPermitted(
        () -> approveRequest(MANAGER, "0".repeat(32), "r", PAY + "300"), "no request");
    assertThat(fileRequest("r2", PAY + "300")).isNotEqualTo(id);
  }

  @Test
  void referenceHasThePendingRequestOfOnlyOneOperation() throws IOException {
    String concurrent = requestNotice("r", PAY + "301").encryptedRequest();
    String id = fileRequest("r", PAY + "300");

    assertRefusal(
        () -> network.runCalls(CLERK, "r", _ -> {}, PAY + "301"),
        Failure.Code.REFERENCE_REQUESTED,
        id);
    assertThat(storeRequest(CLERK, concurrent)).contains(id);

    network.enrollIdentity(CLERK, "trader", "");
    String afterVoiding = fileRequest("r", PAY + "301");
    assertThat(listPendingIds(MANAGER)).containsExactly(afterVoiding).doesNotContain(id);
    network.timeMs += LimitCheck.REQUEST_LIFETIME.toMillis();
    assertThat(fileRequest("r", PAY + "302")).isNotEqualTo(afterVoiding);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rotation", "activation", "colleague"})
  void pendingRequestKeepsItsReference(String event) {
    createNetwork(event.equals("activation") ? 4 : 5);
    String id = fileRequest("r", PAY + "300");
    if (event.equals("activation")) {
      network.changeConfiguration(next -> next.setRulesVersion(5));
    } else if (event.equals("rotation")) {
      network.addEncryptionKey();
    } else {
      ApprovalNotice notice =
          parseNotice(() -> network.runCalls(MANAGER, "r", _ -> {}, PAY + "300"));
      network.commitCalls(
          MANAGER, "identity.request_approval request=" + notice.encryptedRequest());
      network.enrollIdentity(MANAGER, "trader", "");
    }
    network.timeMs++;
    fileRequest("other", PAY + "301");

    assertRefusal(
        () -> network.runCalls(CLERK, "r", _ -> {}, PAY + "301"),
        Failure.Code.REFERENCE_REQUESTED,
        id);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void repeatAfterAKeyRotationFindsItsRequest(int rulesVersion) throws IOException {
    createNetwork(rulesVersion);
    String id = fileRequest("r", PAY + "300");
    network.addEncryptionKey();

    ApprovalNotice notice = requestNotice("r", PAY + "300");

    assertThat(notice.approvalId()).isEqualTo(id);
    assertThat(notice.encryptedRequest()).isEmpty();
    assertThat(listPendingIds(MANAGER)).containsExactly(id);
  }

  /** Each can use the others' references, so equal tags would confirm a guessed amount. */
  @Test
  void equalCallsOfTheMemberAndOfTwoCustomersHaveDifferentRequestTags() {
    network.enrollIdentity("1/first", "customer:A", "");
    network.enrollIdentity("1/second", "customer:B", "");

    assertThat(
            Stream.of("1/admin", "1/first", "1/second")
                .map(caller -> network.runCalls(caller, "r", _ -> {}, PAY + "5").result())
                .map(result -> result.secrets().requestTag()))
        .doesNotHaveDuplicates()
        .noneMatch(ByteString::isEmpty);
  }

  @Test
  void confinementNeedsRulesVersion4() {
    var enrollment =
        new Proposal(
            1,
            "admin",
            StateKeys.IDENTITY_CONTRACT_ID,
            0,
            Stream.of("farmer", "00", "trader, customer:A")
                .map(text -> Optional.of(ByteString.copyFromUtf8(text)))
                .toList(),
            ByteString.EMPTY,
            0,
            1);

    LimitCheck.checkEnrollment(enrollment, TestChain.createWithRulesVersion(4).getConfiguration());
    assertRefusal(
        () ->
            LimitCheck.checkEnrollment(
                enrollment, TestChain.createWithRulesVersion(3).getConfiguration()),
        Failure.Code.INVALID_REQUEST,
        "rules_version 3");
  }

  @Test
  void approverMustBeAnotherEntitledIdentityOfTheMember() {
    String id = fileRequest("r", PAY + "600");
    network.enrollIdentity("1/weigher", "warehouse", "");
    network.enrollIdentity("1/cashier", "trader", "functions=withdraw_cash");
    network.enrollIdentity("1/farmer", "customer:A", "");

    Map.of(
            CLERK,
            "cannot approve its own request",
            MANAGER,
            "exceeds amount_limit 500",
            "1/weigher",
            "the request stays pending",
            "1/cashier",
            "may not call grain.transfer_cash",
            "1/farmer",
            "confined",
            "2/admin",
            "no request")
        .forEach(
            (approver, message) ->
                assertNotPermitted(() -> approveRequest(approver, id, "r", PAY + "600"), message));
    approveRequest("1/admin", id, "r", PAY + "600");
  }

  @Test
  void requestExpiresAndIsRenewed() throws IOException {
    String stale = requestNotice("r", PAY + "300").encryptedRequest();
    String id = fileRequest("r", PAY + "300");
    network.timeMs += LimitCheck.REQUEST_LIFETIME.toMillis() - 1;
    approveRequest("1/admin", id, "r", PAY + "300");

    network.timeMs++;
    assertNotPermitted(() -> approveRequest("1/admin", id, "r", PAY + "300"), "expired");
    assertThat(listPendingIds(MANAGER)).isEmpty();
    assertThat(storeRequest(CLERK, stale)).contains("expired");

    assertThat(fileRequest("r", PAY + "300")).isEqualTo(id);
    assertThat(listPendingIds(MANAGER)).containsExactly(id);
    approveRequest(MANAGER, id, "r", PAY + "300");
  }

  @Test
  void revocationVoidsTheRequests() throws IOException {
    String id = fileRequest("r", PAY + "300");
    network.commitCalls("1/admin", "identity.revoke name=clerk");

    assertNotPermitted(() -> approveRequest(MANAGER, id, "r", PAY + "300"), "void");
    assertThat(listPendingIds(MANAGER)).isEmpty();
  }

  /** The approval's result does not name the requester, so validators get the real records. */
  @Test
  void revocationInvalidatesAnEndorsedApproval() throws Exception {
    TransactionResult enrollment = network.enrollIdentity(CLERK, "trader", "approval_above=100");
    approveRequest("1/admin", fileRequest("r", PAY + "300"), "r", PAY + "300");
    TransactionResult revocation = network.commitCalls("1/admin", "identity.revoke name=clerk");

    try (TestLedger ledger = TestLedger.openInMemory(new TestChain())) {
      ledger.commit(new TestTransaction(0, 10).setEnrollment("clerk", readRecord(enrollment)));
      assertThat(
              ledger.commit(
                  new TestTransaction(1, 10).setEnrollment("clerk", readRecord(revocation)),
                  new TestTransaction(2, 10).setReference("r").setCheckedHeight(1)))
          .containsExactly(ValidityFlag.VALID, ValidityFlag.IDENTITY_CHANGED);
    }
  }

  @Test
  void approvalAppliesOnlyThePreviewedEffects() throws IOException {
    String staleDigest = previewOffer();
    String id = fileOffer(staleDigest);
    approveRequest("1/admin", id, "r", OFFER);

    network.commitCalls("1/admin", "redeem_receipt warehouse=4 serial=1 quantity=28000");
    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> approveRequest("1/admin", id, "r", OFFER), () -> fileOffer(staleDigest))) {
      assertRefusal(call, Failure.Code.EFFECTS_CHANGED, "preview");
    }
    String newId = fileOffer(previewOffer());
    assertThat(listPendingIds(MANAGER)).containsExactly(newId).doesNotContain(id);
    assertNotPermitted(() -> approveRequest("1/admin", id, "r", OFFER), "replaced");
    approveRequest("1/admin", newId, "r", OFFER);
  }

  @Test
  void keyRotationLeavesAPreviewedRequestApprovable() {
    String id = filePreviewedCall(PAY + "300", previewCall(PAY + "300"));

    network.addEncryptionKey();

    approveRequest("1/admin", id, "r", PAY + "300");
  }

  @Test
  void laterPreviewReplacesThatOfARequestButARepeatWithoutOneDoesNot() {
    String id = fileOffer(previewOffer());
    network.commitCalls("1/admin", OFFER);
    network.commitCalls("1/admin", "cancel_offer warehouse=4 serial=1");

    assertThat(requestNotice("r", OFFER).encryptedRequest()).isEmpty();
    assertRefusal(
        () -> approveRequest("1/admin", id, "r", OFFER), Failure.Code.EFFECTS_CHANGED, "preview");
    assertThat(fileOffer(previewOffer())).isEqualTo(id);
    approveRequest("1/admin", id, "r", OFFER);
  }

  @Test
  void approvalFailsIfTheAmountHasRisen() {
    network.enrollIdentity("3/officer", "bank", "approval_above=100");
    network.commitCalls("1/admin", requestLoan("200"));
    ApprovalNotice notice =
        parseNotice(() -> network.runCalls("3/officer", "r", _ -> {}, OPEN_LOAN));
    network.commitCalls(
        "3/officer", "identity.request_approval request=" + notice.encryptedRequest());
    network.deleteGrainKey("loan-terms/3/1/L");
    network.commitCalls("1/admin", requestLoan("9000"));

    assertNotPermitted(
        () -> approveRequest("3/admin", notice.approvalId(), "r", OPEN_LOAN),
        "risen from 200.00 to 9000.00");
  }

  @Test
  void onlyARequestThatAPeerIssuedToTheCallerIsStored() {
    assertThat(storeRequest(MANAGER, requestNotice("r", PAY + "300").encryptedRequest()))
        .contains("not issued to this identity");
    // Any identity can have its peer encrypt a text of its choice for the member.
    TransactionResult oracle =
        network.commitCalls(CLERK, "wallet.quote_half amount=2 readers=1 note=forged");
    byte[] forged = oracle.secrets().findArgument(2).orElseThrow().encode().toByteArray();
    assertThat(storeRequest(CLERK, Base64.getEncoder().encodeToString(forged)))
        .contains("not issued to this identity");
    assertThat(storeRequest(CLERK, "!")).contains("not base64");
  }

  @Test
  void listOmitsARequestWhoseDecisionIsInAnOfflineBlock() throws IOException {
    fileRequest("decided", PAY + "300");
    String pendingId = fileRequest("pending", PAY + "300");
    network.references =
        new ReferenceChecker() {
          @Override
          public Failure checkReference(Proposal proposal, long height) {
            return isKnownAsTaken(proposal, height)
                ? Failure.newBuilder().setCode(Failure.Code.UNAVAILABLE).build()
                : null;
          }

          @Override
          public boolean isKnownAsTaken(Proposal proposal, long height) {
            return proposal.reference().toStringUtf8().equals("decided");
          }
        };

    assertThat(listPendingIds(MANAGER)).containsExactly(pendingId);
  }

  @Test
  void pagesListEachPendingRequestOnce() throws IOException {
    List<String> ids =
        List.of("a", "b", "c").stream()
            .map(
                reference -> {
                  network.timeMs++;
                  return fileRequest(reference, PAY + "300");
                })
            .toList();

    JsonNode first = network.runQuery(MANAGER, "identity.list_approvals limit=2");
    JsonNode second =
        network.runQuery(
            MANAGER, "identity.list_approvals after=" + first.path("next_after").asText());
    assertThat(first.findValuesAsText("id")).isEqualTo(ids.subList(0, 2));
    assertThat(second.findValuesAsText("id")).isEqualTo(ids.subList(2, 3));
    assertThat(second.has("next_after")).isFalse();
  }

  /** Commits the calls under a limit of exactly {@code amount}, after a lower one refused them. */
  private void assertAmount(String memberId, String amount, String... calls) {
    String caller = memberId + "/probe";
    BigDecimal lower = new BigDecimal(amount).subtract(new BigDecimal("0.01"));
    network.enrollIdentity(caller, ALL_ROLES, "amount_limit=" + lower);
    assertNotPermitted(
        () -> network.commitCalls(caller, calls), "the amount " + amount + " exceeds");
    network.enrollIdentity(caller, ALL_ROLES, "amount_limit=" + amount);
    network.commitCalls(caller, calls);
  }

  private static ClientRecord readRecord(TransactionResult result) throws IOException {
    return ClientRecord.parseFrom(((Change.Write) result.keys().getFirst().change()).value());
  }

  private String previewOffer() {
    return previewCall(OFFER);
  }

  private String previewCall(String call) {
    Map<String, String> arguments =
        Splitter.on(' ').withKeyValueSeparator('=').split(call.substring(call.indexOf(' ') + 1));
    return new PreviewDigest(
            List.of(
                new PreviewDigest.Call(
                    "grain", call.substring(0, call.indexOf(' ')), arguments, false)))
        .computeDigest(
            network.runCalls(CLERK, "", signed -> signed.setIsSimulation(true), call).result(), 0);
  }

  private String fileOffer(String previewDigest) {
    return filePreviewedCall(OFFER, previewDigest);
  }

  private String filePreviewedCall(String call, String previewDigest) {
    RequestFailure refusal =
        catchThrowableOfType(
            RequestFailure.class,
            () ->
                network.runCalls(
                    CLERK, "r", signed -> signed.setPreviewDigest(previewDigest), call));
    ApprovalNotice notice =
        ApprovalNotice.parseMessage(refusal.getFailure().getMessage()).orElseThrow(() -> refusal);
    assertThat(refusal.getFailure().getBindsPreview()).isTrue();
    network.commitCalls(CLERK, "identity.request_approval request=" + notice.encryptedRequest());
    return notice.approvalId();
  }

  private static String requestLoan(String principal) {
    return "request_loan bank=3 loan=L receipts=4/1 account=main maturity=%s principal=%s"
        .formatted(DEADLINE, principal);
  }

  private ApprovalNotice requestNotice(String reference, String call) {
    return parseNotice(() -> network.runCalls(CLERK, reference, _ -> {}, call));
  }

  private static ApprovalNotice parseNotice(ThrowingCallable run) {
    String message = assertRefusal(run, Failure.Code.APPROVAL_REQUIRED, "exceeds approval_above");
    return ApprovalNotice.parseMessage(message).orElseThrow();
  }

  private String fileRequest(String reference, String call) {
    ApprovalNotice notice = requestNotice(reference, call);
    network.commitCalls(CLERK, "identity.request_approval request=" + notice.encryptedRequest());
    return notice.approvalId();
  }

  /** Returns the rejection's message. */
  private String storeRequest(String caller, String encrypted) {
    return network
        .runCalls(caller, "", _ -> {}, "identity.request_approval request=" + encrypted)
        .rejectionMessage();
  }

  private void approveRequest(String approver, String id, String reference, String call) {
    assertThat(
            network
                .runCalls(approver, reference, signed -> signed.setApprovalId(id), call)
                .result()
                .kind())
        .isEqualTo(ResultKind.EXECUTION);
  }

  private List<String> listPendingIds(String caller) throws IOException {
    return network.runQuery(caller, "identity.list_approvals").findValuesAsText("id");
  }

  private static void assertNotPermitted(ThrowingCallable run, String expectedText) {
    assertRefusal(run, Failure.Code.NOT_PERMITTED, expectedText);
  }

  private static String assertRefusal(
      ThrowingCallable run, Failure.Code code, String expectedText) {
    RequestFailure refusal = catchThrowableOfType(RequestFailure.class, run);
    assertThat(refusal).as("a refusal with: " + expectedText).isNotNull();
    assertThat(refusal.getFailure().getMessage()).contains(expectedText);
    assertThat(refusal.getFailure().getCode()).isEqualTo(code);
    return refusal.getFailure().getMessage();
  }
}
