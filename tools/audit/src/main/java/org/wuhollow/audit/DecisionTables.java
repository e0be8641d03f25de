package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The lookup tables of one generation of a peer's duplicate index. */
final class DecisionTables {
  private static final int SUMMARY_OFFSET = 44;
  private static final int TABLES_OFFSET = SUMMARY_OFFSET + 6 * Long.BYTES + Integer.BYTES;
  private static final int ENTRY_MASK = 0xffff;

  /** {@code reference} is {@link IndexSpan#NO_REFERENCE} unless the decision took one. */
  record Keys(ByteString transactionId, ByteString reference) {}

  record Summary(
      long floorPosition,
      long lastPosition,
      long minExpiryHeight,
      long maxExpiryHeight,
      int decisionCount) {}

  private final long firstSecret;
  private final long secondSecret;
  private final Summary summary;
  private final IntBuffer idSlots;
  private final IntBuffer referenceSlots;

  DecisionTables(byte[] payload) {
    ByteBuffer fields = ByteBuffer.wrap(payload);
    int tableBytes = (payload.length - TABLES_OFFSET) / 2;
    require(
        tableBytes >= Integer.BYTES && Integer.bitCount(tableBytes) == 1 && fields.getInt() == 1,
        "it has another size or format version");
    firstSecret = fields.position(SUMMARY_OFFSET).getLong();
    secondSecret = fields.getLong();
    summary =
        new Summary(
            fields.getLong(),
            fields.getLong(),
            fields.getLong(),
            fields.getLong(),
            fields.getInt());
    require(
        summary.decisionCount > 0 && summary.decisionCount <= ENTRY_MASK,
        "its count of decisions is out of range");
    idSlots = fields.slice(TABLES_OFFSET, tableBytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    referenceSlots =
        fields
            .slice(TABLES_OFFSET + tableBytes, tableBytes)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asIntBuffer();
  }

  Summary getSummary() {
    return summary;
  }

  /** Returns whether a lookup finds each ID, and the last decision that took each reference. */
  boolean findsAll(List<Keys> decisions) {
    List<ByteString> ids = decisions.stream().map(Keys::transactionId).toList();
    List<ByteString> references = decisions.stream().map(Keys::reference).toList();
    Set<ByteString> checkedReferences =
        new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    checkedReferences.add(IndexSpan.NO_REFERENCE);
    for (int index = decisions.size() - 1; index >= 0; index--) {
      if (findEntry(idSlots, hashId(ids.get(index)), ids, ids.get(index)) != index) {
        return false;
      }
      ByteString reference = references.get(index);
      if (checkedReferences.add(reference)
          && findEntry(referenceSlots, hashReference(reference), references, reference) != index) {
        return false;
      }
    }
    return true;
  }

  /** Probes as a peer does, and returns the index in {@code keys}, or -1. */
  private static int findEntry(IntBuffer slots, int hash, List<ByteString> keys, ByteString key) {
    for (int step = 0; step < slots.limit(); step++) {
      int slot = slots.get((hash + step) & (slots.limit() - 1));
      int index = (slot & ENTRY_MASK) - 1;
      if (index < 0 || index >= keys.size()) {
        break;
      }
      if (((slot ^ hash) & ~ENTRY_MASK) == 0 && keys.get(index).equals(key)) {
        return index;
      }
    }
    return -1;
  }

  private int hashId(ByteString id) {
    ByteBuffer words = id.asReadOnlyByteBuffer();
    return hashWords(words.getLong(), words.getLong());
  }

  private int hashReference(ByteString reference) {
    ByteBuffer fields = reference.asReadOnlyByteBuffer();
    int scope = fields.getInt();
    return hashWords(hashWords(fields.getLong(), fields.getLong()), scope);
  }

  private int hashWords(long first, long second) {
    return (int) mixWords(mixWords(first, second), 0);
  }

  private long mixWords(long first, long second) {
    long left = first ^ firstSecret;
    long right = second ^ secondSecret;
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
