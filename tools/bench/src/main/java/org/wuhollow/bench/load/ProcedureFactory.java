package org.wuhollow.bench.load;

import static org.wuhollow.bench.load.CallKind.ACCEPT_SHIPMENT;
import static org.wuhollow.bench.load.CallKind.CLOSE_CREDIT;
import static org.wuhollow.bench.load.CallKind.DECIDE_CREDIT;
import static org.wuhollow.bench.load.CallKind.DELIVER_SHIPMENT;
import static org.wuhollow.bench.load.CallKind.OPEN_CREDIT;
import static org.wuhollow.bench.load.CallKind.OPEN_LOAN;
import static org.wuhollow.bench.load.CallKind.PRESENT_DOCUMENTS;
import static org.wuhollow.bench.load.CallKind.REPAY_LOAN;
import static org.wuhollow.bench.load.CallKind.REQUEST_CREDIT;
import static org.wuhollow.bench.load.CallKind.REQUEST_LOAN;
import static org.wuhollow.bench.load.CallKind.SHIP_LOT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.wuhollow.bench.preload.Accounts;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.Serials;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.grain.model.Weights;

/**
 * Draws all steps of a procedure on one free receipt, whose holder owns accounts. Not thread-safe.
 */
final class ProcedureFactory {
  private static final String DEADLINE = "2100-01-01T00:00:00Z";
  private static final String INTEREST = "125.50";

  private final GrainRecords records;
  private final Population population;
  private final ReceiptTable table;
  private final Accounts accounts;
  private final StockEstimates stocks;
  private final WeightedSampler shippers;
  private final RandomGenerator random;

  ProcedureFactory(
      GrainRecords records,
      ReceiptTable table,
      Accounts accounts,
      StockEstimates stocks,
      WeightedSampler shippers,
      RandomGenerator random) {
    this.records = records;
    this.table = table;
    this.accounts = accounts;
    this.stocks = stocks;
    this.shippers = shippers;
    this.random = random;
    population = records.getPopulation();
  }

  List<Call> createLoan(int slot) {
    var draft = new Draft(slot);
    int borrower = draft.state.holder();
    int bank = accounts.drawOtherBank(random, borrower);
    draft.defineOrganization("borrower", borrower);
    draft.defineOrganization("bank", bank);
    draft.defineValue("loan", drawName());
    draft.defineValue("receipts", formatId(draft.warehouse) + "/" + draft.serial);
    draft.defineValue("principal", records.getPrice(slot).formatAmount());
    draft.defineValue("interest", INTEREST);
    draft.defineValue("maturity", DEADLINE);
    draft.defineValue("account", drawAccountName(borrower, bank));
    draft.defineValue("bank_account", GrainRecords.MAIN_ACCOUNT);
    draft.addStep(
        REQUEST_LOAN,
        borrower,
        List.of(bank),
        "bank",
        "loan",
        "receipts",
        "principal",
        "interest",
        "maturity",
        "account");
    List<Integer> guards = List.of(borrower, bank, draft.warehouse);
    draft.addStep(OPEN_LOAN, bank, guards, "borrower", "loan", "bank_account");
    draft.nextState = draft.state;
    draft.addStep(REPAY_LOAN, borrower, guards, "bank", "loan");
    return draft.steps;
  }

  List<Call> createLetterOfCredit(int slot) {
    var draft = new Draft(slot);
    int beneficiary = draft.state.holder();
    int account = accounts.drawBuyerAccount(random, beneficiary);
    int applicant = accounts.getOwner(account);
    int bank = accounts.getBank(account);
    draft.defineOrganization("beneficiary", beneficiary);
    draft.defineOrganization("applicant", applicant);
    draft.defineOrganization("bank", bank);
    draft.defineValue("credit", drawName());
    draft.defineValue("amount", records.getPrice(slot).formatAmount());
    draft.defineValue("commodity", population.getCommodity(population.getBalance(slot)).getName());
    draft.defineValue("quantity", Weights.formatWeight(draft.state.quantity()));
    draft.defineValue("expires", DEADLINE);
    draft.defineValue("decision", "honor");
    draft.defineValue("account", GrainRecords.getAccountName(account));
    List<Integer> parties = List.of(bank, applicant, beneficiary);
    draft.addStep(
        REQUEST_CREDIT,
        applicant,
        parties,
        "bank",
        "credit",
        "beneficiary",
        "amount",
        "commodity",
        "quantity",
        "expires",
        "account");
    draft.addStep(OPEN_CREDIT, bank, parties, "applicant", "beneficiary", "credit");
    draft.defineValue("account", drawAccountName(beneficiary, bank));
    draft.addStep(
        PRESENT_DOCUMENTS,
        beneficiary,
        List.of(bank, draft.warehouse),
        "bank",
        "credit",
        "account",
        "applicant",
        "warehouse",
        "serial");
    draft.addStep(
        DECIDE_CREDIT,
        bank,
        List.of(applicant, beneficiary, draft.warehouse),
        "credit",
        "decision");
    draft.nextState = draft.state.assignTo(applicant);
    draft.addStep(CLOSE_CREDIT, bank, List.of(), "credit");
    return draft.steps;
  }

  /** The new receipt at the destination is not used again. */
  List<Call> createShipment(int slot) {
    var draft = new Draft(slot);
    int holder = draft.state.holder();
    int shipper = shippers.drawValue(random);
    int balance = population.drawBalanceOfSameCommodity(random, population.getBalance(slot));
    int destination = population.getWarehouse(balance);
    stocks.recordIssue(balance, draft.state.quantity());
    draft.defineOrganization("shipper", shipper);
    draft.defineOrganization("destination", destination);
    draft.defineValue("destination_site", population.getSite(balance));
    draft.defineValue("shipment", drawName());
    draft.addStep(
        SHIP_LOT,
        holder,
        List.of(shipper),
        "warehouse",
        "serial",
        "shipper",
        "shipment",
        "destination",
        "destination_site");
    draft.addStep(ACCEPT_SHIPMENT, shipper, List.of(holder, draft.warehouse), "shipment");
    long serial = Serials.drawIssuedSerial(random);
    draft.defineValue("serial", Long.toString(serial));
    draft.defineValue("ticket", GrainRecords.getTicket(serial));
    draft.defineValue("gross", Weights.formatWeight(draft.state.quantity()));
    draft.addStep(
        DELIVER_SHIPMENT,
        destination,
        List.of(holder, shipper),
        "shipper",
        "shipment",
        "ticket",
        "serial",
        "gross");
    return draft.steps;
  }

  private String drawName() {
    return Long.toUnsignedString(random.nextLong(), Character.MAX_RADIX);
  }

  private String drawAccountName(int owner, int bank) {
    return GrainRecords.getAccountName(accounts.drawAccountAt(random, owner, bank));
  }

  private String formatId(int organization) {
    return Integer.toString(population.getMembers().getId(organization));
  }

  /** Collects steps, which take their arguments from the values that are defined so far. */
  private final class Draft {
    final List<Call> steps = new ArrayList<>();
    final Map<String, String> valuesByParameter = new HashMap<>();
    final int slot;
    final ReceiptState state;
    final int warehouse;
    final long serial;

    /** The slot's state after each further step. No other operation draws an unusable slot. */
    ReceiptState nextState;

    Draft(int slot) {
      this.slot = slot;
      state = table.getState(slot);
      nextState = state.markUnusable();
      warehouse = population.getWarehouse(population.getBalance(slot));
      serial = records.getSerials().getSerial(slot, state.generation());
      defineOrganization("warehouse", warehouse);
      defineValue("serial", Long.toString(serial));
    }

    void defineValue(String parameter, String value) {
      valuesByParameter.put(parameter, value);
    }

    void defineOrganization(String parameter, int organization) {
      defineValue(parameter, formatId(organization));
    }

    void addStep(CallKind kind, int caller, List<Integer> guards, String... parameters) {
      Map<String, String> arguments = new HashMap<>(valuesByParameter);
      arguments.keySet().retainAll(List.of(parameters));
      steps.add(new Call(kind, caller, arguments, 0, new Call.Effect(slot, nextState), guards));
    }
  }
}
