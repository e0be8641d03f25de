package org.wuhollow.core.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArrayViewTest {
  @Test
  void everyKindOfByteStringYieldsItsBytes() {
    byte[] array = new byte[1000];
    new Random(1).nextBytes(array);
    ByteString whole = UnsafeByteOperations.unsafeWrap(array);
    ByteString direct =
        UnsafeByteOperations.unsafeWrap(ByteBuffer.allocateDirect(array.length).put(array).flip());
    ByteString part = whole.substring(7, 600);

    for (ByteString bytes :
        List.of(ByteString.EMPTY, whole, part, direct, part.concat(whole), whole.concat(direct))) {
      assertArrayEquals(bytes.toByteArray(), ArrayView.of(bytes).toExactArray());
    }
    assertSame(array, ArrayView.of(part).getArray());
  }

  @Test
  void aReaderStaysWithinASubstring() {
    var reader = new ByteReader(ByteString.fromHex("0102030405").substring(1, 3));

    assertEquals(2, reader.readByte());
    assertEquals(1, reader.getPosition());
    assertThrows(MalformedDataException.class, () -> reader.readRaw(2));
    assertEquals(ByteString.fromHex("03"), reader.readRaw(1));
    assertThrows(MalformedDataException.class, reader::readByte);
  }
}
