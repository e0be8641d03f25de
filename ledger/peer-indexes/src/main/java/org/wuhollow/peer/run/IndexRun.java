package org.wuhollow.peer.run;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An immutable file with the entries of a span of heights, sorted by key. Thread-safe until it is
 * closed. Every read can throw {@link DamagedRunException}, but a search does so only if the intact
 * pages cannot decide it.
 */
final class IndexRun implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRun.class);

  /**
   * Keys are uniform, so interpolation needs about three reads. Bisection bounds the worst case.
   */
  private static final int MAX_INTERPOLATION_STEPS = 8;

  private final PageFile file;
  private final RunHeader header;
  private final AtomicReference<@Nullable DamagedRunException> firstDamage =
      new AtomicReference<>();

  /** Null until it is loaded, which a start does not wait for, and beyond the memory budget. */
  private volatile @Nullable KeyFilter filter;

  /** The pages before this one have been verified by {@link #verifyNextPages}. */
  private long nextUnverifiedPage;

  IndexRun(PageFile file, RunHeader header) {
    this.file = file;
    this.header = header;
  }

  HeightSpan getSpan() {
    return file.getSpan();
  }

  long getEntryCount() {
    return header.entryCount();
  }

  long getMissingInputs() {
    return header.missingInputs();
  }

  long countPages() {
    return header.countPages();
  }

  long getFirstFilterPage() {
    return header.getFirstFilterPage();
  }

  /** Returns whether any read has failed. */
  boolean isDamaged() {
    return firstDamage.get() != null;
  }

  void requireUndamaged() {
    DamagedRunException damage = firstDamage.get();
    if (damage != null) {
      throw damage;
    }
  }

  boolean hasFilter() {
    return filter != null;
  }

  long getFilterBytes() {
    return KeyFilter.computeSizeBytes(header.filterCapacity());
  }

  /** No search may run concurrently. */
  void unloadFilter() {
    KeyFilter loaded = filter;
    filter = null;
    if (loaded != null) {
      loaded.close();
    }
  }

  boolean isVerified() {
    return nextUnverifiedPage == countPages();
  }

  /** Returns the number of bytes that it has read. Only one thread may call it. */
  int verifyNextPages() {
    int byteCount = readPages(nextUnverifiedPage, PageFile.BATCH_PAGES).limit();
    nextUnverifiedPage += byteCount / PageFile.PAGE_BYTES;
    return byteCount;
  }

  /** Writes the copy of the header if that is absent or damaged. */
  void restoreHeaderCopy() throws IOException {
    if (RunHeader.readCopy(file, header.owner().kind()).isEmpty()) {
      try (PageFile writableFile = file.openForWriting()) {
        header.writeCopy(writableFile);
        writableFile.sync();
      }
    }
  }

  /** Marks the run as damaged if its file lacks pages. */
  void checkSize() throws IOException {
    if (file.countPages() < countPages()) {
      try {
        var _ = readPages(file.countPages(), 1);
      } catch (DamagedRunException _) {
        // The read has marked the run for a repair.
      }
    }
  }

  /** Does nothing for a damaged run, whose header may claim a filter that the file lacks. */
  void loadFilter() {
    if (isDamaged()) {
      return;
    }
    var loaded = new KeyFilter(header.filterCapacity());
    try {
      PageCursor pages = new PageCursor(header.getFirstFilterPage(), countPages());
      for (MemorySegment rest = loaded.getBytes(); rest.byteSize() > 0; ) {
        long length = Math.min(rest.byteSize(), PageFile.CONTENT_BYTES);
        rest =
            rest.copyFrom(MemorySegment.ofBuffer(pages.readNextPage()).asSlice(0, length))
                .asSlice(length);
      }
    } catch (RuntimeException e) {
      loaded.close();
      throw e;
    }
    filter = loaded;
  }

  <E> @Nullable E findEntry(RunKey key, RunEntry.Decoder<E> decoder) {
    KeyFilter loaded = filter;
    boolean mayContain = loaded == null ? mayStoredFilterContain(key) : loaded.mayContain(key);
    return mayContain ? searchPages(key, decoder) : null;
  }

  private boolean mayStoredFilterContain(RunKey key) {
    try {
      return KeyFilter.mayLineContain(readFilterLine(key), key);
    } catch (DamagedRunException _) {
      return true;
    }
  }

  /** A line can continue on the next page. */
  private byte[] readFilterLine(RunKey key) {
    long offset = KeyFilter.computeLineOffset(key, getFilterBytes());
    byte[] line = new byte[KeyFilter.LINE_BYTES];
    long page = header.getFirstFilterPage() + offset / PageFile.CONTENT_BYTES;
    int offsetInPage = (int) (offset % PageFile.CONTENT_BYTES);
    int length = Math.min(line.length, PageFile.CONTENT_BYTES - offsetInPage);
    readPages(page, 1).get(offsetInPage, line, 0, length);
    if (length < line.length) {
      readPages(page + 1, 1).get(0, line, length, line.length - length);
    }
    return line;
  }

  /** Returns at most {@code maxCount} whole pages. */
  ByteBuffer readPages(long firstPage, int maxCount) {
    try {
      return file.readPages(firstPage, Math.clamp(countPages() - firstPage, 0, maxCount));
    } catch (DamagedRunException e) {
      // An interrupt makes a read fail too.
      if (!Thread.currentThread().isInterrupted() && firstDamage.compareAndSet(null, e)) {
        LOG.warn(
            "{}. Its intact pages stay in use until it is rebuilt, which can need its blocks or"
                + " another peer of this organization.",
            e.getMessage());
      }
      throw e;
    }
  }

  <E> Iterator<E> iterateInKeyOrder(RunEntry.Decoder<E> decoder) {
    PageCursor pages = new PageCursor(1, header.getFirstFilterPage());
    return new Iterator<>() {
      private ByteBuffer page = ByteBuffer.allocate(0);
      private long nextIndex;

      @Override
      public boolean hasNext() {
        return nextIndex < header.entryCount();
      }

      @Override
      public E next() {
        int indexInPage = (int) (nextIndex++ % header.getEntriesPerPage());
        page = indexInPage == 0 ? pages.readNextPage() : page;
        return decoder.readEntry(page, indexInPage * header.getEntryBytes());
      }
    };
  }

  @Override
  public void close() throws IOException {
    unloadFilter();
    file.close();
  }

  private <E> @Nullable E searchPages(RunKey key, RunEntry.Decoder<E> decoder) {
    long startPage = 1;
    long endPage = header.getFirstFilterPage();
    double startQuantile = 0;
    double endQuantile = 1;
    for (int step = 0; startPage < endPage; step++) {
      double fraction =
          step < MAX_INTERPOLATION_STEPS
              ? (key.getQuantile() - startQuantile) / (endQuantile - startQuantile)
              : 0.5;
      long estimatedPage =
          Math.clamp(startPage + (long) (fraction * (endPage - startPage)), startPage, endPage - 1);
      IntactPage intact = readIntactPage(estimatedPage, startPage, endPage);
      long page = intact.number();
      ByteBuffer records = intact.records();
      int count = header.countEntries(page);
      RunKey firstKey = RunKey.read(records, 0);
      RunKey lastKey = RunKey.read(records, (count - 1) * header.getEntryBytes());
      if (key.compareTo(firstKey) < 0) {
        endPage = page;
        endQuantile = firstKey.getQuantile();
      } else if (key.compareTo(lastKey) > 0) {
        startPage = page + 1;
        startQuantile = lastKey.getQuantile();
      } else {
        return searchRecords(records, count, key, decoder);
      }
    }
    return null;
  }

  /** Any page from {@code startPage} up to but excluding {@code endPage} narrows a search. */
  private IntactPage readIntactPage(long preferredPage, long startPage, long endPage) {
    // The offsets are 0, 1, -1, 2, -2, 4 and so on.
    for (long offset = 0;
        offset < endPage - startPage;
        offset = offset > 0 ? -offset : Math.max(1, -2 * offset)) {
      long page = preferredPage + offset;
      try {
        if (page >= startPage && page < endPage) {
          return new IntactPage(page, readPages(page, 1));
        }
      } catch (DamagedRunException _) {
        // The run is marked for a repair.
      }
    }
    throw new DamagedRunException(file, "page " + preferredPage + " is damaged or unreadable");
  }

  private <E> @Nullable E searchRecords(
      ByteBuffer records, int count, RunKey key, RunEntry.Decoder<E> decoder) {
    for (int i = 0; i < count; i++) {
      if (RunKey.read(records, i * header.getEntryBytes()).equals(key)) {
        return decoder.readEntry(records, i * header.getEntryBytes());
      }
    }
    return null;
  }

  private record IntactPage(long number, ByteBuffer records) {}

  /** Reads pages in order, a batch at a time. Damage from {@code endPage} on fails no read. */
  private final class PageCursor {
    private final long endPage;
    private long nextPage;
    private ByteBuffer batch = ByteBuffer.allocate(0);
    private int indexInBatch;

    PageCursor(long firstPage, long endPage) {
      this.endPage = endPage;
      nextPage = firstPage;
    }

    ByteBuffer readNextPage() {
      if (indexInBatch * PageFile.PAGE_BYTES == batch.limit()) {
        batch = readPages(nextPage, Math.clamp(endPage - nextPage, 0, PageFile.BATCH_PAGES));
        indexInBatch = 0;
      }
      nextPage++;
      return PageFile.getContent(batch, indexInBatch++);
    }
  }
}
