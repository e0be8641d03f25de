package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.ChangeBatch;

class MemTableViewTest {
  private final MemTable table = new MemTable(4 << 20, 1);

  @Test
  void scansOfAnOldViewDoNotPassOverLaterKeys() {
    putKeys(0, 3);
    MemTableView scannedEarly = MemTableView.of(table);
    MemTableView scannedLate = MemTableView.of(table);
    assertThat(countKeys(scannedEarly)).isEqualTo(3);

    putKeys(3, 4 * MemTable.MAX_INVISIBLE_KEYS);

    assertThat(countKeys(MemTableView.of(table))).isEqualTo(table.getKeyCount());
    assertThat(countKeys(scannedEarly)).isEqualTo(3);
    assertThat(countKeys(scannedLate)).isEqualTo(3);
  }

  @Test
  void sortsKeysThatDifferOnlyInFinalZerosOrAfterLongPrefixes() {
    List<ByteString> expected = new ArrayList<>();
    for (int length = 1; length <= 300; length++) {
      expected.add(ByteString.copyFrom(new byte[length]));
      expected.add(expected.getLast().concat(ByteString.fromHex("80")));
    }
    Collections.shuffle(expected, new Random(1));
    expected.forEach(this::putKey);
    expected.sort(StateKeys::compare);

    List<Cursor> cursors = new ArrayList<>();
    MemTableView.of(table).addCursors(Cursor.FIRST_KEY, cursors);

    for (ByteString key : expected) {
      assertThat(cursors.getFirst().advance()).isTrue();
      assertThat(cursors.getFirst().copyKey()).isEqualTo(key);
    }
  }

  private void putKeys(int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      putKey(ByteString.copyFromUtf8("key" + i));
    }
  }

  private void putKey(ByteString key) {
    var changes = new ChangeBatch();
    int index = changes.addKey(key.toByteArray(), 0, key.size());
    table.put(changes, index, new KeyHasher(1).computeHash(key.toByteArray(), 0, key.size()), 1);
  }

  private static int countKeys(MemTableView view) {
    return view.getSequences().stream().mapToInt(sequence -> sequence.length).sum();
  }
}
