package org.wuhollow.core.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteWriter;

/**
 * Maps between the state key of an account and its debit key, whose first segment ends in {@code
 * -debit}. Debits change only the latter, so that they do not conflict with credits.
 */
public final class AccountKeys {
  private static final byte[] DEBIT_SUFFIX = "-debit".getBytes(UTF_8);

  private AccountKeys() {}

  public static boolean isDebitKey(ByteString stateKey) {
    ArrayView view = ArrayView.of(stateKey);
    return isDebitKey(view.getArray(), view.getStart() + 1, view.getLength() - 1);
  }

  /** Tests a key without its contract ID. */
  public static boolean isDebitKey(byte[] bytes, int offset, int length) {
    int typeEnd = findTypeEnd(bytes, offset, offset + length);
    int suffixStart = typeEnd - DEBIT_SUFFIX.length;
    return suffixStart > offset
        && Arrays.equals(bytes, suffixStart, typeEnd, DEBIT_SUFFIX, 0, DEBIT_SUFFIX.length);
  }

  /** Returns the state key of the account that a leg with {@code stateKey} debits or credits. */
  public static ByteString getAccountKey(ByteString stateKey) {
    if (!isDebitKey(stateKey)) {
      return stateKey;
    }
    byte[] bytes = stateKey.toByteArray();
    int typeEnd = findTypeEnd(bytes, 1, bytes.length);
    return new ByteWriter(bytes.length)
        .writeRaw(bytes, 0, typeEnd - DEBIT_SUFFIX.length)
        .writeRaw(bytes, typeEnd, bytes.length - typeEnd)
        .toByteString();
  }

  private static int findTypeEnd(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end && bytes[index] != '/') {
      index++;
    }
    return index;
  }
}
