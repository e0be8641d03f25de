package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;

/**
 * What executing a proposal read and would change.
 *
 * @param keys strictly ascending by state key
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
    TimeBounds timeBounds) {
  private static final int NO_TRAILER = 0;
  private static final int NOT_BEFORE_BIT = 1;
  private static final int NOT_AFTER_BIT = 2;
  private static final int REJECTION_TRAILER = 4;
  private static final int CANCELLATION_TRAILER = 8;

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
    ByteReader reader = new ByteReader(bytes);
    ArgumentPointers pointers =
        new ArgumentPointers(rulesVersion == 1 ? List.of() : proposal.arguments());
    int contractVersion = reader.readInt();
    long identityVersion = reader.readUvarint();
    OrganizationSet required = OrganizationSet.decode(reader);
    List<KeyEntry> keys =
        reader.readList(entry -> KeyEntry.decode(proposal.contractId(), pointers, entry));
    List<RangeRead> ranges = reader.readList(RangeRead::decode);
    List<Event> events = reader.readList(Event::decode);
    ByteString returnValue = reader.readBytes();
    int trailer =
        rulesVersion == 1 || reader.getRemaining() == 0
            ? NO_TRAILER
            : reader.readInt("trailer", 1, CANCELLATION_TRAILER);
    TransactionResult result =
        new TransactionResult(
            contractVersion,
            identityVersion,
            required,
            keys,
            ranges,
            events,
            returnValue,
            decodeKind(trailer),
            decodeTimeBounds(trailer, reader));
    reader.requireEnd();
    result.checkStructure(proposal);
    return result;
  }

  private static ResultKind decodeKind(int trailer) {
    return switch (trailer) {
      case NO_TRAILER, NOT_BEFORE_BIT, NOT_AFTER_BIT, NOT_BEFORE_BIT | NOT_AFTER_BIT ->
          ResultKind.EXECUTION;
      case REJECTION_TRAILER -> ResultKind.REJECTION;
      case CANCELLATION_TRAILER -> ResultKind.REFERENCE_CANCELLATION;
      default -> throw new MalformedDataException("unknown result trailer " + trailer);
    };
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
    if (computeBits(bounds) != bits) {
      throw new MalformedDataException(
          "a time bound that excludes nothing must be omitted: " + bounds);
    }
    return bounds;
  }

  private static int computeBits(TimeBounds bounds) {
    return (bounds.notBeforeMs() == 0 ? 0 : NOT_BEFORE_BIT)
        | (bounds.notAfterMs() == Long.MAX_VALUE ? 0 : NOT_AFTER_BIT);
  }

  private void checkStructure(Proposal proposal) {
    for (int i = 1; i < keys.size(); i++) {
      if (StateKeys.compare(keys.get(i - 1).stateKey(), keys.get(i).stateKey()) >= 0) {
        throw new MalformedDataException("key " + i + " of the key table is out of order");
      }
    }
    if (kind != ResultKind.EXECUTION
        && (proposal.reference().isEmpty()
            || keys.size() + ranges.size() + events.size() > 0
            || (kind == ResultKind.REFERENCE_CANCELLATION) != proposal.isReferenceCall())) {
      throw new MalformedDataException(
          "a result of kind " + kind + " has effects or does not fit its proposal");
    }
  }

  /** Encodes every value in full. */
  public ByteString encode() {
    return encode(List.of());
  }

  /** Encodes a value that contains one of the proposal's {@code arguments} as a pointer to it. */
  public ByteString encode(List<Optional<ByteString>> arguments) {
    ArgumentPointers pointers = new ArgumentPointers(arguments);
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
          case REJECTION -> REJECTION_TRAILER;
          case REFERENCE_CANCELLATION -> CANCELLATION_TRAILER;
        };
    if (trailer != NO_TRAILER) {
      writer.writeByte(trailer);
    }
    if ((trailer & NOT_BEFORE_BIT) != 0) {
      writer.writeUvarint(timeBounds.notBeforeMs());
    }
    if ((trailer & NOT_AFTER_BIT) != 0) {
      writer.writeUvarint(timeBounds.notAfterMs());
    }
    return writer.toByteString();
  }

  /** Returns the sum that {@code max_range_rows} limits. */
  public long sumRowLimits() {
    long sum = 0;
    for (RangeRead range : ranges) {
      sum += range.rowLimit();
    }
    return sum;
  }
}
