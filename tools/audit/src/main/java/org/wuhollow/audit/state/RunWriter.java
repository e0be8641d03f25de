package org.wuhollow.audit.state;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.audit.format.FieldWriter;

/** Writes the pages of a {@link StateRun} bottom-up, from rows or row pages in key order. */
final class RunWriter {
  /** A search hashes one page of rows, and each such page adds about 60 bytes of index. */
  static final int MIN_ROW_PAGE_BYTES = 2_048;

  /** A page that is not written yet. */
  private static final class OpenPage {
    FieldWriter content = new FieldWriter();
    byte[] firstKey = new byte[0];
    int entryCount;

    FieldWriter startEntry(byte[] key) {
      firstKey = entryCount++ == 0 ? key : firstKey;
      return content;
    }
  }

  private final OutputStream output;
  private final OpenPage rowPage = new OpenPage();

  /** One for each level, from the lowest up. */
  private final List<OpenPage> indexPages = new ArrayList<>();

  private long offset;

  RunWriter(PageFile file) {
    output = new BufferedOutputStream(Channels.newOutputStream(file.channel()), 1 << 16);
  }

  void addRow(StateRow row) throws IOException {
    row.encodeTo(rowPage.startEntry(row.key()));
    if (rowPage.content.size() >= MIN_ROW_PAGE_BYTES) {
      addRowPage(writePage(rowPage));
    }
  }

  /** The page can be in another file, if all of the run's row pages are. */
  void addRowPage(PageReference page) throws IOException {
    addChild(0, page);
  }

  /** Returns nothing if no row was added. */
  Optional<StateRun.Root> finishRun() throws IOException {
    if (rowPage.entryCount > 0) {
      addRowPage(writePage(rowPage));
    }
    if (indexPages.isEmpty()) {
      return Optional.empty();
    }
    for (int level = 0; level < indexPages.size() - 1; level++) {
      addChild(level + 1, writePage(indexPages.get(level)));
    }
    var root = new StateRun.Root(writePage(indexPages.getLast()), indexPages.size());
    output.flush();
    return Optional.of(root);
  }

  private void addChild(int level, PageReference child) throws IOException {
    if (level == indexPages.size()) {
      indexPages.add(new OpenPage());
    }
    OpenPage page = indexPages.get(level);
    if (page.entryCount == IndexPage.MAX_CHILD_COUNT) {
      addChild(level + 1, writePage(page));
    }
    child.encodeTo(page.startEntry(child.firstKey()));
  }

  /** Leaves {@code page} empty. */
  private PageReference writePage(OpenPage page) throws IOException {
    byte[] content = page.content.toByteString().toByteArray();
    PageReference reference = PageReference.create(page.firstKey, offset, content);
    output.write(content);
    offset += content.length;
    page.content = new FieldWriter();
    page.entryCount = 0;
    return reference;
  }
}
