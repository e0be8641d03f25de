package org.wuhollow.peer.run;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.wuhollow.core.crypto.Hash;

/**
 * Page 0 of a run. The pages of the entries follow it, then those of the filter, and then a copy of
 * the header, without which one damaged page would make all the others unusable.
 *
 * @param filterCapacity the key count for which the filter is sized
 * @param missingInputs the union of {@link RunEntry#missingInputs} over the entries
 */
record RunHeader(IndexOwner owner, long entryCount, long filterCapacity, long missingInputs) {
  private static final int VERSION = 1;
  private static final int BYTES = 3 * Integer.BYTES + 3 * Long.BYTES + Hash.BYTES;

  /** Throws {@link DamagedRunException} unless page 0 is an intact header that fits the file. */
  static RunHeader read(PageFile file, IndexKind kind) throws IOException {
    return decodeForFile(file.readPages(0, 1), file, kind);
  }

  /** As {@link #read}, but the file can lack pages at its end, which then count as unreadable. */
  static RunHeader readFromTruncatedFile(PageFile file, IndexKind kind) throws IOException {
    RunHeader header = decodeOrThrow(file.readPages(0, 1), file, kind);
    return requireSize(header, file, header.countPages() >= file.countPages());
  }

  /** Returns nothing if the copy is damaged, or if the run is of release 0.3.0 or earlier. */
  static Optional<RunHeader> readCopy(PageFile file, IndexKind kind) throws IOException {
    ByteBuffer copy = file.readTrailer(BYTES).orElse(null);
    return copy == null ? Optional.empty() : Optional.of(decodeForFile(copy, file, kind));
  }

  /** Returns nothing unless {@code bytes} starts with a header of this version and {@code kind}. */
  static Optional<RunHeader> decode(ByteBuffer bytes, IndexKind kind) {
    if (bytes.remaining() < BYTES || bytes.getInt() != kind.magic || bytes.getInt() != VERSION) {
      return Optional.empty();
    }
    long entryCount = bytes.getLong();
    long filterCapacity = bytes.getLong();
    byte[] networkId = new byte[Hash.BYTES];
    bytes.get(networkId);
    var owner = new IndexOwner(kind, Hash.fromBytes(networkId), bytes.getInt());
    return Optional.of(new RunHeader(owner, entryCount, filterCapacity, bytes.getLong()));
  }

  void write(PageFile file) throws IOException {
    file.writePages(0, encodePage());
  }

  /** The copy is shorter than a page, so release 0.3.0 ignores it. */
  void writeCopy(PageFile file) throws IOException {
    file.writeTrailer(encodePage().limit(BYTES));
  }

  int getEntryBytes() {
    return owner.kind().entryBytes;
  }

  int getEntriesPerPage() {
    return PageFile.CONTENT_BYTES / getEntryBytes();
  }

  long getFirstFilterPage() {
    return 1 + Math.ceilDiv(entryCount, getEntriesPerPage());
  }

  int countEntries(long page) {
    return (int) Math.min(getEntriesPerPage(), entryCount - (page - 1) * getEntriesPerPage());
  }

  long countPages() {
    return getFirstFilterPage()
        + Math.ceilDiv(KeyFilter.computeSizeBytes(filterCapacity), PageFile.CONTENT_BYTES);
  }

  private static RunHeader decodeForFile(ByteBuffer bytes, PageFile file, IndexKind kind)
      throws IOException {
    RunHeader header = decodeOrThrow(bytes, file, kind);
    return requireSize(header, file, header.countPages() == file.countPages());
  }

  private static RunHeader decodeOrThrow(ByteBuffer bytes, PageFile file, IndexKind kind) {
    return decode(bytes, kind)
        .orElseThrow(
            () ->
                new DamagedRunException(
                    file,
                    "expected a run of the " + kind.getLabel() + " index, version " + VERSION));
  }

  private static RunHeader requireSize(RunHeader header, PageFile file, boolean fitsFile) {
    if (header.entryCount < 0 || header.filterCapacity < header.entryCount || !fitsFile) {
      throw new DamagedRunException(file, "its size does not match its header");
    }
    return header;
  }

  private ByteBuffer encodePage() {
    return ByteBuffer.allocate(PageFile.PAGE_BYTES)
        .putInt(owner.kind().magic)
        .putInt(VERSION)
        .putLong(entryCount)
        .putLong(filterCapacity)
        .put(owner.networkId().toByteArray())
        .putInt(owner.organizationId())
        .putLong(missingInputs)
        .clear();
  }
}
