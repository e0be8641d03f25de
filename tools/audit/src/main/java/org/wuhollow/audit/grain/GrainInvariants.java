package org.wuhollow.audit.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.CheckQueue;
import org.wuhollow.audit.check.Finding;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.model.ContractInvariants;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.CallView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Organization;

/**
 * Checks the opening state and then every valid grain transaction. An invariant that holds at the
 * opening and across each transaction holds at every height, and a failure names its transaction.
 */
final class GrainInvariants implements ContractInvariants {
  private static final Set<String> IMMUTABLE_KEY_TYPES = Set.of("lot", "site", "memo");
  private static final String SUBJECT = "the grain transactions";
  private static final String JAR_CAVEAT =
      "; an approved JAR was in force, so either its code does that, or the endorsers forged the result";
  private static final int WEIGHT_SCALE = 3;
  private static final StateView NO_STATE = ReplayState.createEmpty();

  /** By {@code <warehouse>/<site>/<commodity>}: live receipts less stock, in thousandths. */
  private final Map<String, ConcurrentSum> shortfalls = new ConcurrentHashMap<>();

  private final Map<Integer, String> organizationNames = new HashMap<>();
  private final CheckQueue checks = CheckQueue.createOrdered();
  private final SecretOpener opener;
  private StateView state = NO_STATE;
  private Findings findings = new Findings();
  private @Nullable ContractDefinition contract;
  private List<Organization> members = List.of();
  private CommodityInvariant commodities = new CommodityInvariant(Set.of());
  private boolean isOpeningChecked;
  private boolean isVersionOne;
  private boolean hasDisputes;

  GrainInvariants(SecretOpener opener) {
    this.opener = opener;
  }

  @Override
  public void saveTo(DataOutputStream output) throws IOException {
    output.writeBoolean(isOpeningChecked);
    RecordStream.writeEntries(
        output,
        shortfalls,
        (stockName, shortfall) ->
            new FieldWriter()
                .writeBytes(stockName.getBytes(UTF_8))
                .writeBytes(shortfall.getValue().toByteArray()));
  }

  @Override
  public void loadFrom(DataInputStream input) throws IOException {
    isOpeningChecked = input.readBoolean();
    RecordStream.readEntries(
        input,
        entry -> {
          String name = entry.readText();
          byte[] sum = entry.readBytes();
          require(sum.length > 0, "a shortfall has no value");
          shortfalls.put(name, new ConcurrentSum(new BigInteger(sum)));
        });
  }

  @Override
  public void onStart(StateView state, Findings findings) {
    this.state = state;
    this.findings = findings;
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    // Queued checks must use the table of their own height.
    checks.awaitChecks();
    commodities = CommodityInvariant.of(configuration);
    members = configuration.getOrganizationsList();
    configuration
        .getOrganizationsList()
        .forEach(
            organization -> organizationNames.put(organization.getId(), organization.getName()));
    for (ContractDefinition definition : configuration.getContractsList()) {
      if (definition.getName().equals(GrainModel.CONTRACT_NAME)) {
        if (!isOpeningChecked) {
          isOpeningChecked = true;
          state.forEachRowInParallel(definition.getId(), this::checkOpeningRecord);
        }
        contract = definition;
        isVersionOne = GrainVersions.isVersionOne(definition);
        hasDisputes = GrainVersions.hasDisputes(definition);
      }
    }
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    CallView.splitCalls(validated, state)
        .forEach(call -> checkCall(call.validated(), call.state()));
  }

  private void checkCall(ValidatedTransaction validated, StateView stateAfter) {
    Transaction transaction = validated.transaction();
    if (contract == null
        || transaction == null
        || !validated.verdict().isValid()
        || transaction.proposal().contractId() != contract.getId()) {
      return;
    }
    int functionId = transaction.proposal().functionId();
    if (functionId >= contract.getFunctionsCount()) {
      findings.addFailure(validated, SUBJECT, "the grain contract has no function " + functionId);
      return;
    }
    boolean needsState =
        Effects.needsState(validated.changes())
            || AccountControlInvariant.needsState(Objects.requireNonNull(transaction.result()));
    var effects =
        new Effects(
            transaction.proposal(),
            Objects.requireNonNull(transaction.result()),
            contract.getFunctions(functionId),
            members,
            isVersionOne,
            hasDisputes,
            needsState ? stateAfter : NO_STATE,
            opener);
    boolean isJar = !contract.getCodeHash().isEmpty();
    if (needsState) {
      reportViolation(validated, effects, isJar);
    } else {
      checks.submitCheck(() -> reportViolation(validated, effects, isJar));
    }
  }

  private void reportViolation(ValidatedTransaction validated, Effects effects, boolean isJar) {
    if (!GrainVersions.isModeled(effects.function)) {
      reportAddedFunction(validated, effects);
      return;
    }
    findViolation(() -> checkTransaction(validated, effects))
        .ifPresent(
            message ->
                findings.addFailure(
                    validated,
                    SUBJECT,
                    effects.function.getName()
                        + " breaks a grain invariant: "
                        + message
                        + (isJar ? JAR_CAVEAT : "")));
  }

  /** The members approved the function's code, so whatever it does breaks no rule. */
  private void reportAddedFunction(ValidatedTransaction validated, Effects effects) {
    String name = effects.function.getName();
    findings.addWarning(
        null,
        "the calls of "
            + name
            + " are not checked against the grain invariants, since the audit does not know that function");
    findViolation(() -> checkConservation(validated, effects))
        .ifPresent(
            message ->
                findings.addWarning(
                    SUBJECT + " of organization " + effects.proposal.organizationId(),
                    new Finding(
                        null,
                        validated.height(),
                        "transaction %s: in %s, %s".formatted(validated.index(), name, message))));
  }

  @Override
  public void awaitChecks() {
    checks.awaitChecks();
  }

  @Override
  public void onFinish(long height) {
    checks.awaitChecks();
    new TreeMap<>(shortfalls)
        .forEach(
            (stockName, sum) -> {
              BigInteger shortfall = sum.getValue();
              if (shortfall.signum() > 0) {
                String[] parts = stockName.split("/", 2);
                findings.addWarning(
                    "the shortfalls of organization " + parts[0],
                    new Finding(
                        null,
                        null,
                        "shortfall at %s/%s: live receipts exceed the stock by %s"
                            .formatted(
                                organizationNames.getOrDefault(Integer.valueOf(parts[0]), parts[0]),
                                parts[1],
                                new BigDecimal(shortfall, WEIGHT_SCALE).toPlainString())));
              }
            });
  }

  private void addChanges(ValidatedTransaction validated, Effects effects) {
    int contractId = effects.proposal.contractId();
    for (AppliedChange change : validated.changes()) {
      if (change.contractId() == contractId) {
        String key = new String(change.key(), UTF_8);
        try {
          effects.addChange(key, change.before(), change.after());
        } catch (BadDataException e) {
          throw new BadDataException(key + ": " + e.getMessage());
        }
      }
    }
    effects.liveQuantityDeltas.forEach(this::addShortfall);
    effects.stockDeltas.forEach((stockName, delta) -> addShortfall(stockName, -delta));
    effects.result.secrets().payments().forEach(effects::addPayment);
  }

  private void checkConservation(ValidatedTransaction validated, Effects effects) {
    addChanges(validated, effects);
    CashInvariant.requireConservation(effects);
    require(effects.liveQuantityDeltas.equals(effects.stockDeltas), "quantity is not conserved");
  }

  private void checkTransaction(ValidatedTransaction validated, Effects effects) {
    addChanges(validated, effects);
    for (Effects.Change change : effects.otherChanges) {
      boolean isImmutable = IMMUTABLE_KEY_TYPES.contains(change.getKeyType());
      require(!isImmutable || change.before() == null, change.key() + " is recorded twice");
    }
    CashInvariant.check(effects);
    TitleInvariant.check(effects);
    StockInvariant.check(effects);
    ShippingInvariant.check(effects);
    CorrectionInvariant.check(effects);
    LoanInvariant.check(effects);
    CreditInvariant.check(effects);
    AccountControlInvariant.check(effects);
    commodities.check(effects);
    DocumentInvariant.check(effects);
  }

  private void checkOpeningRecord(byte[] encodedKey, StateValue value) {
    String key = new String(encodedKey, UTF_8);
    findViolation(
            () -> {
              if (key.startsWith("receipt/")) {
                GrainRecords.Title receipt = GrainRecords.decodeTitle(value, true);
                TitleInvariant.checkRecord(receipt, value);
                commodities.requireListed(receipt.goods().commodity());
                addShortfall(
                    receipt.goods().buildStockName(parseWarehouseId(key)),
                    receipt.getLiveQuantity());
              } else if (key.startsWith("shipment/")) {
                TitleInvariant.checkRecord(GrainRecords.decodeTitle(value, false), value);
              } else if (key.startsWith("account/") || key.startsWith("balance/")) {
                long amount = GrainRecords.decodeInteger(value);
                require(amount >= 0, "it is negative");
                if (key.startsWith("balance/")) {
                  addShortfall(key.substring("balance/".length()), -amount);
                }
              }
            })
        .ifPresent(
            message ->
                findings.addFailure(
                    "the initial state",
                    new Finding(
                        null,
                        0L,
                        "the initial state breaks a grain invariant: " + key + ": " + message)));
  }

  private static String parseWarehouseId(String receiptKey) {
    return Integer.toString(
        Integer.parseInt(receiptKey, "receipt/".length(), receiptKey.lastIndexOf('/'), 10));
  }

  private void addShortfall(String stockName, long delta) {
    // computeIfAbsent can lock a bin also for a present key.
    ConcurrentSum sum = shortfalls.get(stockName);
    if (sum == null) {
      sum = shortfalls.computeIfAbsent(stockName, _ -> new ConcurrentSum(BigInteger.ZERO));
    }
    sum.addAmount(delta);
  }

  /** A record's guards can write any bytes, so every failure to parse one is a violation too. */
  private static Optional<String> findViolation(Runnable check) {
    try {
      check.run();
      return Optional.empty();
    } catch (BadDataException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (ArithmeticException | NumberFormatException | IndexOutOfBoundsException e) {
      return Optional.of("a key, value or argument is malformed or overflows: " + e.getMessage());
    }
  }
}
