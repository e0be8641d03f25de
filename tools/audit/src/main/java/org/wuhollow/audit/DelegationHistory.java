package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Authorization.InlineDelegation;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;

/**
 * Every delegation of the ledger, by position. None is discarded at its expiry, because block time
 * can step back. {@code rows} is separate from the ledger's state.
 */
record DelegationHistory(ReplayState rows) {
  void addDelegation(long position, InlineDelegation delegation) {
    ByteString value =
        new FieldWriter()
            .writeUvarint(delegation.expiryMs())
            .writeBytes(delegation.signature())
            .toByteString();
    rows.put(0, encodeKey(position), new StateValue(1, List.of(), value.toByteArray()));
  }

  @Nullable InlineDelegation findDelegation(long position) {
    StateValue row = rows.get(0, encodeKey(position));
    return row == null ? null : readDelegation(new Decoder(row.value()));
  }

  /** Adds the delegations that a checkpoint of format version 3 lists. */
  void loadEntries(DataInputStream input) throws IOException {
    RecordStream.readEntries(
        input, entry -> addDelegation(entry.readUvarint(), readDelegation(entry)));
  }

  private static InlineDelegation readDelegation(Decoder decoder) {
    return new InlineDelegation(decoder.readUvarint(), ByteString.copyFrom(decoder.readBytes()));
  }

  private static byte[] encodeKey(long position) {
    return ByteBuffer.allocate(Long.BYTES).putLong(position).array();
  }
}
