package org.wuhollow.audit.state;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.FieldWriter;

/**
 * Immutable sorted rows, as a Merkle B-tree. Opening one reads only its root, and a search verifies
 * only the pages that it uses. Thread-safe. Reads throw {@link UncheckedIOException}.
 */
final class StateRun implements Closeable {
  /** A page has about 2 KiB, so a run's cache takes at most 1/32 of the heap. */
  private static final int MAX_CACHED_INDEX_PAGES =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 16, 1, 1 << 18);

  /** For the keys that many transactions read, such as identities. */
  private static final int MAX_CACHED_SEARCHES = 1 << 14;

  /** The root page of a run, which is {@code depth} levels above its rows. */
  record Root(PageReference page, int depth) {
    static Root decode(Decoder decoder) {
      return new Root(PageReference.decode(decoder), decoder.readInt());
    }

    FieldWriter encodeTo(FieldWriter writer) {
      return page.encodeTo(writer).writeUvarint(depth);
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Search(byte[] key, @Nullable StateValue value) {}

  private final PageFile indexFile;
  private final PageFile rowFile;
  private final Root root;

  /** Both caches hold immutable elements, so a race only causes a miss. */
  private final @Nullable IndexPage[] indexPages = new IndexPage[MAX_CACHED_INDEX_PAGES];

  private final @Nullable Search[] searches = new Search[MAX_CACHED_SEARCHES];

  /** {@code rowFile} is the initial state, or else {@code indexFile} itself. */
  StateRun(PageFile indexFile, PageFile rowFile, Root root) {
    this.indexFile = indexFile;
    this.rowFile = rowFile;
    this.root = root;
  }

  Path getPath() {
    return indexFile.path();
  }

  Root getRoot() {
    return root;
  }

  boolean isInitialState() {
    return !rowFile.equals(indexFile);
  }

  long getSizeBytes() throws IOException {
    return rowFile.channel().size();
  }

  void checkRoot() {
    readIndexPage(root.page());
  }

  void syncFile() throws IOException {
    indexFile.channel().force(/* metaData= */ true);
  }

  /** Returns null if the run has neither a value nor a deletion of {@code key}. */
  @Nullable StateValue findValue(byte[] key) {
    int slot = selectSlot(Arrays.hashCode(key), searches.length);
    Search search = searches[slot];
    if (search == null || !Arrays.equals(search.key(), key)) {
      search = new Search(key, searchPages(key));
      searches[slot] = search;
    }
    return search.value();
  }

  RowCursor createCursor(byte[] startKey) {
    return new Cursor(startKey);
  }

  /** Returns at most {@code maxCount} ascending keys, which divide the rows about equally. */
  List<byte[]> listBoundaryKeys(int maxCount) {
    List<PageReference> level = List.of(root.page());
    for (int depth = root.depth();
        depth > 0 && level.size() * IndexPage.MAX_CHILD_COUNT <= maxCount;
        depth--) {
      level = level.stream().flatMap(page -> readIndexPage(page).streamChildren(0)).toList();
    }
    return level.stream().map(PageReference::firstKey).toList();
  }

  @Override
  public void close() throws IOException {
    try (indexFile) {
      rowFile.close();
    }
  }

  private @Nullable StateValue searchPages(byte[] key) {
    PageReference reference = root.page();
    if (Arrays.compareUnsigned(key, reference.firstKey()) < 0) {
      return null;
    }
    for (int depth = root.depth(); depth > 0; depth--) {
      IndexPage page = readIndexPage(reference);
      reference = page.getChild(page.findChildIndex(key));
    }
    for (Decoder rows = new Decoder(rowFile.readPage(reference));
        rows.hasRemaining();
        StateRow.skipValue(rows)) {
      int order = rows.compareBytes(key);
      if (order >= 0) {
        return order == 0 ? StateRow.decodeValue(rows) : null;
      }
    }
    return null;
  }

  private IndexPage readIndexPage(PageReference reference) {
    int slot = selectSlot(reference.offset(), indexPages.length);
    IndexPage page = indexPages[slot];
    if (page == null || page.getOffset() != reference.offset()) {
      page = new IndexPage(reference.offset(), indexFile.readPage(reference));
      indexPages[slot] = page;
    }
    return page;
  }

  private static int selectSlot(long value, int slotCount) {
    return (int) Math.unsignedMultiplyHigh(value * 0x9e3779b97f4a7c15L, slotCount);
  }

  private final class Cursor implements RowCursor {
    private final byte[] startKey;

    /** The unread pages of each level, from that of the root down. */
    private final Deque<Iterator<PageReference>> levels = new ArrayDeque<>();

    private Decoder rows = new Decoder(new byte[0]);

    Cursor(byte[] startKey) {
      this.startKey = startKey;
      levels.add(List.of(root.page()).iterator());
    }

    @Override
    public @Nullable StateRow readRow() {
      while (rows.hasRemaining() || openNextPage()) {
        StateRow row = StateRow.decode(rows);
        if (Arrays.compareUnsigned(row.key(), startKey) >= 0) {
          return row;
        }
      }
      return null;
    }

    private boolean openNextPage() {
      while (!levels.isEmpty()) {
        if (!levels.getLast().hasNext()) {
          levels.removeLast();
        } else if (levels.size() > root.depth()) {
          rows = new Decoder(rowFile.readPage(levels.getLast().next()));
          return true;
        } else {
          IndexPage page = readIndexPage(levels.getLast().next());
          levels.add(page.streamChildren(page.findChildIndex(startKey)).iterator());
        }
      }
      return false;
    }
  }
}
