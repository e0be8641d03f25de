package org.wuhollow.peer.reference;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.wuhollow.core.crypto.Hash;

/**
 * Page 0 of a run. The pages of the holders follow it, and then those of the filter.
 *
 * @param filterCapacity the key count for which the filter is sized
 */
record RunHeader(Owner owner, long holderCount, long filterCapacity) {
  static final int HOLDERS_PER_PAGE = PageFile.CONTENT_BYTES / Holder.BYTES;
  private static final int MAGIC = 0x57485246; // "WHRF"
  private static final int VERSION = 1;

  /** Whose references a run holds. */
  record Owner(Hash networkId, int organizationId) {}

  static RunHeader read(PageFile file, Owner owner) throws IOException {
    RunHeader header = read(file);
    if (!owner.equals(header.owner)) {
      throw new DamagedRunException(file, "it belongs to another network or organization");
    }
    return header;
  }

  static RunHeader read(PageFile file) throws IOException {
    ByteBuffer page = file.readPages(0, 1);
    if (page.getInt() != MAGIC || page.getInt() != VERSION) {
      throw new DamagedRunException(file, "expected the header WHRF, version " + VERSION);
    }
    long holderCount = page.getLong();
    long filterCapacity = page.getLong();
    byte[] networkId = new byte[Hash.BYTES];
    page.get(networkId);
    var header =
        new RunHeader(
            new Owner(Hash.fromBytes(networkId), page.getInt()), holderCount, filterCapacity);
    if (header.holderCount < 0
        || header.filterCapacity < header.holderCount
        || header.countPages() != file.countPages()) {
      throw new DamagedRunException(file, "its size does not match its header");
    }
    return header;
  }

  void write(PageFile file) throws IOException {
    file.writePages(
        0,
        ByteBuffer.allocate(PageFile.PAGE_BYTES)
            .putInt(MAGIC)
            .putInt(VERSION)
            .putLong(holderCount)
            .putLong(filterCapacity)
            .put(owner.networkId.toByteArray())
            .putInt(owner.organizationId)
            .clear());
  }

  long getFirstFilterPage() {
    return 1 + Math.ceilDiv(holderCount, HOLDERS_PER_PAGE);
  }

  int countHolders(long page) {
    return (int) Math.min(HOLDERS_PER_PAGE, holderCount - (page - 1) * HOLDERS_PER_PAGE);
  }

  long countPages() {
    return getFirstFilterPage()
        + Math.ceilDiv(ReferenceFilter.computeSizeBytes(filterCapacity), PageFile.CONTENT_BYTES);
  }
}
