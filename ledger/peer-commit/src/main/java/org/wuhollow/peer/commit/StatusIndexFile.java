package org.wuhollow.peer.commit;

import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * An immutable file that maps 42-bit prefixes of the IDs decided in a span of blocks to their
 * positions. A match is only a candidate: the block has the full ID. See
 * docs/reference/storage-formats.md.
 *
 * <p>The first 10 bits of an ID are its group, and the next 32 its fingerprint. A larger file
 * divides each group into more partitions, so a search reads the same amount from any file.
 */
record StatusIndexFile(long firstHeight, long lastHeight) {
  static final long MAGIC_AND_VERSION = 0x57485458_00000002L; // "WHTX"
  static final int HEADER_BYTES = 12;
  static final int ENTRY_BYTES = 10;
  static final int GROUP_BITS = 10;
  static final int GROUP_COUNT = 1 << GROUP_BITS;
  static final int MAX_SPLIT_BITS = 12;

  /** Height offsets have 31 bits. */
  static final int MAX_BLOCK_COUNT = Integer.MAX_VALUE;

  private static final Pattern NAME = Pattern.compile("0(\\d{19})-0(\\d{19})\\.idx");

  static Optional<StatusIndexFile> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new StatusIndexFile(
                Long.parseUnsignedLong(matcher.group(1)), Long.parseUnsignedLong(matcher.group(2))))
        : Optional.empty();
  }

  static int getGroup(long idPrefix) {
    return (int) (idPrefix >>> (Long.SIZE - GROUP_BITS));
  }

  static int getFingerprint(long idPrefix) {
    return (int) (idPrefix >>> (Integer.SIZE - GROUP_BITS));
  }

  /** Returns the partition's index within its group, which has 2^{@code splitBits} of them. */
  static int getPartitionIndex(int fingerprint, int splitBits) {
    return (int) (Integer.toUnsignedLong(fingerprint) >>> (Integer.SIZE - splitBits));
  }

  String getName() {
    return String.format(Locale.ROOT, "%020d-%020d.idx", firstHeight, lastHeight);
  }

  int computeChecksum(int splitBits, int partition, ByteBuffer entries) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(24)
            .putLong(firstHeight)
            .putLong(lastHeight)
            .putInt(splitBits)
            .putInt(partition)
            .flip());
    checksum.update(entries.duplicate());
    return (int) checksum.getValue();
  }
}
