package org.wuhollow.peer.run;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** A file of 4 KiB pages, each of which ends in a checksum. Reads are thread-safe. */
final class PageFile implements Closeable {
  static final int PAGE_BYTES = 4096;
  static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;
  static final int BATCH_PAGES = 64;
  private static final long TRAILER_PAGE_NUMBER = -1;

  /** Syncing in steps keeps the writeback from delaying the block log's fsync. */
  private static final int SYNC_INTERVAL_PAGES = 1024;

  /**
   * A copy or merge of a large run evicts its pages in steps of this many, since they would
   * otherwise displace the state from the page cache.
   */
  private static final int EVICTION_INTERVAL_PAGES = 4 * SYNC_INTERVAL_PAGES;

  private final FileSystem fileSystem;
  private final Path path;
  private final FileHandle handle;
  private final HeightSpan span;
  private long unsyncedPageCount;

  PageFile(FileSystem fileSystem, Path path, FileHandle handle, HeightSpan span) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.handle = handle;
    this.span = span;
  }

  /** Returns a view of the content of one of {@code pages}. */
  static ByteBuffer getContent(ByteBuffer pages, int index) {
    return pages.slice(index * PAGE_BYTES, CONTENT_BYTES);
  }

  PageFile openForWriting() throws IOException {
    return new PageFile(fileSystem, path, fileSystem.openForWriting(path), span);
  }

  Path getPath() {
    return path;
  }

  HeightSpan getSpan() {
    return span;
  }

  long countPages() throws IOException {
    return handle.getSize() / PAGE_BYTES;
  }

  /** Throws {@link DamagedRunException} if a page cannot be read or fails its checksum. */
  ByteBuffer readPages(long firstPage, int pageCount) {
    ByteBuffer pages = ByteBuffer.allocate(pageCount * PAGE_BYTES);
    try {
      handle.readFully(firstPage * PAGE_BYTES, pages);
    } catch (IOException e) {
      throw new DamagedRunException(this, "page " + firstPage + " is unreadable: " + e);
    }
    verifyPages(firstPage, pages.flip());
    evictEarlierPages(firstPage, pageCount);
    return pages;
  }

  void verifyPages(long firstPage, ByteBuffer pages) {
    for (int i = 0; i < pages.limit() / PAGE_BYTES; i++) {
      if (pages.getInt(i * PAGE_BYTES + CONTENT_BYTES)
          != computeChecksum(firstPage + i, getContent(pages, i))) {
        throw new DamagedRunException(
            this, "the checksum of page " + (firstPage + i) + " does not match");
      }
    }
  }

  /** Sets the checksums in {@code pages}, and writes them. */
  void writePages(long firstPage, ByteBuffer pages) throws IOException {
    int pageCount = pages.limit() / PAGE_BYTES;
    for (int i = 0; i < pageCount; i++) {
      pages.putInt(
          i * PAGE_BYTES + CONTENT_BYTES, computeChecksum(firstPage + i, getContent(pages, i)));
    }
    handle.write(firstPage * PAGE_BYTES, pages);
    unsyncedPageCount += pageCount;
    if (unsyncedPageCount >= SYNC_INTERVAL_PAGES) {
      sync();
    }
    evictEarlierPages(firstPage, pageCount);
  }

  /** Writes {@code content} and a checksum after the last whole page. */
  void writeTrailer(ByteBuffer content) throws IOException {
    int checksum = computeChecksum(TRAILER_PAGE_NUMBER, content.duplicate());
    handle.write(
        countPages() * PAGE_BYTES,
        ByteBuffer.allocate(content.remaining() + Integer.BYTES)
            .put(content)
            .putInt(checksum)
            .flip());
  }

  /** Returns nothing if the trailer is absent, unreadable or damaged. */
  Optional<ByteBuffer> readTrailer(int contentBytes) {
    ByteBuffer trailer = ByteBuffer.allocate(contentBytes + Integer.BYTES);
    try {
      handle.readFully(countPages() * PAGE_BYTES, trailer);
    } catch (IOException _) {
      return Optional.empty();
    }
    return Optional.of(trailer.slice(0, contentBytes))
        .filter(
            content ->
                trailer.getInt(contentBytes)
                    == computeChecksum(TRAILER_PAGE_NUMBER, content.duplicate()));
  }

  void sync() throws IOException {
    unsyncedPageCount = 0;
    handle.sync();
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }

  private void evictEarlierPages(long firstPage, int pageCount) {
    if (pageCount > 1
        && firstPage % EVICTION_INTERVAL_PAGES + pageCount >= EVICTION_INTERVAL_PAGES) {
      fileSystem.evictFromCache(path, (firstPage + pageCount) * PAGE_BYTES);
    }
  }

  private int computeChecksum(long page, ByteBuffer content) {
    return Checksums.computeCrc32c(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(span.first())
            .putLong(span.last())
            .putLong(page)
            .flip(),
        content);
  }
}
