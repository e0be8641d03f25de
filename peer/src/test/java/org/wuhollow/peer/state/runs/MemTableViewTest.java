package org.wuhollow.peer.state.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MemTableViewTest {
  private final MemTable table = new MemTable(1 << 20, 1);

  @Test
  void scansOfAnOldViewDoNotPassOverLaterKeys() {
    putKeys(0, 3);
    MemTableView scannedEarly = MemTableView.of(table);
    MemTableView scannedLate = MemTableView.of(table);
    assertThat(listKeyNumbers(scannedEarly)).containsExactlyInAnyOrder(0, 1, 2);

    putKeys(3, 4 * MemTable.MAX_INVISIBLE_KEYS);
    table.sortKeys(table.getKeyCount());

    assertThat(listKeyNumbers(scannedEarly)).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(listKeyNumbers(scannedLate)).containsExactlyInAnyOrder(0, 1, 2);
  }

  private void putKeys(int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      table.put(("key" + i).getBytes(UTF_8), i * 0x9e3779b97f4a7c15L, ByteBuffer.allocate(1));
    }
  }

  private static int[] listKeyNumbers(MemTableView view) {
    return view.getSequences().stream().flatMapToInt(Arrays::stream).toArray();
  }
}
