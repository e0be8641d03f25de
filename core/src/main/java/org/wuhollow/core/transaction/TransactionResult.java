package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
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
    ByteString returnValue) {

  /** Throws {@link MalformedDataException}. */
  public static TransactionResult decode(int contractId, ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    TransactionResult result =
        new TransactionResult(
            reader.readInt(),
            reader.readUvarint(),
            OrganizationSet.decode(reader),
            reader.readList(entry -> KeyEntry.decode(contractId, entry)),
            reader.readList(RangeRead::decode),
            reader.readList(Event::decode),
            reader.readBytes());
    reader.requireEnd();
    for (int i = 1; i < result.keys.size(); i++) {
      if (StateKeys.compare(result.keys.get(i - 1).stateKey(), result.keys.get(i).stateKey())
          >= 0) {
        throw new MalformedDataException("key " + i + " of the key table is out of order");
      }
    }
    return result;
  }

  public ByteString encode() {
    ByteWriter writer =
        new ByteWriter(256).writeUvarint(contractVersion).writeUvarint(identityVersion);
    requiredOrganizations.encode(writer);
    return writer
        .writeList(keys, KeyEntry::encode)
        .writeList(ranges, RangeRead::encode)
        .writeList(events, Event::encode)
        .writeBytes(returnValue)
        .toByteString();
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
