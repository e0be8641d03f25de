package org.wuhollow.peer.run;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;

/** Writes the content of one run. */
final class RunWriter {
  private final PageFile file;
  private final Pacer pacer;
  private final ByteBuffer batch = ByteBuffer.allocate(PageFile.BATCH_PAGES * PageFile.PAGE_BYTES);
  private long firstBatchPage = 1;
  private int batchPageCount;
  private long batchStartNanos = System.nanoTime();

  /** Called after each batch of pages. It can sleep, or throw to abandon the run. */
  @FunctionalInterface
  interface Pacer {
    Pacer NONE = (_, _) -> {};

    void pauseAfter(long startNanos, long sizeBytes) throws InterruptedException;
  }

  RunWriter(PageFile file, Pacer pacer) {
    this.file = file;
    this.pacer = pacer;
  }

  /** Combines the entries of each key. {@code entries} has at most {@code maxCount}, sorted. */
  <E extends RunEntry<E>> void writeRun(IndexOwner owner, Iterator<E> entries, long maxCount)
      throws IOException, InterruptedException {
    try (var filter = new KeyFilter(maxCount)) {
      long count = 0;
      long missingInputs = 0;
      ByteBuffer page = ByteBuffer.allocate(0);
      for (E next = Iterators.getNext(entries, null); next != null; count++) {
        E entry = next;
        next = Iterators.getNext(entries, null);
        while (next != null && next.key().equals(entry.key())) {
          entry = entry.combineWith(next);
          next = Iterators.getNext(entries, null);
        }
        page = page.remaining() < owner.kind().entryBytes ? startPage() : page;
        entry.write(page);
        filter.addKey(entry.key());
        missingInputs |= entry.missingInputs();
      }
      for (MemorySegment rest = filter.getBytes(); rest.byteSize() > 0; ) {
        long length = Math.min(rest.byteSize(), PageFile.CONTENT_BYTES);
        MemorySegment.ofBuffer(startPage()).copyFrom(rest.asSlice(0, length));
        rest = rest.asSlice(length);
      }
      writeBatch();
      new RunHeader(owner, count, maxCount, missingInputs).write(file);
    }
  }

  private ByteBuffer startPage() throws IOException, InterruptedException {
    if (batchPageCount == PageFile.BATCH_PAGES) {
      writeBatch();
      Arrays.fill(batch.array(), (byte) 0);
      pacer.pauseAfter(batchStartNanos, batch.capacity());
      batchStartNanos = System.nanoTime();
    }
    return PageFile.getContent(batch, batchPageCount++);
  }

  private void writeBatch() throws IOException {
    file.writePages(firstBatchPage, batch.slice(0, batchPageCount * PageFile.PAGE_BYTES));
    firstBatchPage += batchPageCount;
    batchPageCount = 0;
  }
}
