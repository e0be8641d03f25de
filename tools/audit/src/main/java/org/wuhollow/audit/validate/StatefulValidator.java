package org.wuhollow.audit.validate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Result;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.protocol.FlagSubject;
import org.wuhollow.protocol.ValidityFlag;

/** Stage 2: the checks that run in block order, and the changes of valid transactions. */
public final class StatefulValidator {
  static final int IDENTITY_CONTRACT_ID = 0;
  public static final int MAJORITY_ID = Integer.MAX_VALUE;
  private static final long VERSIONS_PER_BLOCK = 65_536;

  /** A candidate with the locations of its keys, which are null if stage 2 reads none. */
  public record LocatedCandidate(Candidate candidate, @Nullable Locations locations) {}

  /** {@code keys} has the order of the result's key entries. */
  public record Locations(ReplayState.Location identity, List<ReplayState.Location> keys) {}

  private final ReplayState state;
  private final AuthorityRules authority;

  /** An ID binds its expiry height, and a copy past that height fails stage 1. */
  private final ExpiringSet usedIds = new ExpiringSet();

  /** The references above the horizon, with the heights at which they were last taken. */
  private final ExpiringSet takenReferences = new ExpiringSet();

  /** The read cost of each organization's transactions so far in the current block. */
  private final Map<Integer, Long> readUnitsByOrganizationId = new HashMap<>();

  /**
   * By reference, for those that rejections of the current block take unless their second check
   * fails.
   */
  private final Map<ByteString, Integer> provisionalHolderCounts =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());

  private ByteString commitHash;

  /** {@code commitHash} is the one before the first block to validate. */
  public StatefulValidator(ByteString commitHash, ReplayState state) {
    this.state = state;
    this.commitHash = commitHash;
    authority = new AuthorityRules(state);
  }

  /** Writes the IDs and references that later blocks depend on. */
  public void saveWindow(DataOutputStream output) throws IOException {
    usedIds.saveTo(output);
    takenReferences.saveTo(output);
  }

  public void loadWindow(DataInputStream input) throws IOException {
    usedIds.loadFrom(input);
    takenReferences.loadFrom(input);
  }

  /** Searches the state for the keys of a later block. Any thread may call this. */
  public List<LocatedCandidate> locateKeys(List<Candidate> candidates) {
    return candidates.stream()
        .map(candidate -> new LocatedCandidate(candidate, findLocations(candidate)))
        .toList();
  }

  private @Nullable Locations findLocations(Candidate candidate) {
    Transaction transaction = candidate.transaction();
    Result result = transaction == null ? null : transaction.result();
    if (transaction == null || result == null || !candidate.verdict().isValid()) {
      return null;
    }
    Proposal proposal = transaction.proposal();
    List<ReplayState.Location> keys = new ArrayList<>(result.keys().size());
    for (Result.KeyEntry entry : result.keys()) {
      keys.add(state.locateKey(entry.contractId(), entry.key(), entry.change() != null));
    }
    return new Locations(
        state.locateKey(IDENTITY_CONTRACT_ID, buildIdentityKey(proposal), false), keys);
  }

  /**
   * Validates the next block. {@code listener} sees the state right after each transaction, but
   * from rules version 3 gets rejections last.
   */
  public BlockVerdict commitBlock(
      BlockContext block,
      List<LocatedCandidate> candidates,
      Consumer<ValidatedTransaction> listener) {
    Header header = block.header();
    readUnitsByOrganizationId.clear();
    provisionalHolderCounts.clear();
    authority.startBlock();
    usedIds.removeThrough(header.height() - 1);
    takenReferences.removeThrough(block.horizon());
    List<ValidatedTransaction> transactions = new ArrayList<>(candidates.size());
    byte[] flags = new byte[candidates.size()];
    List<FlagSubject> subjects = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      transactions.add(commitTransaction(block, index, candidates.get(index)));
      if (!isProvisional(block, transactions.getLast().verdict())) {
        listener.accept(transactions.getLast());
      }
    }
    // The second check of ranges has a read budget of its own.
    readUnitsByOrganizationId.clear();
    for (int index = 0; index < candidates.size(); index++) {
      ValidatedTransaction transaction = transactions.get(index);
      if (isProvisional(block, transaction.verdict())) {
        transaction =
            new ValidatedTransaction(
                header.height(),
                index,
                recheckRejection(block, candidates.get(index), transaction.verdict()),
                transaction.transaction(),
                transaction.identity(),
                List.of());
        Proposal proposal = Objects.requireNonNull(transaction.transaction()).proposal();
        if (!proposal.reference().isEmpty() && transactions.get(index).verdict().isOutcome()) {
          provisionalHolderCounts.merge(buildReferenceKey(proposal), -1, Integer::sum);
        }
        if (!proposal.reference().isEmpty() && transaction.verdict().isOutcome()) {
          takenReferences.put(buildReferenceKey(proposal), header.height());
        }
        listener.accept(transaction);
      }
      Verdict verdict = transaction.verdict();
      flags[index] = (byte) verdict.flag().getNumber();
      if (verdict.subject() != Verdict.NO_SUBJECT) {
        subjects.add(
            FlagSubject.newBuilder()
                .setTransactionIndex(index)
                .setSubject(verdict.subject())
                .build());
      }
    }
    commitHash = computeCommitHash(header, flags, transactions);
    return new BlockVerdict(
        header.blockHash(), ByteString.copyFrom(flags), List.copyOf(subjects), commitHash);
  }

  private ValidatedTransaction commitTransaction(
      BlockContext block, int index, LocatedCandidate located) {
    long height = block.header().height();
    Candidate candidate = located.candidate;
    Transaction transaction = candidate.transaction();
    if (transaction == null || !candidate.verdict().isValid()) {
      return new ValidatedTransaction(
          height, index, candidate.verdict(), transaction, null, List.of());
    }
    Proposal proposal = transaction.proposal();
    StateValue identity = located.locations == null ? null : located.locations.identity.getValue();
    Verdict verdict = computeVerdict(block, transaction, located);
    if (verdict.flag() != ValidityFlag.DUPLICATE
        && verdict.flag() != ValidityFlag.READ_BUDGET_EXCEEDED) {
      usedIds.put(transaction.id(), proposal.expiryHeight());
    }
    if (block.getRulesVersion() > 1 && !proposal.reference().isEmpty() && verdict.isOutcome()) {
      if (isProvisional(block, verdict)) {
        provisionalHolderCounts.merge(buildReferenceKey(proposal), 1, Integer::sum);
      } else {
        takenReferences.put(buildReferenceKey(proposal), height);
      }
    }
    List<AppliedChange> changes =
        verdict.isValid()
            ? applyChanges(
                block,
                index,
                transaction,
                candidate.debits(),
                Objects.requireNonNull(located.locations))
            : List.of();
    AppliedChange authorityChange =
        block.getRulesVersion() < 5 || transaction.result() == null
            ? null
            : authority.applyChange(
                proposal,
                transaction.result(),
                verdict.flag(),
                changes,
                height * VERSIONS_PER_BLOCK + index + 1);
    if (authorityChange != null) {
      changes = Stream.concat(changes.stream(), Stream.of(authorityChange)).toList();
    }
    return new ValidatedTransaction(height, index, verdict, transaction, identity, changes);
  }

  private static boolean isProvisional(BlockContext block, Verdict verdict) {
    return switch (verdict.flag()) {
      case REJECTED, DELTA_NOT_INTEGER, DELTA_OUT_OF_BOUNDS, REFERENCE_USED ->
          block.getRulesVersion() > 2;
      default -> false;
    };
  }

  /** Judges a rejection again, on the state after its block. */
  private Verdict recheckRejection(
      BlockContext block, LocatedCandidate located, Verdict provisional) {
    Transaction transaction = Objects.requireNonNull(located.candidate.transaction());
    Proposal proposal = transaction.proposal();
    Result result = Objects.requireNonNull(transaction.result());
    List<@Nullable StateValue> values = new ArrayList<>();
    Objects.requireNonNull(located.locations)
        .keys
        .forEach(location -> values.add(location.getValue()));
    if (provisional.flag() == ValidityFlag.REFERENCE_USED) {
      return isReferenceUsed(block, proposal)
          ? provisional
          : Verdict.of(ValidityFlag.REFERENCE_CONTENDED);
    }
    boolean isFailedDelta = provisional.flag() != ValidityFlag.REJECTED;
    if (isFailedDelta
        && !checkKeyDeltas(result, values, provisional.subject()).equals(provisional)) {
      return new Verdict(ValidityFlag.READ_CONFLICT, provisional.subject());
    }
    if (checkVersions(result, located.candidate.debits(), values).isValid()) {
      for (Result.RangeRead range : result.ranges()) {
        int organizationId = proposal.organizationId();
        if (readUnitsByOrganizationId.getOrDefault(organizationId, 0L) > computeBudgetUnits(block)
            || readUnitsByOrganizationId.merge(organizationId, countRangeUnits(range), Long::sum)
                > computeBudgetUnits(block)) {
          return Verdict.of(ValidityFlag.READ_LIMIT_EXCEEDED);
        }
      }
    }
    Verdict reads = checkReads(result, located.candidate.debits(), values);
    if (!reads.isValid()) {
      return reads;
    }
    return isFailedDelta ? provisional : decideRejection(result, values);
  }

  private static Verdict decideRejection(Result result, List<@Nullable StateValue> values) {
    Verdict deltas = checkDeltas(result, values);
    return deltas.isValid()
        ? Verdict.of(ValidityFlag.REJECTED)
        : new Verdict(ValidityFlag.READ_CONFLICT, deltas.subject());
  }

  private static long computeBudgetUnits(BlockContext block) {
    return block.getLimits().getMaxBlockBytes() / 128L + block.getLimits().getMaxRangeRows();
  }

  private Verdict computeVerdict(
      BlockContext block, Transaction transaction, LocatedCandidate located) {
    if (usedIds.getHeight(transaction.id()) >= 0) {
      return Verdict.of(ValidityFlag.DUPLICATE);
    }
    Result result = transaction.result();
    if (result == null) {
      return Verdict.of(ValidityFlag.CANCELLED);
    }
    Proposal proposal = transaction.proposal();
    Locations locations = Objects.requireNonNull(located.locations);
    Verdict verdict = chargeReads(block, proposal, result, locations);
    if (!verdict.isValid()) {
      return verdict;
    }
    if (getVersion(locations.identity.getValue()) != result.identityVersion()
        || (block.getRulesVersion() > 4 && authority.isOutdated(proposal))) {
      return Verdict.of(ValidityFlag.IDENTITY_CHANGED);
    }
    if (!proposal.reference().isEmpty() && isReferenceUsed(block, proposal)) {
      return Verdict.of(ValidityFlag.REFERENCE_USED);
    }

    boolean isRejection = result.kind() == Result.Kind.REJECTION;
    if (isRejection
        && block.getRulesVersion() > 2
        && result.contractVersion() != block.epoch().getConfiguration().getNumber()) {
      return Verdict.of(ValidityFlag.CONFIGURATION_CHANGED);
    }
    if (!isRejection && result.membersVersion() != block.epoch().getMembersVersion()) {
      return Verdict.of(ValidityFlag.CONFIGURATION_CHANGED);
    }
    if (result.kind() == Result.Kind.REFERENCE_CANCELLATION) {
      return Verdict.of(ValidityFlag.REFERENCE_CANCELLED);
    }
    long timeMs = block.header().timeMs();
    if (timeMs < result.notBeforeMs() || timeMs > result.notAfterMs()) {
      return Verdict.of(ValidityFlag.OUTSIDE_TIME_BOUNDS);
    }
    List<@Nullable StateValue> values = new ArrayList<>(locations.keys.size());
    locations.keys.forEach(location -> values.add(location.getValue()));
    verdict = checkReads(result, located.candidate.debits(), values);
    if (isRejection && verdict.isValid()) {
      return decideRejection(result, values);
    }
    verdict =
        verdict.isValid()
            ? checkGuards(result, values, located.candidate, block.getRulesVersion() > 3)
            : verdict;
    if (!verdict.isValid()) {
      return verdict;
    }
    verdict = checkDeltas(result, values);
    return verdict.isValid() || block.getRulesVersion() < 5
        ? verdict
        : new Verdict(ValidityFlag.READ_CONFLICT, verdict.subject());
  }

  private Verdict chargeReads(
      BlockContext block, Proposal proposal, Result result, Locations locations) {
    long budgetUnits = computeBudgetUnits(block);
    long earlierUnits = readUnitsByOrganizationId.getOrDefault(proposal.organizationId(), 0L);
    if (earlierUnits >= budgetUnits) {
      return Verdict.of(ValidityFlag.READ_BUDGET_EXCEEDED);
    }
    long units = countReadUnits(locations.identity.getValue());
    for (ReplayState.Location key : locations.keys) {
      units += countReadUnits(key.getValue());
    }
    for (int i = 0; i < result.ranges().size() && units <= budgetUnits; i++) {
      units += countRangeUnits(result.ranges().get(i));
    }
    readUnitsByOrganizationId.put(proposal.organizationId(), earlierUnits + units);
    if (block.getRulesVersion() == 1 && earlierUnits + units > budgetUnits) {
      return Verdict.of(ValidityFlag.READ_BUDGET_EXCEEDED);
    }
    return units > budgetUnits ? Verdict.of(ValidityFlag.READ_LIMIT_EXCEEDED) : Verdict.VALID;
  }

  private boolean isReferenceUsed(BlockContext block, Proposal proposal) {
    ByteString key = buildReferenceKey(proposal);
    if (provisionalHolderCounts.getOrDefault(key, 0) > 0) {
      return block.header().height() > proposal.checkedHeight();
    }
    return block.getRulesVersion() == 1
        ? state.get(IDENTITY_CONTRACT_ID, key.toByteArray()) != null
        : takenReferences.getHeight(key) > proposal.checkedHeight();
  }

  private static boolean isWithinBounds(
      Result.@Nullable ReadBounds bounds, @Nullable StateValue value) {
    if (bounds == null) {
      return true;
    }
    if (value == null || value.value().length != Long.BYTES) {
      return false;
    }
    long integer = ByteBuffer.wrap(value.value()).getLong();
    return integer >= bounds.minimum() && integer <= bounds.maximum();
  }

  private static Verdict checkVersions(
      Result result, Map<Integer, Debit> debits, List<@Nullable StateValue> values) {
    for (int i = 0; i < values.size(); i++) {
      Debit debit = debits.get(i);
      long readVersion = result.keys().get(i).readVersion();
      if ((readVersion != Result.NOT_READ && readVersion != getVersion(values.get(i)))
          || (debit != null && !debit.followsLastDebit(values.get(i)))
          || !isWithinBounds(result.keys().get(i).readBounds(), values.get(i))) {
        return new Verdict(ValidityFlag.READ_CONFLICT, i);
      }
    }
    return Verdict.VALID;
  }

  private Verdict checkReads(
      Result result, Map<Integer, Debit> debits, List<@Nullable StateValue> values) {
    Verdict versions = checkVersions(result, debits, values);
    if (!versions.isValid()) {
      return versions;
    }
    for (int i = 0; i < result.ranges().size(); i++) {
      Result.RangeRead range = result.ranges().get(i);
      if (!computeRangeDigest(range).equals(range.digest())) {
        return new Verdict(ValidityFlag.RANGE_CONFLICT, i);
      }
    }
    return Verdict.VALID;
  }

  private static long countReadUnits(@Nullable StateValue value) {
    return value == null ? 1 : 1L + value.value().length / 1_024;
  }

  private long countRangeUnits(Result.RangeRead range) {
    long[] units = {64};
    visitRows(range, (_, value) -> units[0] += countReadUnits(value));
    return units[0];
  }

  private ByteString computeRangeDigest(Result.RangeRead range) {
    Digest digest = new Digest(Digest.RANGE);
    visitRows(
        range,
        (key, value) -> {
          digest.addBytes(key);
          digest.addUvarint(value.version());
        });
    return digest.finish();
  }

  private void visitRows(Result.RangeRead range, BiConsumer<byte[], StateValue> visitor) {
    int[] rowCount = {0};
    state.scan(
        range.contractId(),
        range.startKey(),
        range.endKey(),
        (key, value) -> {
          visitor.accept(key, value);
          return ++rowCount[0] < range.rowLimit();
        });
  }

  private static Verdict checkGuards(
      Result result,
      List<@Nullable StateValue> values,
      Candidate candidate,
      boolean allowsOverrides) {
    for (int i = 0; i < values.size(); i++) {
      Result.Change change = result.keys().get(i).change();
      if (change == null) {
        continue;
      }
      List<Integer> stored = getGuards(values.get(i));
      boolean isOverridable = stored.contains(MAJORITY_ID);
      boolean lacksDerivedGuard =
          i == candidate.unguardedKeyIndex()
              || (!isOverridable && candidate.overridingKeyIndexes().contains(i));
      boolean lacksNewGuard =
          change instanceof Result.Write write
              && write.guards() != null
              && lacksGuard(
                  result,
                  write.guards(),
                  allowsOverrides,
                  isOverridable && write.guards().contains(MAJORITY_ID));
      if (lacksDerivedGuard
          || lacksNewGuard
          || lacksGuard(result, stored, allowsOverrides, isOverridable)) {
        return new Verdict(ValidityFlag.GUARD_MISSING, i);
      }
    }
    return Verdict.VALID;
  }

  private static boolean lacksGuard(
      Result result, List<Integer> guards, boolean skipsMarker, boolean isOverridable) {
    for (Integer id : guards) {
      boolean isListed =
          isOverridable
              ? result.listsOrganization(id)
              : result.requiredOrganizations().contains(id);
      if (!isListed && !(skipsMarker && id == MAJORITY_ID)) {
        return true;
      }
    }
    return false;
  }

  private static Verdict checkDeltas(Result result, List<@Nullable StateValue> values) {
    for (int i = 0; i < values.size(); i++) {
      Verdict verdict = checkKeyDeltas(result, values, i);
      if (!verdict.isValid()) {
        return verdict;
      }
    }
    return Verdict.VALID;
  }

  private static Verdict checkKeyDeltas(
      Result result, List<@Nullable StateValue> values, int index) {
    if (result.keys().get(index).change() instanceof Result.Add add) {
      StateValue value = values.get(index);
      if (value == null || value.value().length != Long.BYTES) {
        return new Verdict(ValidityFlag.DELTA_NOT_INTEGER, index);
      }
      if (addDeltas(value, add).isEmpty()) {
        return new Verdict(ValidityFlag.DELTA_OUT_OF_BOUNDS, index);
      }
    }
    return Verdict.VALID;
  }

  /** Returns the sum, or nothing if a step leaves its bounds or the 64-bit range. */
  private static OptionalLong addDeltas(StateValue value, Result.Add add) {
    BigInteger sum = new BigInteger(value.value());
    for (Result.Delta delta : add.deltas()) {
      sum = sum.add(BigInteger.valueOf(delta.amount()));
      if (sum.bitLength() >= Long.SIZE
          || sum.longValue() < delta.minimum()
          || sum.longValue() > delta.maximum()) {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(sum.longValue());
  }

  private List<AppliedChange> applyChanges(
      BlockContext block,
      int index,
      Transaction transaction,
      Map<Integer, Debit> debits,
      Locations locations) {
    long version = block.header().height() * VERSIONS_PER_BLOCK + index + 1;
    Proposal proposal = transaction.proposal();
    Result result = Objects.requireNonNull(transaction.result());
    List<AppliedChange> changes = new ArrayList<>();
    for (int i = 0; i < result.keys().size(); i++) {
      Result.KeyEntry entry = result.keys().get(i);
      if (entry.change() != null) {
        Debit debit = debits.get(i);
        StateValue before = locations.keys.get(i).getValue();
        changes.add(
            new AppliedChange(
                entry.contractId(),
                entry.key(),
                before,
                computeValue(
                    debit == null ? entry.change() : debit.createWrite(), before, version)));
        locations.keys.get(i).setValue(changes.getLast().after());
      }
    }
    if (block.getRulesVersion() == 1 && !proposal.reference().isEmpty()) {
      changes.add(
          new AppliedChange(
              IDENTITY_CONTRACT_ID,
              buildReferenceKey(proposal).toByteArray(),
              null,
              new StateValue(version, List.of(), transaction.id().toByteArray())));
      state.put(IDENTITY_CONTRACT_ID, changes.getLast().key(), changes.getLast().after());
    }
    return changes;
  }

  private static @Nullable StateValue computeValue(
      Result.Change change, @Nullable StateValue before, long version) {
    return switch (change) {
      case Result.Write write ->
          new StateValue(
              version,
              Objects.requireNonNullElse(write.guards(), getGuards(before)),
              write.value());
      case Result.Delete _ -> null;
      case Result.Add add -> {
        long sum = addDeltas(Objects.requireNonNull(before), add).orElseThrow();
        yield new StateValue(
            version, getGuards(before), ByteBuffer.allocate(Long.BYTES).putLong(sum).array());
      }
    };
  }

  private ByteString computeCommitHash(
      Header header, byte[] flags, List<ValidatedTransaction> transactions) {
    Digest digest = new Digest(Digest.COMMIT);
    digest.addRaw(commitHash);
    digest.addRaw(header.blockHash());
    digest.addBytes(flags);
    for (ValidatedTransaction transaction : transactions) {
      for (AppliedChange change : transaction.changes()) {
        digest.addUvarint(transaction.index());
        digest.addBytes(ReplayState.buildStateKey(change.contractId(), change.key()));
        StateValue after = change.after();
        digest.addUvarint(after == null ? 0 : 1);
        if (after != null) {
          digest.addUvarint(after.guards().size());
          after.guards().forEach(digest::addUvarint);
          digest.addBytes(after.value());
        }
      }
    }
    return digest.finish();
  }

  private static byte[] buildIdentityKey(Proposal proposal) {
    return ("client/" + proposal.organizationId() + "/" + proposal.identity()).getBytes(UTF_8);
  }

  private static ByteString buildReferenceKey(Proposal proposal) {
    return ByteString.copyFromUtf8("reference/" + proposal.organizationId() + "/")
        .concat(proposal.reference());
  }

  private static long getVersion(@Nullable StateValue value) {
    return value == null ? 0 : value.version();
  }

  private static List<Integer> getGuards(@Nullable StateValue value) {
    return value == null ? List.of() : value.guards();
  }
}
