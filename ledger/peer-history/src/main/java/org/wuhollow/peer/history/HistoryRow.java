package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;

/**
 * A value of a key.
 *
 * @param key without the contract ID's byte
 * @param version that of the last write, or of the last delta that was not 0
 */
public record HistoryRow(ByteString key, long version, OrganizationSet guards, ByteString value) {
  static HistoryRow decode(ByteString key, TemporalEntry entry) {
    var reader = new ByteReader(entry.payload());
    return new HistoryRow(
        key,
        entry.startVersion(),
        OrganizationSet.decode(reader),
        reader.readRaw(reader.getRemaining()));
  }

  public StateEntry toEntry() {
    return new StateEntry(key.toStringUtf8(), value.toByteArray(), guards.toList());
  }

  public OptionalLong findInteger() {
    return value.size() == Long.BYTES
        ? OptionalLong.of(IntegerValues.decode(value.toByteArray()))
        : OptionalLong.empty();
  }

  TemporalEntry encode() {
    var payload = new ByteWriter(value.size() + 8);
    guards.encode(payload);
    return new TemporalEntry(
        StoreKeys.createKey(StoreKeys.ROW, key), version, payload.writeRaw(value).toByteArray());
  }
}
