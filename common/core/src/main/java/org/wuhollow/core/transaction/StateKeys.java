package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteReader;

/** A state key is the contract ID's byte followed by the contract's own key. */
public final class StateKeys {
  public static final int IDENTITY_CONTRACT_ID = 0;
  public static final int MAX_KEY_BYTES = 512;

  private StateKeys() {}

  public static ByteString create(int contractId, ByteString key) {
    byte[] stateKey = new byte[1 + key.size()];
    stateKey[0] = (byte) contractId;
    key.copyTo(stateKey, 1);
    return UnsafeByteOperations.unsafeWrap(stateKey);
  }

  public static ByteString create(int contractId, String key) {
    return create(contractId, ByteString.copyFromUtf8(key));
  }

  public static ByteString createIdentityKey(int organizationId, String identity) {
    return create(IDENTITY_CONTRACT_ID, "client/" + organizationId + "/" + identity);
  }

  public static ByteString createReferenceKey(int organizationId, ByteString reference) {
    return create(
        IDENTITY_CONTRACT_ID,
        ByteString.copyFromUtf8("reference/" + organizationId + "/").concat(reference));
  }

  /**
   * Returns an exclusive bound above every key of the contract, since keys have a maximum length.
   */
  public static ByteString createUpperBound(int contractId) {
    byte[] key = new byte[MAX_KEY_BYTES + 1];
    Arrays.fill(key, (byte) 0xff);
    return create(contractId, UnsafeByteOperations.unsafeWrap(key));
  }

  /** Returns the lowest key above {@code key}, as a copy that keeps no larger buffer reachable. */
  public static ByteString createSuccessor(ByteString key) {
    return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(key.toByteArray(), key.size() + 1));
  }

  public static ByteString getContractKey(ByteString stateKey) {
    return stateKey.substring(1);
  }

  public static int getContractId(ByteString stateKey) {
    return Byte.toUnsignedInt(stateKey.byteAt(0));
  }

  public static int compare(ByteString left, ByteString right) {
    ArrayView leftView = ArrayView.of(left);
    ArrayView rightView = ArrayView.of(right);
    return Arrays.compareUnsigned(
        leftView.getArray(),
        leftView.getStart(),
        leftView.getEnd(),
        rightView.getArray(),
        rightView.getStart(),
        rightView.getEnd());
  }

  static ByteString readKey(ByteReader reader, int minimumBytes) {
    return reader.readRaw(reader.readInt("key length", minimumBytes, MAX_KEY_BYTES));
  }
}
