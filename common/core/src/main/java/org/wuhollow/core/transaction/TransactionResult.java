package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;

/**
 * What executing a proposal read and would change.
 *
 * @param keys strictly ascending by state key
 * @param membersVersion that of the configuration under which the endorser ran
 * @param overridableOrganizations those that must endorse unless a majority of the members does
 */
public record TransactionResult(
    int contractVersion,
    long identityVersion,
    OrganizationSet requiredOrganizations,
    List<KeyEntry> keys,
    List<RangeRead> ranges,
    List<Event> events,
    ByteString returnValue,
    ResultKind kind,
    TimeBounds timeBounds,
    long membersVersion,
    ResultSecrets secrets,
    OrganizationSet overridableOrganizations,
    Composition composition) {
  static final int NO_TRAILER = 0;
  static final int NOT_BEFORE_BIT = 1;
  static final int NOT_AFTER_BIT = 2;
  static final int REJECTION_TRAILER = 4;
  static final int CANCELLATION_TRAILER = 8;
  static final int MEMBERS_VERSION_BIT = 16;
  static final int SECRETS_BIT = 32;
  static final int OVERRIDABLE_BIT = 64;
  static final int COMPOSITION_BIT = 128;

  /** Creates a result without overridable organizations and composition. */
  public TransactionResult(
      int contractVersion,
      long identityVersion,
      OrganizationSet requiredOrganizations,
      List<KeyEntry> keys,
      List<RangeRead> ranges,
      List<Event> events,
      ByteString returnValue,
      ResultKind kind,
      TimeBounds timeBounds,
      long membersVersion,
      ResultSecrets secrets) {
    this(
        contractVersion,
        identityVersion,
        requiredOrganizations,
        keys,
        ranges,
        events,
        returnValue,
        kind,
        timeBounds,
        membersVersion,
        secrets,
        OrganizationSet.EMPTY,
        Composition.NONE);
  }

  /** Creates a result without secrets, for the members of the genesis. */
  public TransactionResult(
      int contractVersion,
      long identityVersion,
      OrganizationSet requiredOrganizations,
      List<KeyEntry> keys,
      List<RangeRead> ranges,
      List<Event> events,
      ByteString returnValue,
      ResultKind kind,
      TimeBounds timeBounds) {
    this(
        contractVersion,
        identityVersion,
        requiredOrganizations,
        keys,
        ranges,
        events,
        returnValue,
        kind,
        timeBounds,
        0,
        ResultSecrets.NONE);
  }

  /** Creates an execution without time bounds. */
  public TransactionResult(
      int contractVersion,
      long identityVersion,
      OrganizationSet requiredOrganizations,
      List<KeyEntry> keys,
      List<RangeRead> ranges,
      List<Event> events,
      ByteString returnValue) {
    this(
        contractVersion,
        identityVersion,
        requiredOrganizations,
        keys,
        ranges,
        events,
        returnValue,
        ResultKind.EXECUTION,
        TimeBounds.UNBOUNDED);
  }

  /** Creates the record of a rejection or of a reference's cancellation. */
  public static TransactionResult createRecord(
      ResultKind kind, int organizationId, long identityVersion, String message) {
    return new TransactionResult(
        0,
        identityVersion,
        OrganizationSet.of(organizationId),
        List.of(),
        List.of(),
        List.of(),
        ByteString.copyFromUtf8(message),
        kind,
        TimeBounds.UNBOUNDED);
  }

  /** Decodes a result of any rules version. Throws {@link MalformedDataException}. */
  public static TransactionResult decode(Proposal proposal, ByteString bytes) {
    return decode(proposal, bytes, NetworkConfiguration.RULES_VERSION);
  }

  /** Decodes a result that is well formed under {@code rulesVersion}. */
  public static TransactionResult decode(Proposal proposal, ByteString bytes, int rulesVersion) {
    return ResultView.parseFields(proposal, bytes, rulesVersion).toResult();
  }

  static int computeBits(TimeBounds bounds) {
    return (bounds.notBeforeMs() == 0 ? 0 : NOT_BEFORE_BIT)
        | (bounds.notAfterMs() == Long.MAX_VALUE ? 0 : NOT_AFTER_BIT);
  }

  public TransactionResult withMembersVersion(long version) {
    return version == membersVersion
        ? this
        : new TransactionResult(
            contractVersion,
            identityVersion,
            requiredOrganizations,
            keys,
            ranges,
            events,
            returnValue,
            kind,
            timeBounds,
            version,
            secrets,
            overridableOrganizations,
            composition);
  }

  /** A majority cannot check a secret, so with one, the overridable organizations are required. */
  public TransactionResult withSecrets(ResultSecrets newSecrets) {
    return withTrailer(newSecrets, overridableOrganizations, composition);
  }

  /** See {@link #withSecrets}. */
  public TransactionResult withOverridableOrganizations(OrganizationSet organizations) {
    return withTrailer(secrets, organizations, composition);
  }

  public TransactionResult withComposition(Composition newComposition) {
    return withTrailer(secrets, overridableOrganizations, newComposition);
  }

  /** Returns the functions that ran, in the order of their completion. A record has none. */
  public List<ExecutedCall> listCalls(ProposalFields proposal) {
    if (!composition.isEmpty() || kind != ResultKind.EXECUTION) {
      return composition.calls();
    }
    List<Integer> keyIndexes = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      Change change = keys.get(i).change();
      int count = change instanceof Change.Add add ? add.deltas().size() : change == null ? 0 : 1;
      keyIndexes.addAll(Collections.nCopies(count, i));
    }
    var function =
        new FunctionCall(
            proposal.contractId(), proposal.functionId(), 0, proposal.arguments(), false);
    return List.of(
        ExecutedCall.ofOperation(
            function, 0, keyIndexes, secrets.payments().size(), events.size()));
  }

  /** Returns the contract of each event. */
  public int[] listEventContractIds(ProposalFields proposal) {
    return composition.listContractIds(
        Composition.Part::eventCount, events.size(), proposal.contractId());
  }

  private TransactionResult withTrailer(
      ResultSecrets newSecrets, OrganizationSet overridable, Composition newComposition) {
    return new TransactionResult(
        contractVersion,
        identityVersion,
        newSecrets.isEmpty() ? requiredOrganizations : requiredOrganizations.union(overridable),
        keys,
        ranges,
        events,
        returnValue,
        kind,
        timeBounds,
        membersVersion,
        newSecrets,
        newSecrets.isEmpty() ? overridable : OrganizationSet.EMPTY,
        newComposition);
  }

  /** Encodes every value in full. */
  public ByteString encode() {
    return encode(List.of());
  }

  /** Encodes a value that contains one of the proposal's {@code arguments} as a pointer to it. */
  public ByteString encode(List<Optional<ByteString>> arguments) {
    ArgumentPointers pointers = new ArgumentPointers(() -> arguments);
    ByteWriter writer =
        new ByteWriter(256).writeUvarint(contractVersion).writeUvarint(identityVersion);
    requiredOrganizations.encode(writer);
    writer
        .writeList(keys, (key, output) -> key.encode(pointers, output))
        .writeList(ranges, RangeRead::encode)
        .writeList(events, Event::encode)
        .writeBytes(returnValue);
    int trailer =
        switch (kind) {
          case EXECUTION -> computeBits(timeBounds);
          case REJECTION -> REJECTION_TRAILER | computeBits(timeBounds);
          case REFERENCE_CANCELLATION -> CANCELLATION_TRAILER;
        };
    trailer |= membersVersion == 0 ? 0 : MEMBERS_VERSION_BIT;
    trailer |= secrets.isEmpty() ? 0 : SECRETS_BIT;
    trailer |= overridableOrganizations.isEmpty() ? 0 : OVERRIDABLE_BIT;
    trailer |= composition.isEmpty() ? 0 : COMPOSITION_BIT;
    if (trailer != NO_TRAILER) {
      writer.writeUvarint(trailer);
    }
    if ((trailer & NOT_BEFORE_BIT) != 0) {
      writer.writeUvarint(timeBounds.notBeforeMs());
    }
    if ((trailer & NOT_AFTER_BIT) != 0) {
      writer.writeUvarint(timeBounds.notAfterMs());
    }
    if (membersVersion != 0) {
      writer.writeUvarint(membersVersion);
    }
    if (!secrets.isEmpty()) {
      secrets.encode(writer);
    }
    if (!overridableOrganizations.isEmpty()) {
      overridableOrganizations.encode(writer);
    }
    if (!composition.isEmpty()) {
      composition.encode(writer);
    }
    return writer.toByteString();
  }

  /** Returns the sum that {@code max_range_rows} limits. */
  public long sumRowLimits() {
    return RangeRead.sumRowLimits(ranges);
  }
}
