package org.wuhollow.audit.state;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.audit.format.Decoder;

/** The encoded references to a page's children, ascending by first key. Immutable. */
final class IndexPage {
  static final int MAX_CHILD_COUNT = 32;

  private final long offset;
  private final byte[] content;
  private final int[] childOffsets;

  IndexPage(long offset, byte[] content) {
    this.offset = offset;
    this.content = content;
    int[] offsets = new int[MAX_CHILD_COUNT];
    int count = 0;
    for (Decoder decoder = new Decoder(content);
        decoder.hasRemaining();
        PageReference.skipEncoding(decoder)) {
      offsets[count++] = decoder.getOffset();
    }
    childOffsets = Arrays.copyOf(offsets, count);
  }

  long getOffset() {
    return offset;
  }

  PageReference getChild(int index) {
    return PageReference.decode(new Decoder(content, childOffsets[index]));
  }

  /** Returns the last child that starts at or below {@code key}, or else the first. */
  int findChildIndex(byte[] key) {
    int low = 0;
    for (int high = childOffsets.length - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (new Decoder(content, childOffsets[middle]).compareBytes(key) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  Stream<PageReference> streamChildren(int firstIndex) {
    return IntStream.range(firstIndex, childOffsets.length).mapToObj(this::getChild);
  }
}
