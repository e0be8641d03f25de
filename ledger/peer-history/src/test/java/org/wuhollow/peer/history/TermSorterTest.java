package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TermSorterTest {
  /** The last three have the same UTF-8. */
  private static final List<String> TERMS =
      List.of("", "a", "a\0", "a\1", "ab", "\u00e9", "?", "\ud800", "\udc00");

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {0, 3_000, TermSorter.DEFAULT_BUFFER_BYTES})
  void writesEachTermOfEachRowOnceAndInOrder(int maxBufferBytes) throws Exception {
    var random = new Random(1);
    Set<String> expected = new TreeSet<>();
    try (var engine = new StoreEngine(directory, 0);
        Store store = Store.open(engine, directory.resolve("store"));
        var files = new SortedFileWriter(store);
        var sorter = new TermSorter(engine, directory.resolve("terms"), maxBufferBytes, () -> {})) {
      for (int row = 1; row <= 500; row++) {
        ByteString key = ByteString.copyFromUtf8((1_000 + row) + "\0".repeat(row % 3));
        for (int count = random.nextInt(4); count > 0; count--) {
          String term = TERMS.get(random.nextInt(TERMS.size()));
          sorter.addTerm(term, StoreKeys.createKey(StoreKeys.ROW, key), row);
          expected.add(
              describeEntry(StoreKeys.createTermKey(ByteString.copyFromUtf8(term), key), row));
        }
        sorter.spillIfFull();
      }
      boolean hasMore = true;
      while (hasMore) {
        hasMore = sorter.writeNextTerms(files);
      }
      files.finishFile();

      List<String> actual = new ArrayList<>();
      try (StoreSnapshot snapshot = store.openSnapshot();
          TemporalCursor terms =
              TemporalReader.afterBlock(snapshot, 1, 1)
                  .openCursor(
                      new byte[] {StoreKeys.TERM}, StoreKeys.createSpaceEnd(StoreKeys.TERM))) {
        for (var term = terms.readNext(); term != null; term = terms.readNext()) {
          actual.add(describeEntry(term.logicalKey(), term.startVersion()));
        }
      }
      assertThat(actual).containsExactlyElementsOf(expected);
    }
  }

  private static String describeEntry(byte[] logicalKey, long version) {
    return HexFormat.of().formatHex(logicalKey) + " " + version;
  }
}
