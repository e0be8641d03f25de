package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ArrayView;

/**
 * A state key as a map key. Being comparable keeps a hash map logarithmic when a client chooses
 * keys with colliding hash codes.
 */
public final class StateKey implements Comparable<StateKey> {
  private final byte[] bytes;
  private final int hashCode;

  public StateKey(ByteString stateKey) {
    this.bytes = ArrayView.of(stateKey).toExactArray();
    this.hashCode = Arrays.hashCode(bytes) * 0x9e3779b9;
  }

  /** Returns the backing array, which must not be modified. */
  public byte[] getBytes() {
    return bytes;
  }

  @Override
  public int compareTo(StateKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StateKey key
        && hashCode == key.hashCode
        && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hashCode;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(bytes);
  }
}
