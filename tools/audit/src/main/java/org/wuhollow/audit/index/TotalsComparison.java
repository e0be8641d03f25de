package org.wuhollow.audit.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.model.IndexModel;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Compares an index of totals: the changes of integers by interval, and the reserved postings with
 * which the peer follows each balance.
 */
final class TotalsComparison implements GenerationComparison {
  private static final long INTERVAL_MS = 15 * 60_000;
  private static final String REPLACED_PREFIX = "\0replaced/";
  private static final BigInteger NO_INTEGER = BigInteger.ONE.shiftLeft(Long.SIZE);

  private final IndexModel model;
  private final int contractId;
  private final IndexManifest manifest;
  private final SumDifference difference = new SumDifference();
  private final Map<String, Long> firstReplacedPositions = new HashMap<>();

  /** A balance's integer, or before its first write the sum of its deltas. */
  private final Map<String, BigInteger> valuesByKey = new HashMap<>();

  private final Set<String> writtenKeys = new HashSet<>();
  private ContractDefinition contract = ContractDefinition.getDefaultInstance();
  private long intervalStartMs;
  private boolean isMinTimeTooLow;

  TotalsComparison(IndexModel model, int contractId, IndexManifest manifest) {
    this.model = model;
    this.contractId = contractId;
    this.manifest = manifest;
  }

  @Override
  public void addStoredPosting(String name, byte[] posting) {
    difference.addStoredPosting(name, posting);
    if (name.startsWith(REPLACED_PREFIX)) {
      long position = SumDifference.decodePosition(posting);
      firstReplacedPositions.merge(name, position, Math::min);
      // Each of these counts 1 more, since a replaced 0 differs from an absent posting.
      difference.addExpectedAmount(name, position, BigInteger.ONE.negate());
    }
  }

  @Override
  public void onConfiguration(Configuration configuration) {
    contract =
        configuration.getContractsList().stream()
            .filter(definition -> definition.getId() == contractId)
            .findFirst()
            .orElse(contract);
  }

  @Override
  public void onBlockStart(Header header) {
    intervalStartMs = header.timeMs() - header.timeMs() % INTERVAL_MS;
    if (header.height() == manifest.minHeight() && header.height() > 1) {
      isMinTimeTooLow = manifest.minTimeMs() <= header.timeMs();
    }
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    Transaction transaction = validated.transaction();
    if (transaction == null
        || !validated.verdict().isValid()
        || transaction.proposal().contractId() != contractId
        || validated.height() < manifest.minHeight()
        || validated.height() > manifest.height()) {
      return;
    }
    int functionId = transaction.proposal().functionId();
    String function =
        functionId < contract.getFunctionsCount()
            ? contract.getFunctions(functionId).getName()
            : "";
    int changeIndex = 0;
    for (Result.KeyEntry entry : Objects.requireNonNull(transaction.result()).keys()) {
      if (entry.change() != null) {
        addChange(function, entry, validated.changes().get(changeIndex++), validated.getPosition());
      }
    }
  }

  @Override
  public boolean matchesReplay() {
    return difference.isZero() && !isMinTimeTooLow;
  }

  private void addChange(
      String function, Result.KeyEntry entry, AppliedChange change, long position) {
    String key = new String(entry.key(), UTF_8);
    if (!model.hasTotals(key)) {
      return;
    }
    String keyName =
        HexFormat.of().toHexDigits((byte) contractId) + HexFormat.of().formatHex(entry.key()) + "/";
    BigInteger before = decodeValue(change.before());
    BigInteger after = decodeValue(change.after());
    if (entry.change() instanceof Result.Add) {
      // The peer sums a transaction's deltas in 64 bits.
      BigInteger delta = BigInteger.valueOf(after.subtract(before).longValue());
      addToValue(keyName, delta);
      addTotal("", model.computeTotalAmount(key, function, delta));
      return;
    }
    boolean isWrite = entry.change() instanceof Result.Write;
    boolean isReplacedKnown =
        entry.readBounds() != null && entry.readBounds().minimum() == entry.readBounds().maximum();
    if (isWrite && !isReplacedKnown && entry.readVersion() > 0) {
      isReplacedKnown = knowsReplacedValue(keyName, position);
      if (isReplacedKnown) {
        difference.addExpectedAmount(
            REPLACED_PREFIX + keyName, position, before.add(BigInteger.ONE));
      } else {
        addTotal("\0missing/", model.computeTotalAmount(key, function, null));
      }
    }
    BigInteger replaced =
        entry.readVersion() == 0
            ? BigInteger.ZERO
            : (isWrite && isReplacedKnown) ? before : NO_INTEGER;
    BigInteger written = isWrite ? after : BigInteger.ZERO;
    boolean isKnown = !replaced.equals(NO_INTEGER) && !written.equals(NO_INTEGER);
    addTotal(
        "", model.computeTotalAmount(key, function, isKnown ? written.subtract(replaced) : null));
    addToValue(keyName, after.subtract(valuesByKey.getOrDefault(keyName, BigInteger.ZERO)));
    difference.addExpectedAmount("\0writes/" + keyName, 0, BigInteger.ONE);
    writtenKeys.add(keyName);
  }

  /** Before a key's first write, that depends on whether the peer had the initial state then. */
  private boolean knowsReplacedValue(String keyName, long position) {
    return writtenKeys.contains(keyName)
        || (manifest.minHeight() == 1
            && firstReplacedPositions.getOrDefault(REPLACED_PREFIX + keyName, 0L) == position);
  }

  private void addToValue(String keyName, BigInteger amount) {
    valuesByKey.merge(keyName, amount, BigInteger::add);
    difference.addExpectedAmount("\0value/" + keyName, 0, amount);
  }

  private void addTotal(String namePrefix, IndexModel.Amount amount) {
    difference.addExpectedAmount(
        namePrefix + amount.name(), intervalStartMs, BigInteger.valueOf(amount.value()));
  }

  private static BigInteger decodeValue(@Nullable StateValue value) {
    return value == null || value.value().length != Long.BYTES
        ? NO_INTEGER
        : new BigInteger(value.value());
  }
}
