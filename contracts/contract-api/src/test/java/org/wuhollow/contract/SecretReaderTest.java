package org.wuhollow.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SecretReaderTest {
  @Test
  void sumAsksForEveryOperandAlthoughOneIsUnreadable() {
    List<Byte> requestedIds = new ArrayList<>();
    var reader =
        new SecretReader() {
          @Override
          public OptionalLong findUnits(byte[] encrypted) {
            requestedIds.add(encrypted[1]);
            return OptionalLong.empty();
          }
        };
    SecretAmount sum = createStored(1).add(createStored(2)).subtract(createStored(3));

    assertThat(reader.findAmount(sum)).isEmpty();
    assertThat(requestedIds).containsExactly((byte) 1, (byte) 2, (byte) 3);
  }

  private static SecretAmount createStored(int id) {
    return new SecretAmount.Stored(new byte[] {SecretAmount.Stored.MARKER, (byte) id});
  }
}
