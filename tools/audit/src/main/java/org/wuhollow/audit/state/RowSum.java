package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/**
 * The sum of the hashes of a state's rows. It needs no order, so threads can share the rows, and a
 * change updates it without another pass. It detects damage, but is not collision-resistant against
 * a forger who chooses thousands of rows. Thread-safe.
 */
public final class RowSum {
  private final List<LongAdder> words =
      Stream.generate(LongAdder::new).limit(Digest.BYTES / Long.BYTES).toList();

  /** Null stands for an absent key. */
  public void replaceRow(byte[] stateKey, @Nullable StateValue before, @Nullable StateValue after) {
    if (before != null) {
      addHash(new StateRow(stateKey, before), -1);
    }
    if (after != null) {
      addHash(new StateRow(stateKey, after), 1);
    }
  }

  /** Covers {@code commitHash} and all rows. No thread may change the sum meanwhile. */
  public ByteString computeDigest(ByteString commitHash) {
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addRaw(commitHash);
    words.forEach(word -> digest.addUvarint(word.sum()));
    return digest.finish();
  }

  void addRow(StateRow row) {
    addHash(row, 1);
  }

  private void addHash(StateRow row, int sign) {
    var fields = new FieldWriter();
    row.encodeTo(fields);
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addRaw(fields.toByteArray());
    ByteBuffer hash = digest.finish().asReadOnlyByteBuffer();
    for (LongAdder word : words) {
      word.add(sign * hash.getLong());
    }
  }
}
