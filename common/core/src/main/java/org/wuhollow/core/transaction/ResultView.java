package org.wuhollow.core.transaction;

import static org.wuhollow.core.transaction.TransactionResult.CANCELLATION_TRAILER;
import static org.wuhollow.core.transaction.TransactionResult.COMPOSITION_BIT;
import static org.wuhollow.core.transaction.TransactionResult.MEMBERS_VERSION_BIT;
import static org.wuhollow.core.transaction.TransactionResult.NOT_AFTER_BIT;
import static org.wuhollow.core.transaction.TransactionResult.NOT_BEFORE_BIT;
import static org.wuhollow.core.transaction.TransactionResult.NO_TRAILER;
import static org.wuhollow.core.transaction.TransactionResult.OVERRIDABLE_BIT;
import static org.wuhollow.core.transaction.TransactionResult.REJECTION_TRAILER;
import static org.wuhollow.core.transaction.TransactionResult.SECRETS_BIT;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.secret.SecretValue;

/**
 * A well-formed result as offsets into {@code bytes}, which it keeps reachable. This is the only
 * decoder of a {@link TransactionResult}. It copies only the values that point to an argument. An
 * instance can be reused for the next result, together with its {@link KeyView}s.
 */
public final class ResultView {
  private static final byte[] NO_BYTES = new byte[0];

  /** Only the first {@code keyCount} belong to the current result. */
  private final List<KeyView> keys = new ArrayList<>();

  private int keyCount;
  private byte[] bytes = NO_BYTES;
  private int contractVersion;
  private long identityVersion;
  private long membersVersion;
  private OrganizationSet requiredOrganizations = OrganizationSet.EMPTY;
  private OrganizationSet overridableOrganizations = OrganizationSet.EMPTY;
  private List<RangeRead> ranges = List.of();

  /** Where the events start; the return value follows them. */
  private int eventsOffset;

  private ResultKind kind = ResultKind.EXECUTION;
  private TimeBounds timeBounds = TimeBounds.UNBOUNDED;
  private Composition composition = Composition.NONE;

  /** Null until a result has secrets. It belongs to the current one only if {@code hasSecrets}. */
  private @Nullable SecretsView secretsView;

  private boolean hasSecrets;

  /** Null under rules version 1, which has no pointers. */
  private @Nullable ProposalFields argumentSource;

  /** Null until a value points to an argument. */
  private @Nullable ArgumentPointers argumentPointers;

  /** Throws {@link MalformedDataException} unless it is well formed under {@code rulesVersion}. */
  public static ResultView parse(ProposalView proposal, ByteString encoded, int rulesVersion) {
    return parseFields(proposal, encoded, rulesVersion);
  }

  /** Decodes only the start of a well-formed result. */
  public static OrganizationSet readRequiredOrganizations(ByteString encoded) {
    var reader = new ByteReader(encoded);
    reader.readInt(); // contract_version
    reader.readUvarint(); // identity_version
    return OrganizationSet.decode(reader);
  }

  static ResultView parseFields(ProposalFields proposal, ByteString encoded, int rulesVersion) {
    var view = new ResultView();
    view.readFields(proposal, new ByteReader(encoded), rulesVersion);
    return view;
  }

  /** Like {@link #parse}, but replaces this view's result. */
  public void readResult(ProposalView proposal, ByteReader reader, int rulesVersion) {
    readFields(proposal, reader, rulesVersion);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int contractVersion() {
    return contractVersion;
  }

  public long identityVersion() {
    return identityVersion;
  }

  public long membersVersion() {
    return membersVersion;
  }

  public OrganizationSet requiredOrganizations() {
    return requiredOrganizations;
  }

  public OrganizationSet overridableOrganizations() {
    return overridableOrganizations;
  }

  public List<RangeRead> ranges() {
    return ranges;
  }

  public ResultKind kind() {
    return kind;
  }

  public TimeBounds timeBounds() {
    return timeBounds;
  }

  /** Decodes all secret values on each call. */
  public ResultSecrets secrets() {
    return hasSecrets ? getSecretsView().toSecrets() : ResultSecrets.NONE;
  }

  public List<Payment> payments() {
    return hasSecrets ? getSecretsView().getPayments() : List.of();
  }

  /** Returns {@link ResultSecrets#requestTag}. */
  public ByteString requestTag() {
    return hasSecrets ? getSecretsView().getRequestTag() : ByteString.EMPTY;
  }

  /** Returns the encrypted amount of one of the {@link #payments} that is not public. */
  public SecretValue decodeAmount(Payment payment) {
    return getSecretsView().decodeValue(payment.valueIndex());
  }

  public Composition composition() {
    return composition;
  }

  public int keyCount() {
    return keyCount;
  }

  public KeyView getKey(int index) {
    return keys.get(index);
  }

  /** Returns a copy of a key with its contract ID. */
  public ByteString createStateKey(int index) {
    KeyView key = getKey(index);
    return StateKeys.create(
        key.getContractId(),
        UnsafeByteOperations.unsafeWrap(bytes, key.getKeyOffset(), key.getKeyLength()));
  }

  public List<KeyView> keys() {
    return keys.subList(0, keyCount);
  }

  ArgumentPointers getArgumentPointers() {
    if (argumentPointers == null) {
      argumentPointers =
          new ArgumentPointers(argumentSource == null ? List::of : argumentSource::viewArguments);
    }
    return argumentPointers;
  }

  private SecretsView getSecretsView() {
    if (secretsView == null) {
      secretsView = new SecretsView();
    }
    return secretsView;
  }

  private void readFields(ProposalFields proposal, ByteReader reader, int rulesVersion) {
    bytes = reader.getArray();
    argumentSource = rulesVersion == 1 ? null : proposal;
    argumentPointers = null;
    contractVersion = reader.readInt();
    identityVersion = reader.readUvarint();
    requiredOrganizations = OrganizationSet.decode(reader);
    readKeys(reader, rulesVersion);
    ranges = reader.readList(RangeRead::decode);
    eventsOffset = reader.getArrayOffset();
    int eventCount = reader.readCount();
    // Each event has a name and a payload, and the return value follows.
    for (long i = 2L * eventCount + 1; i > 0; i--) {
      reader.skipRaw(reader.readInt());
    }
    int optionBits =
        (rulesVersion < 3 ? 0 : MEMBERS_VERSION_BIT)
            | (rulesVersion < ResultSecrets.MIN_RULES_VERSION ? 0 : SECRETS_BIT)
            | (RulesFeature.OVERRIDABLE_GUARDS.isActiveUnder(rulesVersion) ? OVERRIDABLE_BIT : 0)
            | (RulesFeature.COMPOSITION.isActiveUnder(rulesVersion) ? COMPOSITION_BIT : 0);
    int trailer =
        rulesVersion == 1 || reader.getRemaining() == 0
            ? NO_TRAILER
            : reader.readInt("trailer", 1, CANCELLATION_TRAILER | optionBits);
    kind = decodeKind(trailer & ~optionBits);
    timeBounds = decodeTimeBounds(trailer, reader);
    membersVersion =
        (trailer & MEMBERS_VERSION_BIT) == 0
            ? 0
            : reader.readInt("members_version", 1, Integer.MAX_VALUE);
    hasSecrets = (trailer & SECRETS_BIT) != 0;
    if (hasSecrets) {
      getSecretsView().readSection(reader, proposal.viewArguments(), this);
    }
    overridableOrganizations =
        (trailer & OVERRIDABLE_BIT) == 0
            ? OrganizationSet.EMPTY
            : readOverridableOrganizations(reader);
    composition =
        (trailer & COMPOSITION_BIT) == 0
            ? Composition.NONE
            : Composition.decode(reader, proposal, this, eventCount);
    reader.requireEnd();
    assignContracts(proposal.contractId());
    if (kind != ResultKind.EXECUTION
        && (eventCount > 0
            || !payments().isEmpty()
            || !isRecordWellFormed(proposal, rulesVersion))) {
      throw new MalformedDataException(
          "a result of kind " + kind + " has effects or does not fit its proposal");
    }
  }

  private OrganizationSet readOverridableOrganizations(ByteReader reader) {
    OrganizationSet organizations = OrganizationSet.decode(reader);
    if (organizations.isEmpty() || kind != ResultKind.EXECUTION || hasSecrets) {
      throw new MalformedDataException(
          "overridable_organizations is empty, or is in a record or a result with secrets");
    }
    return organizations;
  }

  private boolean isRecordWellFormed(ProposalFields proposal, int rulesVersion) {
    if ((kind == ResultKind.REFERENCE_CANCELLATION) != ProposalFields.isReferenceCall(proposal)) {
      return false;
    }
    if (kind == ResultKind.REJECTION && rulesVersion >= 3) {
      return keys().stream().allMatch(key -> !key.isChanged() || key.hasDeltas());
    }
    return proposal.hasReference()
        && keyCount + ranges.size() == 0
        && timeBounds.equals(TimeBounds.UNBOUNDED);
  }

  public TransactionResult toResult() {
    List<KeyEntry> entries = new ArrayList<>(keyCount);
    for (KeyView key : keys()) {
      entries.add(key.toEntry(bytes));
    }
    ByteReader reader = new ByteReader(bytes, eventsOffset, bytes.length);
    return new TransactionResult(
        contractVersion,
        identityVersion,
        requiredOrganizations,
        entries,
        ranges,
        reader.readList(Event::decode),
        reader.readBytes(),
        kind,
        timeBounds,
        membersVersion,
        secrets(),
        overridableOrganizations,
        composition);
  }

  private void readKeys(ByteReader reader, int rulesVersion) {
    keyCount = reader.readCount();
    for (int i = 0; i < keyCount; i++) {
      if (i == keys.size()) {
        keys.add(new KeyView(bytes));
      }
      keys.get(i).readRow(reader, this, rulesVersion);
    }
  }

  private void assignContracts(int proposalContractId) {
    if (composition.isEmpty()) {
      assignContract(proposalContractId, 0, keyCount);
      return;
    }
    int startIndex = 0;
    for (Composition.Part part : composition.parts()) {
      assignContract(part.contractId(), startIndex, startIndex + part.keyCount());
      startIndex += part.keyCount();
    }
  }

  private void assignContract(int contractId, int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      keys.get(i).setContractId(contractId);
      if (i > startIndex && keys.get(i - 1).compareKeys(bytes, keys.get(i)) >= 0) {
        throw new MalformedDataException("key " + i + " of the key table is out of order");
      }
    }
  }

  private static ResultKind decodeKind(int trailer) {
    if (trailer > CANCELLATION_TRAILER) {
      throw new MalformedDataException("unknown result trailer " + trailer);
    }
    if (trailer == CANCELLATION_TRAILER) {
      return ResultKind.REFERENCE_CANCELLATION;
    }
    return (trailer & REJECTION_TRAILER) == 0 ? ResultKind.EXECUTION : ResultKind.REJECTION;
  }

  private static TimeBounds decodeTimeBounds(int trailer, ByteReader reader) {
    int bits = trailer & (NOT_BEFORE_BIT | NOT_AFTER_BIT);
    if (bits == 0) {
      return TimeBounds.UNBOUNDED;
    }
    TimeBounds bounds =
        new TimeBounds(
            (bits & NOT_BEFORE_BIT) == 0 ? 0 : reader.readUvarint(),
            (bits & NOT_AFTER_BIT) == 0 ? Long.MAX_VALUE : reader.readUvarint());
    if (TransactionResult.computeBits(bounds) != bits) {
      throw new MalformedDataException(
          "a time bound that excludes nothing must be omitted: " + bounds);
    }
    return bounds;
  }
}
