package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.Optional;
import java.util.RandomAccess;
import org.wuhollow.core.codec.ByteReader;

/** The arguments of a well-formed proposal, each decoded when it is requested. */
final class EncodedArguments extends AbstractList<Optional<ByteString>> implements RandomAccess {
  private final byte[] bytes;
  private final int[] offsets;

  /** {@code reader} is at the argument count. */
  EncodedArguments(ByteReader reader) {
    bytes = reader.getArray();
    offsets = new int[reader.readCount()];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = reader.getArrayOffset();
      ProposalView.skipArgument(reader);
    }
  }

  @Override
  public Optional<ByteString> get(int index) {
    return ProposalView.readArgument(new ByteReader(bytes, offsets[index], bytes.length));
  }

  @Override
  public int size() {
    return offsets.length;
  }
}
