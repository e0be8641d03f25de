package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;
import static org.wuhollow.audit.state.StateValue.VERSIONS_PER_BLOCK;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.log.PeerLedger;

/**
 * Verifies the checksums of a peer's duplicate and status indexes. Damage is a warning, since a
 * power loss can cause it and the peer rebuilds the file. {@code spans} gets each intact file of
 * decisions or statuses.
 */
record IndexChecksums(PeerLedger peer, Findings findings, Consumer<IndexSpan> spans) {
  private static final Pattern STATUS_NAME = Pattern.compile("00([0-9]{18})-00([0-9]{18})\\.idx");
  private static final long STATUS_MAGIC_AND_VERSION = 0x57485458_00000002L; // "WHTX"
  private static final int STATUS_HEADER_BYTES = 12;
  private static final int MIN_PARTITION_COUNT = 1_024;
  private static final int MAX_SPLIT_BITS = 12;
  private static final int STATUS_ENTRY_BYTES = 10;
  private static final int ID_BYTES = 32;
  private static final int DECISION_BYTES = 69;
  private static final int BUFFER_BYTES = 1 << 16;

  private interface FileCheck {
    void checkFile(Path file) throws IOException;
  }

  void checkIndexes() {
    Path data = peer.directory().resolve("data");
    checkTree(data.resolve("duplicate-index"), this::checkDuplicateFile);
    checkTree(data.resolve("status-index"), this::checkStatusFile);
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
  private void checkDuplicateFile(Path file) throws IOException {
    String name = file.getFileName().toString();
    byte[] payload = name.endsWith(".tables") ? AtomicFiles.readPayload(file) : new byte[0];
    if (payload.length > 0) {
      var tables = new DecisionTables(payload);
      checkTree(
          file.resolveSibling(name.replace(".tables", ".decisions")),
          decisions -> checkDecisions(decisions, tables));
    }
  }

  private void checkDecisions(Path file, DecisionTables tables) throws IOException {
    DecisionTables.Summary summary = tables.getSummary();
    List<DecisionTables.Keys> keys = new ArrayList<>();
    long position = 0;
    long entrySum = 0;
    try (DataInputStream input = openFile(file)) {
      for (int index = 0; index < summary.decisionCount(); index++) {
        var checksum = new CRC32C();
        ByteBuffer entry = readEntry(input, DECISION_BYTES - Integer.BYTES, checksum);
        require(
            input.readInt() == ((int) checksum.getValue() ^ index),
            "a decision fails its checksum");
        ByteString id = ByteString.copyFrom(entry, ID_BYTES);
        position = entry.getLong();
        int subject = entry.getInt();
        int flag = Byte.toUnsignedInt(entry.get());
        keys.add(new DecisionTables.Keys(id, ByteString.copyFrom(entry)));
        entrySum += IndexSpan.hashDecision(keys.getLast(), flag, subject, position);
      }
      require(input.read() < 0, "bytes follow its last decision");
    }
    if (position != summary.lastPosition()
        || position <= summary.floorPosition()
        || !tables.findsAll(keys)) {
      findings.addFailure(
          peer.name(),
          position / VERSIONS_PER_BLOCK,
          "the lookup tables of " + file + " do not match its decisions");
      return;
    }
    spans.accept(
        new IndexSpan(
            peer.name(),
            file,
            IndexSpan.Kind.DUPLICATE,
            Math.max(VERSIONS_PER_BLOCK, summary.floorPosition()),
            position,
            entrySum,
            summary.minExpiryHeight(),
            summary.maxExpiryHeight()));
  }

  private void checkStatusFile(Path file) throws IOException {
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
      long firstHeight = Long.parseLong(name.group(1));
      long lastHeight = Long.parseLong(name.group(2));
      long entrySum = 0;
      ByteBuffer prefix =
          ByteBuffer.allocate(2 * Long.BYTES + 2 * Integer.BYTES)
              .putLong(firstHeight)
              .putLong(lastHeight)
              .putInt(splitBits);
      for (int index = 0; index < partitionCount; index++) {
        long entryBytes = Integer.toUnsignedLong(input.readInt());
        int expectedChecksum = input.readInt();
        offset += 2L * Integer.BYTES + entryBytes;
        require(offsets.getLong() == offset, "a partition_offset is wrong");
        prefix.putInt(prefix.position(), index);
        var checksum = new CRC32C();
        checksum.update(prefix.array());
        for (long remaining = entryBytes; remaining > 0; remaining -= STATUS_ENTRY_BYTES) {
          entrySum +=
              hashStatusEntry(
                  readEntry(input, STATUS_ENTRY_BYTES, checksum), index >> splitBits, firstHeight);
        }
        require((int) checksum.getValue() == expectedChecksum, "a partition fails its checksum");
      }
      spans.accept(
          new IndexSpan(
              peer.name(),
              file,
              IndexSpan.Kind.STATUS,
              firstHeight * VERSIONS_PER_BLOCK,
              (lastHeight + 1) * VERSIONS_PER_BLOCK,
              entrySum,
              0,
              Long.MAX_VALUE));
    }
  }

  private static long hashStatusEntry(ByteBuffer entry, long group, long firstHeight) {
    long idPrefix = (group << Integer.SIZE) | Integer.toUnsignedLong(entry.getInt());
    long height = firstHeight + Integer.toUnsignedLong(entry.getInt());
    return IndexSpan.hashStatusEntry(idPrefix, height * VERSIONS_PER_BLOCK + entry.getChar() + 1);
  }

  private static DataInputStream openFile(Path file) throws IOException {
    return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES));
  }

  private static ByteBuffer readEntry(DataInputStream input, int byteCount, CRC32C checksum)
      throws IOException {
    byte[] bytes = new byte[byteCount];
    input.readFully(bytes);
    checksum.update(bytes);
    return ByteBuffer.wrap(bytes);
  }
}
