package org.wuhollow.peer.validate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** An append-only list of checksummed decisions, of which only the last page is in memory. */
final class DecisionFile {
  /** The ID, the position as a version, the subject, the flag, the reference and a checksum. */
  private static final int ENTRY_BYTES = 32 + Long.BYTES + Integer.BYTES + 1 + 20 + Integer.BYTES;

  private static final ReferenceId NO_REFERENCE = new ReferenceId(0, 0, 0);

  private static final int CHECKED_BYTES = ENTRY_BYTES - Integer.BYTES;
  private static final int PAGE_ENTRIES = 1024;

  private final FileSystem fileSystem;
  private final Path path;
  private @Nullable FileHandle file;
  private ByteBuffer lastPage = ByteBuffer.allocate(16 * ENTRY_BYTES);
  private int writtenCount;

  DecisionFile(FileSystem fileSystem, Path path) {
    this.fileSystem = fileSystem;
    this.path = path;
  }

  /** Opens a file of {@code entryCount} decisions for reading, or throws if it has another size. */
  static DecisionFile openSealed(FileSystem fileSystem, Path path, int entryCount)
      throws IOException {
    var decisions = new DecisionFile(fileSystem, path);
    decisions.file = fileSystem.openForReading(path);
    decisions.writtenCount = entryCount;
    decisions.lastPage = ByteBuffer.allocate(0);
    if (decisions.file.getSize() != (long) entryCount * ENTRY_BYTES) {
      decisions.close();
      throw decisions.describeDamage(entryCount - 1);
    }
    return decisions;
  }

  void append(Decision decision) throws IOException {
    if (!lastPage.hasRemaining()) {
      extendOrWritePage();
    }
    int start = lastPage.position();
    Hash id = decision.transactionId();
    lastPage.putLong(id.word0()).putLong(id.word1()).putLong(id.word2()).putLong(id.word3());
    lastPage.putLong(decision.position());
    lastPage.putInt(decision.subject()).put((byte) decision.flag().getNumber());
    ReferenceId reference = Objects.requireNonNullElse(decision.takenReference(), NO_REFERENCE);
    lastPage.putInt(reference.scope()).putLong(reference.high()).putLong(reference.low());
    lastPage.putInt(computeChecksum(lastPage, start, writtenCount + start / ENTRY_BYTES));
  }

  Decision read(int entryNumber) throws IOException {
    ByteBuffer entry =
        entryNumber >= writtenCount
            ? lastPage.slice((entryNumber - writtenCount) * ENTRY_BYTES, ENTRY_BYTES)
            : ByteBuffer.wrap(
                requireNonNull(file).readBytes((long) entryNumber * ENTRY_BYTES, ENTRY_BYTES));
    if (entry.getInt(CHECKED_BYTES) != computeChecksum(entry, 0, entryNumber)) {
      throw describeDamage(entryNumber);
    }
    Hash id = new Hash(entry.getLong(), entry.getLong(), entry.getLong(), entry.getLong());
    long version = entry.getLong();
    int subject = entry.getInt();
    ValidityFlag flag = ValidityFlag.forNumber(entry.get());
    if (flag == null) {
      throw describeDamage(entryNumber);
    }
    var reference = new ReferenceId(entry.getInt(), entry.getLong(), entry.getLong());
    return new Decision(
        id,
        Versions.getHeight(version),
        Versions.getTransactionIndex(version),
        flag,
        subject,
        reference.equals(NO_REFERENCE) ? null : reference);
  }

  /** Writes the last page. Nothing may be appended afterwards. */
  void seal() throws IOException {
    writePage();
    lastPage = ByteBuffer.allocate(0);
  }

  boolean isSealed() {
    return lastPage.capacity() == 0;
  }

  /** Makes a sealed file durable. */
  void sync() throws IOException {
    requireNonNull(file).sync();
  }

  void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }

  private IOException describeDamage(int entryNumber) {
    return new IOException("entry " + entryNumber + " of " + path + " is damaged");
  }

  private void extendOrWritePage() throws IOException {
    if (lastPage.capacity() < PAGE_ENTRIES * ENTRY_BYTES) {
      lastPage = ByteBuffer.allocate(4 * lastPage.capacity()).put(lastPage.flip());
    } else {
      writePage();
    }
  }

  private void writePage() throws IOException {
    if (file == null) {
      file = fileSystem.openForWriting(path);
    }
    file.write(
        (long) writtenCount * ENTRY_BYTES,
        ByteBuffer.wrap(lastPage.array(), 0, lastPage.position()));
    writtenCount += lastPage.position() / ENTRY_BYTES;
    lastPage.clear();
  }

  private static int computeChecksum(ByteBuffer buffer, int start, int entryNumber) {
    return Checksums.computeCrc32c(buffer.array(), buffer.arrayOffset() + start, CHECKED_BYTES)
        ^ entryNumber;
  }
}
