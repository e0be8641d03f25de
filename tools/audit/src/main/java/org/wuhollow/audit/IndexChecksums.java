package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.log.PeerLedger;

/**
 * Verifies the checksums of a peer's duplicate, status and report indexes. Damage is a warning,
 * since a power loss can cause it and the peer rebuilds the file.
 */
record IndexChecksums(PeerLedger peer, Findings findings) {
  private static final Pattern STATUS_NAME = Pattern.compile("00([0-9]{18})-00([0-9]{18})\\.idx");
  private static final long STATUS_MAGIC_AND_VERSION = 0x57485458_00000002L; // "WHTX"
  private static final int STATUS_HEADER_BYTES = 12;
  private static final int MIN_PARTITION_COUNT = 1_024;
  private static final int MAX_SPLIT_BITS = 12;
  private static final int DECISION_BYTES = 69;
  private static final int BUFFER_BYTES = 1 << 16;

  private interface FileCheck {
    void checkFile(Path file) throws IOException;
  }

  void checkIndexes() {
    Path data = peer.directory().resolve("data");
    checkTree(data.resolve("duplicate-index"), IndexChecksums::checkDuplicateFile);
    checkTree(data.resolve("status-index"), IndexChecksums::checkStatusFile);
    checkTree(data.resolve("report-index"), IndexChecksums::checkReportFile);
  }

  private void checkTree(Path path, FileCheck check) {
    try {
      if (Files.isDirectory(path)) {
        try (Stream<Path> children = Files.list(path)) {
          children.sorted().forEach(child -> checkTree(child, check));
        }
      } else if (!path.toString().endsWith(".tmp")) {
        check.checkFile(path);
      }
    } catch (NoSuchFileException e) {
      // The peer has not built this index, or has merged the file into another.
    } catch (BadDataException | IOException e) {
      findings.addWarning(
          peer.name(),
          "%s is damaged, which the peer repairs when it reads the file: %s"
              .formatted(path, e instanceof EOFException ? "it is truncated" : e.getMessage()));
    }
  }

  /** A generation's decisions are complete only once it has tables. */
  private static void checkDuplicateFile(Path file) throws IOException {
    String name = file.getFileName().toString();
    if (name.endsWith(".tables")) {
      AtomicFiles.readPayload(file);
    } else if (name.endsWith(".decisions")
        && Files.exists(file.resolveSibling(name.replace(".decisions", ".tables")))) {
      try (DataInputStream input = openFile(file)) {
        long decisionCount = Math.ceilDiv(Files.size(file), DECISION_BYTES);
        for (int index = 0; index < decisionCount; index++) {
          int checksum = computeChecksum(new byte[0], input, DECISION_BYTES - Integer.BYTES);
          require(input.readInt() == (checksum ^ index), "a decision fails its checksum");
        }
      }
    }
  }

  private static void checkStatusFile(Path file) throws IOException {
    Matcher name = STATUS_NAME.matcher(file.getFileName().toString());
    if (!name.matches()) {
      return;
    }
    try (DataInputStream input = openFile(file)) {
      require(
          input.readLong() == STATUS_MAGIC_AND_VERSION, "it is not a status index of version 2");
      int splitBits = input.readInt();
      require(splitBits >= 0 && splitBits <= MAX_SPLIT_BITS, "split_bits is " + splitBits);
      int partitionCount = MIN_PARTITION_COUNT << splitBits;
      ByteBuffer offsets = ByteBuffer.allocate((partitionCount + 1) * Long.BYTES);
      input.readFully(offsets.array());
      long offset = STATUS_HEADER_BYTES + (long) offsets.capacity();
      require(offsets.getLong() == offset, "the first partition_offset is wrong");
      ByteBuffer prefix =
          ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES)
              .putLong(Long.parseLong(name.group(1)))
              .putLong(Long.parseLong(name.group(2)))
              .putInt(splitBits);
      for (int index = 0; index < partitionCount; index++) {
        long entryBytes = Integer.toUnsignedLong(input.readInt());
        int expectedChecksum = input.readInt();
        offset += 2L * Integer.BYTES + entryBytes;
        require(offsets.getLong() == offset, "a partition_offset is wrong");
        prefix.putInt(prefix.position(), index);
        require(
            computeChecksum(prefix.array(), input, entryBytes) == expectedChecksum,
            "a partition fails its checksum");
      }
    }
  }

  private static void checkReportFile(Path file) throws IOException {
    // The size must be that of the open file, since a running peer replaces its manifest.
    try (var channel = Files.newByteChannel(file)) {
      var input = new DataInputStream(Channels.newInputStream(channel));
      int checksum = computeChecksum(new byte[0], input, channel.size() - Integer.BYTES);
      require(input.readInt() == checksum, "it fails its checksum");
    }
  }

  private static DataInputStream openFile(Path file) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  /** Returns the CRC32C of {@code prefix} and the next {@code byteCount} bytes of {@code input}. */
  private static int computeChecksum(byte[] prefix, DataInputStream input, long byteCount)
      throws IOException {
    var checksum = new CRC32C();
    checksum.update(prefix);
    for (long remaining = byteCount; remaining > 0; remaining -= BUFFER_BYTES) {
      byte[] bytes = new byte[(int) Math.min(remaining, BUFFER_BYTES)];
      input.readFully(bytes);
      checksum.update(bytes);
    }
    return (int) checksum.getValue();
  }
}
