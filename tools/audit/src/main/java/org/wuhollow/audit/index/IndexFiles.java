package org.wuhollow.audit.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;

/** Decodes the files in a peer's {@code data/report-index}. */
public final class IndexFiles {
  private static final long MAGIC_AND_VERSION = 0x57485149_00000001L; // "WHQI"

  private IndexFiles() {}

  /** Returns the file without its checksum, or throws {@link BadDataException} if it is damaged. */
  public static byte[] readVerifiedFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int endOffset = bytes.length - Integer.BYTES;
    require(endOffset >= Long.BYTES, "it is truncated");
    var checksum = new CRC32C();
    checksum.update(bytes, 0, endOffset);
    require(
        ByteBuffer.wrap(bytes).getInt(endOffset) == (int) checksum.getValue(),
        "it fails its checksum");
    require(
        ByteBuffer.wrap(bytes).getLong() == MAGIC_AND_VERSION,
        "it is not a report index of version 1");
    return Arrays.copyOf(bytes, endOffset);
  }

  /** Passes each name and posting, and checks the order and the offsets on which searches rely. */
  static void visitPostings(byte[] run, BiConsumer<String, byte[]> visitor) {
    ByteBuffer offsets = ByteBuffer.wrap(run);
    int nameCount = offsets.getInt(run.length - Integer.BYTES);
    require(
        nameCount >= 0 && nameCount < (run.length - Long.BYTES) / Integer.BYTES,
        "term_count is out of range");
    int tableOffset = run.length - Integer.BYTES * (nameCount + 1);
    offsets.position(tableOffset);
    var records = new Decoder(run, Long.BYTES);
    String previousName = "";
    for (int index = 0; index < nameCount; index++) {
      require(offsets.getInt() == records.getOffset(), "a term's offset is wrong");
      String name = records.readText();
      require(index == 0 || previousName.compareTo(name) < 0, "the terms are not ascending");
      previousName = name;
      decodePostings(new Decoder(records.readBytes()), posting -> visitor.accept(name, posting));
    }
    require(records.getOffset() == tableOffset, "the terms do not end at their table of offsets");
  }

  static long hashPosting(String name, byte[] posting) {
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addBytes(name.getBytes(UTF_8));
    digest.addRaw(posting);
    return digest.finish().asReadOnlyByteBuffer().getLong();
  }

  private static void decodePostings(Decoder postings, Consumer<byte[]> visitor) {
    for (byte[] previous = new byte[0]; postings.hasRemaining(); ) {
      int sharedLength = postings.readInt();
      require(sharedLength <= previous.length, "shared_length exceeds the previous posting");
      byte[] suffix = postings.readBytes();
      byte[] posting = Arrays.copyOf(previous, sharedLength + suffix.length);
      System.arraycopy(suffix, 0, posting, sharedLength, suffix.length);
      require(Arrays.compareUnsigned(previous, posting) < 0, "the postings are not ascending");
      visitor.accept(posting);
      previous = posting;
    }
  }
}
