package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.CheckQueue;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.RunStore;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.CallView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Organization;

/**
 * Checks the secrets and payments of every contract's valid transactions, as far as the keys in the
 * audited directory open them. No finding states an amount, so a report can go to any member.
 */
public final class SecretChecker implements AuditObserver {
  private static final String SUBJECT = "the confidential transactions";
  private static final int ITEMS_PER_WEIGHT = 4;

  private final SecretOpener opener;
  private final RunStore store;
  private final @Nullable AmountsFile amounts;
  private final AccountSums sums;
  private final Findings findings;
  private final BalanceComparison comparison;

  /** By organization ID. Like {@link #sums}, it is complete only while no check is pending. */
  private final Map<Integer, PaymentTotal> totals = new HashMap<>();

  private final CheckQueue valueChecks = CheckQueue.createParallel(ForkJoinPool.commonPool());
  private final CheckQueue paymentChecks = CheckQueue.createOrdered();
  private final Map<Integer, ContractDefinition> contractsById = new HashMap<>();
  private final SortedSet<String> checkedMembers = new TreeSet<>();
  private List<Organization> members = List.of();
  private boolean hasPendingPayments;
  private StateView state = ReplayState.createEmpty();

  /** {@code store} takes the accounts' sums that do not fit the heap, and those of a checkpoint. */
  public SecretChecker(
      SecretOpener opener, RunStore store, Findings findings, @Nullable AmountsFile amounts) {
    this.amounts = amounts;
    this.opener = opener;
    this.store = store;
    this.findings = findings;
    sums = new AccountSums(new ReplayState(store));
    comparison = new BalanceComparison(findings);
  }

  /** Implements {@link PaymentSums}, for several threads at once. */
  public Optional<BigInteger> findSum(int contractId, ByteString accountKey) {
    synchronized (paymentChecks) {
      if (hasPendingPayments) {
        paymentChecks.awaitChecks();
        hasPendingPayments = false;
      }
    }
    return sums.findSum(contractId, accountKey);
  }

  public RunStore getStore() {
    return store;
  }

  /** Call this before the first block, which follows {@code startHeight}. */
  public void addBalanceIndex(PeerLedger peer, long startHeight) throws IOException {
    comparison.addRuns(peer.name(), BalanceRun.readRuns(peer, findings), startHeight);
    comparison.setTotals(startHeight, totals);
  }

  /** Checks what needs no key: the checksums, the order of keys and the filters. */
  public static void verifyBalanceIndex(PeerLedger peer, Findings findings) throws IOException {
    var _ = BalanceRun.readRuns(peer, findings);
  }

  /** Returns the members all of whose amounts were decrypted. It follows {@link #onFinish}. */
  public List<String> listCheckedMembers() {
    return List.copyOf(checkedMembers);
  }

  /** It follows {@link #flushChanges}. */
  public void saveTo(DataOutputStream output) throws IOException {
    opener.savePublicKeys(output);
    RecordStream.writeEntries(
        output,
        totals,
        (id, total) ->
            new FieldWriter()
                .writeUvarint(id)
                .writeBytes(total.weightedSum().toByteArray())
                .writeUvarint(total.unreadableCount()));
    store.saveRuns(output);
  }

  public void loadFrom(DataInputStream input, RunStore.InitialStateLocator locator)
      throws IOException {
    opener.loadPublicKeys(input);
    RecordStream.readEntries(
        input,
        entry -> {
          int id = entry.readInt();
          totals.put(
              id,
              new PaymentTotal(
                  new BigInteger(entry.readBytes(1, Integer.MAX_VALUE)), entry.readUvarint()));
        });
    store.loadRuns(input, locator);
  }

  @Override
  public void onStart(StateView state, Findings unused) {
    this.state = state;
    opener.getReadErrors().forEach(message -> findings.addWarning(null, message));
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    // A pending check must not see a key that was listed only after its block.
    awaitChecks();
    opener.addPublicKeys(configuration);
    if (configuration.getRulesVersion() >= Secrets.MIN_RULES_VERSION) {
      members = configuration.getOrganizationsList();
      configuration
          .getContractsList()
          .forEach(contract -> contractsById.put(contract.getId(), contract));
    }
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    var opened = new OpenedAmounts(opener);
    CallView.splitCalls(validated, state).forEach(call -> checkCall(call.validated(), opened));
  }

  private void checkCall(ValidatedTransaction validated, OpenedAmounts opened) {
    Transaction transaction = validated.transaction();
    if (transaction == null || !validated.verdict().isValid()) {
      return;
    }
    ContractDefinition contract = contractsById.get(transaction.proposal().contractId());
    if (contract == null) {
      return;
    }
    Result result = Objects.requireNonNull(transaction.result());
    int weight = computeWeight(result.secrets());
    valueChecks.submitCheck(
        () -> {
          try {
            new ValueRules(opener).checkValues(contract, transaction.proposal(), result);
          } catch (BadDataException e) {
            findings.addFailure(validated, SUBJECT, String.valueOf(e.getMessage()));
          }
        },
        weight);
    List<Secrets.Payment> payments = result.secrets().payments();
    if (!payments.isEmpty()) {
      Map<ByteString, BigInteger> openingBalances = readDebitedAccounts(contract.getId(), payments);
      hasPendingPayments = true;
      paymentChecks.submitCheck(
          () -> {
            AccountPayments.sumLegs(contract, payments, opened)
                .forEach(account -> applyPayments(validated, contract.getId(), account));
            checkBalances(validated, contract.getId(), openingBalances);
          },
          weight);
    }
    if (amounts != null) {
      paymentChecks.submitCheck(
          amounts.prepareLine(validated, contract, members, state, opener, opened, sums), weight);
    }
  }

  @Override
  public void onBlockEnd(long height) {
    if (comparison.needsTotalsAt(height)) {
      paymentChecks.awaitChecks();
      comparison.setTotals(height, totals);
    }
  }

  @Override
  public void awaitChecks() {
    valueChecks.awaitChecks();
    paymentChecks.awaitChecks();
  }

  @Override
  public long estimateHeapBytes() {
    return sums.rows().estimateHeapBytes();
  }

  @Override
  public void flushChanges() throws IOException {
    paymentChecks.awaitChecks();
    sums.rows().flushChanges();
  }

  @Override
  public void onFinish(long height) {
    awaitChecks();
    comparison.compareRuns();
    members.forEach(this::reportCoverage);
  }

  private void reportCoverage(Organization member) {
    List<Integer> missingNumbers =
        IntStream.range(0, member.getEncryptionKeysCount())
            .filter(number -> !opener.hasPrivateKey(new SecretValue.Reader(member.getId(), number)))
            .boxed()
            .toList();
    if (missingNumbers.size() == member.getEncryptionKeysCount()) {
      return;
    }
    String message = "not all amounts of " + member.getName() + " were checked, since ";
    if (!missingNumbers.isEmpty()) {
      findings.addWarning(
          null, message + "its encryption keys " + missingNumbers + " are missing here");
    } else if (totals.getOrDefault(member.getId(), PaymentTotal.ZERO).unreadableCount() > 0) {
      findings.addWarning(
          null,
          message + "a payment does not decrypt, or the checkpoint was written without its keys");
    } else {
      checkedMembers.add(member.getName());
    }
  }

  /** Returns the public opening balances, by account key. */
  private Map<ByteString, BigInteger> readDebitedAccounts(
      int contractId, List<Secrets.Payment> payments) {
    Map<ByteString, BigInteger> openingBalances = new LinkedHashMap<>();
    for (Secrets.Payment payment : payments) {
      for (Secrets.Leg leg : payment.legs()) {
        if (leg.isDebit()) {
          openingBalances.computeIfAbsent(
              leg.accountKey(), key -> AccountSums.readOpeningBalance(state, contractId, key));
        }
      }
    }
    return openingBalances;
  }

  /** A queued check retains its result, so large ones must fill the queue sooner. */
  private static int computeWeight(Secrets secrets) {
    int itemCount = secrets.values().size();
    for (Secrets.Payment payment : secrets.payments()) {
      itemCount += payment.legs().size();
    }
    return itemCount / ITEMS_PER_WEIGHT;
  }

  private void applyPayments(
      ValidatedTransaction validated, int contractId, AccountPayments account) {
    if (!account.areGuardsReaders) {
      findings.addFailure(
          validated,
          SUBJECT,
          "a guard of " + account.accountKey.toStringUtf8() + " is no reader of its payment");
    }
    sums.addUnits(
        contractId, account.accountKey, account.unreadableCount > 0 ? null : account.readableUnits);
    ByteString stateKey =
        ByteString.copyFrom(
            ReplayState.buildStateKey(contractId, account.accountKey.toByteArray()));
    PaymentTotal total =
        PaymentTotal.ofUnits(Digest.compute(Digest.ACCOUNT, stateKey), account.readableUnits)
            .addTotal(new PaymentTotal(BigInteger.ZERO, account.unreadableCount));
    Set.copyOf(account.guardIds).forEach(id -> totals.merge(id, total, PaymentTotal::addTotal));
  }

  private void checkBalances(
      ValidatedTransaction validated, int contractId, Map<ByteString, BigInteger> openingBalances) {
    openingBalances.forEach(
        (accountKey, openingBalance) -> {
          if (sums.findSum(contractId, accountKey)
              .filter(sum -> sum.add(openingBalance).signum() < 0)
              .isPresent()) {
            findings.addFailure(validated, SUBJECT, "it overdraws " + accountKey.toStringUtf8());
          }
        });
  }
}
