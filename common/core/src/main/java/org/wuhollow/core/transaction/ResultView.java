package org.wuhollow.core.transaction;

import static org.wuhollow.core.transaction.TransactionResult.CANCELLATION_TRAILER;
import static org.wuhollow.core.transaction.TransactionResult.NOT_AFTER_BIT;
import static org.wuhollow.core.transaction.TransactionResult.NOT_BEFORE_BIT;
import static org.wuhollow.core.transaction.TransactionResult.NO_TRAILER;
import static org.wuhollow.core.transaction.TransactionResult.REJECTION_TRAILER;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/**
 * A well-formed result as offsets into {@code bytes}, which it keeps reachable. This is the only
 * decoder of a {@link TransactionResult}. It copies only the values that point to an argument.
 *
 * @param eventsOffset where the events start; the return value follows them
 */
@SuppressWarnings("ArrayRecordComponent")
public record ResultView(
    byte[] bytes,
    int contractVersion,
    long identityVersion,
    OrganizationSet requiredOrganizations,
    KeyView[] keys,
    List<RangeRead> ranges,
    int eventsOffset,
    ResultKind kind,
    TimeBounds timeBounds) {

  /** Throws {@link MalformedDataException} unless it is well formed under {@code rulesVersion}. */
  public static ResultView parse(ProposalView proposal, ByteString encoded, int rulesVersion) {
    return parseFields(proposal, encoded, rulesVersion);
  }

  static ResultView parseFields(ProposalFields proposal, ByteString encoded, int rulesVersion) {
    ByteReader reader = new ByteReader(encoded);
    int contractVersion = reader.readInt();
    long identityVersion = reader.readUvarint();
    OrganizationSet required = OrganizationSet.decode(reader);
    KeyView[] keys =
        readKeys(reader, new ArgumentPointers(rulesVersion == 1 ? List::of : proposal::arguments));
    List<RangeRead> ranges = reader.readList(RangeRead::decode);
    int eventsOffset = reader.getArrayOffset();
    int eventCount = reader.readCount();
    // Each event has a name and a payload, and the return value follows.
    for (long i = 2L * eventCount + 1; i > 0; i--) {
      reader.skipRaw(reader.readInt());
    }
    int trailer =
        rulesVersion == 1 || reader.getRemaining() == 0
            ? NO_TRAILER
            : reader.readInt("trailer", 1, CANCELLATION_TRAILER);
    ResultKind kind = decodeKind(trailer);
    TimeBounds timeBounds = decodeTimeBounds(trailer, reader);
    reader.requireEnd();
    if (kind != ResultKind.EXECUTION
        && (!proposal.hasReference()
            || keys.length + ranges.size() + eventCount > 0
            || (kind == ResultKind.REFERENCE_CANCELLATION)
                != ProposalFields.isReferenceCall(proposal))) {
      throw new MalformedDataException(
          "a result of kind " + kind + " has effects or does not fit its proposal");
    }
    return new ResultView(
        reader.getArray(),
        contractVersion,
        identityVersion,
        required,
        keys,
        ranges,
        eventsOffset,
        kind,
        timeBounds);
  }

  public TransactionResult toResult(int contractId) {
    List<KeyEntry> entries = new ArrayList<>(keys.length);
    for (KeyView key : keys) {
      entries.add(key.toEntry(contractId, bytes));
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
        timeBounds);
  }

  private static KeyView[] readKeys(ByteReader reader, ArgumentPointers pointers) {
    KeyView[] keys = new KeyView[reader.readCount()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = new KeyView(reader, pointers);
      if (i > 0 && keys[i - 1].compareKeys(reader.getArray(), keys[i]) >= 0) {
        throw new MalformedDataException("key " + i + " of the key table is out of order");
      }
    }
    return keys;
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
    if (TransactionResult.computeBits(bounds) != bits) {
      throw new MalformedDataException(
          "a time bound that excludes nothing must be omitted: " + bounds);
    }
    return bounds;
  }
}
