package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;
import org.wuhollow.testsupport.ByteMutator;

/**
 * One member is honest and signs nothing after the opening. All others call any function, and write
 * or delete any record that it does not guard. It must lose only what it consented to, and once.
 */
class ForgeryPropertyTest {
  private static final int RUN_COUNT = 60;
  private static final int STEP_COUNT = 2_000;
  private static final int MAX_SEEN_VALUE_COUNT = 6;
  private static final Set<String> RETIRED_FUNCTIONS =
      Set.of("tender_repayment", "collect_repayment");
  private static final String AT = " warehouse=elevator serial=";
  private static final String LOAN =
      "seller request_loan bank=bank principal=1000 account=main maturity=2030-06-01T00:00:00Z";
  private static final String CREDIT =
      "buyer request_credit bank=bank beneficiary=seller amount=200 commodity=corn quantity=5000bu account=main expires=2030-06-01T00:00:00Z credit=";
  private static final String SHIP =
      "seller ship_lot destination=port destination_site=gulf shipper=barge shipment=";

  /** Leaves agreements of every kind pending, open, withdrawn and completed. */
  private static final List<String> OPENING_COMMANDS =
      List.of(
          "elevator register_site site=boone location=Iowa license=L3",
          "elevator issue_receipt site=ames owner=seller grade=2 ticket=T9 serial=9 commodity=corn gross=5000bu memo=insured",
          "elevator adjust_stock site=boone commodity=corn measured=1 reason=count",
          "other-bank open_account owner=bank account=main",
          "other-bank open_account owner=seller account=main",
          "other-bank deposit_cash owner=bank account=main amount=500",
          "bank set_correspondent bank=other-bank account=main bank_account=main limit=100",
          "seller offer_trade buyer=buyer bank=other-bank account=main price=100" + AT + 1,
          LOAN + " loan=L1 receipts=elevator/2",
          LOAN + " loan=L2 receipts=elevator/4",
          "bank open_loan borrower=seller loan=L2 bank_account=main",
          "seller repay_loan bank=bank loan=L2",
          LOAN + " loan=L3 receipts=elevator/7",
          "bank open_loan borrower=seller loan=L3 bank_account=main",
          "seller request_collateral_change bank=bank loan=L3 receipts=elevator/8",
          LOAN + " loan=L4 receipts=elevator/9",
          "seller withdraw_loan_request bank=bank loan=L4",
          "elevator issue_receipt site=ames owner=seller grade=2 ticket=T10 serial=10 commodity=corn gross=5000bu",
          LOAN + " loan=L5 receipts=elevator/10",
          "bank open_loan borrower=seller loan=L5 bank_account=main",
          "seller dispute_loan bank=bank loan=L5",
          SHIP + "B1" + AT + 3,
          SHIP + "B2" + AT + 4,
          "seller cancel_shipment shipper=barge shipment=B2",
          CREDIT + "C1",
          CREDIT + "C2",
          CREDIT + "C3",
          "buyer withdraw_credit_request bank=bank credit=C2 beneficiary=seller",
          "bank open_credit applicant=buyer beneficiary=seller credit=C1",
          "bank open_credit applicant=buyer beneficiary=seller credit=C3",
          "seller present_documents bank=bank credit=C1 account=main" + AT + 5,
          "seller present_documents bank=bank credit=C3 account=main" + AT + 6,
          "bank decide_credit credit=C3 decision=honor presentation=1",
          "buyer request_withdrawal bank=bank withdrawal=W1 account=main amount=3",
          "buyer request_withdrawal bank=bank withdrawal=W2 account=main amount=4",
          "buyer cancel_withdrawal bank=bank withdrawal=W2",
          "buyer request_withdrawal bank=bank withdrawal=W3 account=main amount=5",
          "bank decline_withdrawal owner=buyer withdrawal=W3",
          "bank freeze_account owner=seller account=main",
          "bank unfreeze_account owner=seller account=main",
          "bank set_withdrawal_policy confirmation=required owner=seller",
          LOAN + " loan=L6 receipts=elevator/9",
          "bank decline_loan borrower=seller loan=L6",
          CREDIT + "C4",
          "bank decline_credit applicant=buyer beneficiary=seller credit=C4",
          "elevator request_correction correction=K1 serial=4 reason=typo new_serial=40 quantity=1",
          "bank request_reversal reversal=R1 owner=buyer account=main amount=1 reason=typo");

  private static final List<String> COMMANDS =
      Stream.concat(
              OPENING_COMMANDS.stream(),
              Stream.of(
                  "buyer settle_trade price=100 account=main bank=bank"
                      + GrainTestBase.GOODS
                      + AT
                      + 1,
                  "buyer withdraw_cash bank=bank account=main amount=1",
                  "buyer transfer_cash bank=bank account=main to=seller to_account=main amount=1",
                  "bank confirm_withdrawal owner=buyer withdrawal=W1",
                  "seller cancel_offer" + AT + 1,
                  "seller redeem_receipt quantity=1" + AT + 9,
                  "seller transfer_receipt to=buyer" + AT + 9,
                  "buyer transfer_receipt to=seller" + AT + 6,
                  "seller split_receipt quantities=1" + AT + 9,
                  "seller merge_receipts warehouse=elevator serials=4,9",
                  "seller pledge_receipt bank=bank" + AT + 9,
                  "bank release_pledge" + AT + 9,
                  "barge accept_shipment shipment=B1",
                  "seller divert_shipment shipper=barge shipment=B3 destination=port destination_site=gulf",
                  "seller accept_outturn shipper=barge shipment=B1 quantity=1",
                  "port deliver_shipment shipper=barge shipment=B1 ticket=P1 serial=1 gross=1",
                  "port deliver_shipment shipper=barge shipment=B1 ticket=P1 serial=1 gross=5000bu",
                  "bank open_loan borrower=seller loan=L1 bank_account=main",
                  "seller repay_loan bank=bank loan=L3",
                  "seller dispute_loan bank=bank loan=L3",
                  "bank enforce_loan loan=L3",
                  "buyer decide_dispute bank=bank borrower=seller loan=L5 decision=bar",
                  "seller protect_loan bank=bank borrower=seller loan=L5",
                  "bank approve_collateral_change borrower=seller loan=L3 amendment=1",
                  "bank decide_credit credit=C1 decision=honor presentation=1",
                  "bank decide_credit credit=C3 decision=honor presentation=2",
                  "bank decide_credit credit=C1 decision=refuse discrepancies=late",
                  "seller present_documents bank=bank credit=C3 account=main" + AT + 4,
                  "seller reclaim_documents bank=bank credit=C1",
                  "bank close_credit credit=C3",
                  "seller approve_correction warehouse=elevator correction=K1",
                  "seller cancel_correction warehouse=elevator holder=seller correction=K1",
                  "buyer approve_reversal bank=bank reversal=R1",
                  "bank cancel_reversal bank=bank owner=buyer reversal=R1"))
          .toList();

  private static final List<String> LIST_REPORTS =
      List.of(
          "holdings",
          "holding_totals",
          "offers",
          "collateral",
          "search text=1",
          "search text=L",
          "search text=T",
          "accounts",
          "account_totals",
          "pending_actions",
          "loans",
          "loan_exposure",
          "credits",
          "shipments",
          "corrections",
          "reversals",
          "withdrawals",
          "correspondents");

  /** These can reject, since they cannot skip the record. */
  private static final List<String> RECORD_REPORTS =
      List.of(
          "daily_position warehouse=elevator",
          "receipt" + AT + 1,
          "receipt_history" + AT + 2,
          "provenance" + AT + 1,
          "successors" + AT + 3);

  private static final List<String> WORDS =
      COMMANDS.stream()
          .flatMap(command -> Arrays.stream(command.split(" ", -1)))
          .distinct()
          .toList();

  /**
   * Each is a function, the change of the member's cash in cents, and the titles lost and gained.
   */
  private static final Map<String, Set<String>> CONSENTS_BY_MEMBER =
      Map.of(
          "seller",
              Set.of(
                  "settle_trade 10000 [1] []",
                  "open_loan 100000 [2] []",
                  "approve_collateral_change 0 [8] [5000.00]",
                  "accept_shipment 0 [3] [5000.00]",
                  "deliver_shipment 0 [B1] [5000.00]"),
          "buyer", Set.of("decide_credit -20000 [] [5000.00]", "confirm_withdrawal -300 [] []"),
          "bank", Set.of("repay_loan 100000 [7] []", "repay_loan 100000 [10] []"));

  @ParameterizedTest
  @ValueSource(strings = {"seller", "buyer", "bank", "other-bank", "elevator", "barge", "port"})
  void honestMemberLosesOnlyWhatItConsentedTo(String member) {
    Set<String> usedConsents = new HashSet<>();
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      var run = new Run(member, seed);
      run.runSteps();
      usedConsents.addAll(run.usedConsents);
    }
    assertThat(usedConsents).isEqualTo(CONSENTS_BY_MEMBER.getOrDefault(member, Set.of()));
  }

  @Test
  void runsCommitEveryFunction() {
    Set<String> functions = new HashSet<>();
    for (int seed = 0; seed < RUN_COUNT; seed++) {
      var run = new Run("other-bank", seed);
      run.runSteps();
      functions.addAll(run.committedFunctions);
    }
    assertThat(functions)
        .containsExactlyInAnyOrderElementsOf(
            new GrainContract()
                .getDescriptor().functions().stream()
                    .filter(function -> !function.isQuery())
                    .map(ContractFunction::name)
                    .filter(name -> !RETIRED_FUNCTIONS.contains(name))
                    .toList());
  }

  /**
   * What a member has and owes.
   *
   * @param bushelsByTitle the titles in force that it holds, or that are pledged to it
   * @param issuedWeight the weight of the titles in force that it issued
   */
  private record Position(long cash, Map<String, String> bushelsByTitle, long issuedWeight) {}

  @Test
  void reportsGetPastMutatedRecords() {
    for (int seed = 0; seed < ByteMutator.scaleIterationCount(2); seed++) {
      new Run("seller", seed).runReportsOnMutatedRecords();
    }
  }

  private static final class Run extends GrainTestBase {
    private final List<Caller> callers =
        List.of(elevator, seller, buyer, bank, otherBank, port, barge);
    private final List<StateEntry> seenEntries = new ArrayList<>();
    private final Set<String> usedConsents = new HashSet<>();
    private final Set<String> committedFunctions = new HashSet<>();
    private final Organization member;
    private final int seed;
    private final Random random;
    private Position position = new Position(0, Map.of(), 0);

    Run(String memberName, int seed) {
      this.member = getCaller(memberName).organization();
      this.seed = seed;
      this.random = new Random(seed);
    }

    void commitOpening() {
      harness.setMinimumPeriods(new MinimumPeriods(1, 1));
      createOpeningState();
      IntStream.rangeClosed(2, 8).forEach(serial -> issueReceipt(serial, "corn", "5000bu"));
      OPENING_COMMANDS.forEach(command -> commitWords(command.split(" ", -1)));
    }

    /** Each record has a mutated value for one round of reports, and keeps it as a revision. */
    void runReportsOnMutatedRecords() {
      commitOpening();
      var mutator = new ByteMutator(random);
      for (StateEntry entry : harness.listEntries()) {
        byte[] value = mutator.mutateBytes(ByteString.copyFrom(entry.value())).toByteArray();
        writeRevision(new StateEntry(entry.key(), value, entry.guards()));
        for (Caller caller : List.of(seller, buyer, bank, elevator)) {
          assertThat(LIST_REPORTS)
              .allSatisfy(report -> assertThat(runReport(caller, report)).contains("rows"));
        }
        for (String report : RECORD_REPORTS) {
          Throwable failure = catchThrowable(() -> runReport(seller, report));
          if (failure != null) {
            assertThat(failure).as(report).isInstanceOf(ContractRejection.class);
          }
        }
        writeRevision(entry);
      }
      StateEntry receipt = harness.findEntry(RECEIPT_KEY).orElseThrow();
      writeRevision(new StateEntry(RECEIPT_KEY, new byte[] {9}, receipt.guards()));
      writeRevision(receipt);
      assertThat(runReport(seller, "receipt_history" + AT + 1)).contains("issue_receipt");
    }

    private void writeRevision(StateEntry entry) {
      harness.putEntry(entry);
      var write =
          new SimulationResult.KeyAccess(
              entry.key().getBytes(UTF_8), 1, new Change.Write(entry.value(), null));
      reportSource.recordTransaction(
          "transfer_receipt",
          new SimulationResult(List.of(write), List.of(), List.of(), List.of(), new byte[0]));
    }

    void runSteps() {
      commitOpening();
      shipToFormerMember();
      removeProtection("loan-terms/4/2/L5");
      seenEntries.addAll(harness.listEntries());
      position = computePosition();
      int maturityStep = random.nextInt(1 + (STEP_COUNT >> (seed % 8)));
      for (int step = 0; step < STEP_COUNT; step++) {
        if (step == maturityStep) {
          harness.setTime(Instant.parse("2030-06-02T00:00:00Z"));
        }
        if (random.nextInt(3) == 0) {
          forgeRandomRecord();
        } else {
          callRandomFunction();
        }
      }
    }

    private void shipToFormerMember() {
      Caller former = harness.addOrganization("former", Roles.WAREHOUSE);
      invoke(former, "register_site site=gulf location=Texas license=L4");
      issueReceipt(11, "corn", "5000bu");
      invoke(
          seller,
          "ship_lot destination=former destination_site=gulf shipper=barge shipment=B3" + AT + 11);
      invoke(barge, "accept_shipment shipment=B3");
      // Nobody can forge a record that a former member guards.
      harness.deleteEntry("site/" + former.organization().id() + "/gulf");
      harness.removeOrganization(former);
    }

    private void removeProtection(String key) {
      LoanTerms terms = LoanTerms.decode(harness.findEntry(key).orElseThrow().value());
      forgeRecord(
          key,
          new LoanTerms(
                  terms.status(),
                  terms.principal(),
                  terms.interest(),
                  terms.maturityMs(),
                  terms.account(),
                  terms.collateral(),
                  terms.servicing(),
                  terms.amendment(),
                  terms.requestTimeMs(),
                  null,
                  "")
              .encode());
    }

    private void forgeRandomRecord() {
      String key = drawItem(seenEntries).key();
      String type = key.substring(0, key.indexOf('/') + 1);
      StateEntry source =
          drawItem(seenEntries.stream().filter(entry -> entry.key().startsWith(type)).toList());
      if (harness.getGuards(key).contains(member.name())) {
        return;
      }
      if (random.nextInt(4) == 0) {
        harness.deleteEntry(key);
      } else {
        forgeRecord(
            key,
            source.value(),
            source.guards().stream().filter(id -> id != member.id()).toArray(Integer[]::new));
      }
    }

    private void callRandomFunction() {
      String[] words = drawItem(COMMANDS).split(" ", -1);
      for (int index = 0; index < words.length; index++) {
        if (index != 1 && random.nextInt(8) == 0) {
          words[index] = mutateWord(words[index]);
        }
      }
      if (words[0].equals(member.name())) {
        return;
      }
      try {
        commitWords(words);
      } catch (ContractRejection _) {
        return;
      }
      checkPosition(words);
    }

    private String mutateWord(String word) {
      String prefix = word.substring(0, word.indexOf('=') + 1);
      if (callers.stream().anyMatch(caller -> word.equals(prefix + caller.organization().name()))) {
        return prefix + drawItem(callers).organization().name();
      }
      return drawItem(WORDS.stream().filter(other -> other.startsWith(prefix)).toList());
    }

    private void commitWords(String[] words) {
      Caller caller = getCaller(words[0]);
      String[] arguments = Arrays.copyOfRange(words, 2, words.length);
      ContractHarness.Outcome outcome = harness.invoke(caller, words[1], arguments);
      committedFunctions.add(words[1]);
      for (SimulationResult.KeyAccess access : outcome.result().keys()) {
        if (access.change() instanceof Change.Write
            && !new String(access.key(), UTF_8).startsWith("account-debit/")) {
          StateEntry entry = harness.findEntry(new String(access.key(), UTF_8)).orElseThrow();
          assertThat(
                  new GrainRecordFormatter()
                      .formatValue(entry.key(), entry.value(), Integer::toString))
              .as(entry.key())
              .hasValueSatisfying(json -> DeclaredFields.assertDeclared(entry.key(), json));
          if (seenEntries.stream().filter(seen -> seen.key().equals(entry.key())).count()
              < MAX_SEEN_VALUE_COUNT) {
            seenEntries.add(entry);
          }
        }
      }
    }

    private void checkPosition(String[] words) {
      Position before = position;
      position = computePosition();
      String description = "seed " + seed + ": " + String.join(" ", words);
      assertThat(position.issuedWeight())
          .as(description)
          .isLessThanOrEqualTo(before.issuedWeight());
      List<String> lostTitles =
          subtractTitles(before, position)
              .map(title -> title.getKey().replaceFirst(".*/0*", ""))
              .toList();
      if (position.cash() < before.cash() || !lostTitles.isEmpty()) {
        String loss =
            words[1]
                + " "
                + (position.cash() - before.cash())
                + " "
                + lostTitles
                + " "
                + subtractTitles(position, before).map(Map.Entry::getValue).toList();
        assertThat(CONSENTS_BY_MEMBER.getOrDefault(member.name(), Set.of()))
            .as(description)
            .contains(loss);
        assertThat(usedConsents.add(loss))
            .as("%s uses a consent for the first time", description)
            .isTrue();
      }
    }

    private static Stream<Map.Entry<String, String>> subtractTitles(
        Position first, Position second) {
      return first.bushelsByTitle().entrySet().stream()
          .filter(title -> !second.bushelsByTitle().entrySet().contains(title));
    }

    private Position computePosition() {
      long cash = 0;
      long issuedWeight = 0;
      Map<String, String> bushelsByTitle = new TreeMap<>();
      for (StateEntry entry : harness.listEntries()) {
        KeySegments key = KeySegments.parse(entry.key());
        if (key.getType().equals("account") && key.getOrganizationId(2) == member.id()) {
          cash +=
              harness
                  .getSecretReader(getCaller(member.name()))
                  .findBalance(entry.key())
                  .orElseThrow()
                  .longValueExact();
        }
        TitleDocument title = decodeTitle(key, entry.value());
        if (title != null && title.holding().status().isInForce()) {
          issuedWeight += key.getOrganizationId(1) == member.id() ? title.quantity() : 0;
          boolean isLentAgainst =
              !title.holding().agreement().isEmpty() && title.holding().bankId() != member.id();
          if (entry.guards().contains(member.id())
              && !isLentAgainst
              && title.holding().status() != TitleStatus.PRESENTED) {
            bushelsByTitle.put(
                entry.key(),
                Weights.convertToBushels(
                        title.quantity(), title.goods().commodity(), title.goods().unit())
                    .toPlainString());
          }
        }
      }
      return new Position(cash, bushelsByTitle, issuedWeight);
    }

    private static @Nullable TitleDocument decodeTitle(KeySegments key, byte[] value) {
      if (key.getType().equals("receipt")) {
        Receipt receipt = Receipt.decode(value);
        return new TitleDocument(receipt.goods(), receipt.quantity(), receipt.holding(), _ -> {});
      }
      Shipment shipment = key.getType().equals("shipment") ? Shipment.decode(value) : null;
      return shipment == null
          ? null
          : new TitleDocument(shipment.goods(), shipment.quantity(), shipment.holding(), _ -> {});
    }

    private Caller getCaller(String name) {
      return callers.stream()
          .filter(caller -> caller.organization().name().equals(name))
          .findFirst()
          .orElseThrow();
    }

    private <T> T drawItem(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
