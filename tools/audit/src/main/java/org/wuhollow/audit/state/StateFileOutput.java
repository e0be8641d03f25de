package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/** Writes a {@link StateFile} from rows in key order. An I/O error is unchecked. */
final class StateFileOutput implements StateView.RowVisitor {
  private static final int MIN_CHUNK_BYTES = 1 << 20;

  private final DataOutputStream output;
  private final Digest fileHash = new Digest(Digest.STATE_FILE);
  private FieldWriter records = new FieldWriter();

  StateFileOutput(OutputStream file) throws IOException {
    output = new DataOutputStream(file);
    output.writeLong(StateFile.FILE_HEADER);
  }

  /** {@code key} is a whole state key. Leaves out a deleted row. */
  @Override
  public boolean visitRow(byte[] key, StateValue value) {
    if (value.version() != 0) {
      writeRow(records, key, value);
    }
    try {
      if (records.size() >= MIN_CHUNK_BYTES) {
        writeChunk();
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static FieldWriter writeRow(FieldWriter writer, byte[] key, StateValue value) {
    writer.writeBytes(key).writeUvarint(value.version()).writeUvarint(value.guards().size());
    value.guards().forEach(writer::writeUvarint);
    return writer.writeBytes(value.value());
  }

  /** Ends the file, and returns its hash. */
  ByteString finishFile() throws IOException {
    if (records.size() > 0) {
      writeChunk();
    }
    output.writeInt(0);
    return fileHash.finish();
  }

  private void writeChunk() throws IOException {
    ByteString chunk = records.toByteString();
    records = new FieldWriter();
    output.writeInt(chunk.size());
    chunk.writeTo(output);
    fileHash.addRaw(Digest.compute(Digest.STATE_CHUNK, chunk));
  }
}
