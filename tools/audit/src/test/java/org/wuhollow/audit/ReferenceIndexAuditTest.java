package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ReferenceIndexAuditTest extends AuditTestBase {
  private static final int PAGE_BYTES = 4_096;

  @Test
  void holderThatTheBlocksLackFails() throws IOException {
    Path directory = Files.createDirectory(storePeer("only").resolveSibling("reference-index"));
    writeRun(directory, 0);
    assertThat(runAudit().failures()).isEmpty();

    writeRun(directory, 1);

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .contains("its reference index differs");
  }

  @Test
  void damagedPageFails() throws IOException {
    Path file =
        writeRun(Files.createDirectory(storePeer("only").resolveSibling("reference-index")), 0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[PAGE_BYTES] ^= 1;
    Files.write(file, bytes);

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .endsWith("page 1 fails its checksum");
  }

  @Test
  void filterThatHidesAHolderFails() throws IOException {
    writeRun(Files.createDirectory(storePeer("only").resolveSibling("reference-index")), 1, 0);

    assertThat(runAudit().failures()).singleElement().asString().contains("its filter");
  }

  private static Path writeRun(Path directory, int holderCount) throws IOException {
    // The holder's key is 0, which sets the lowest bit of each word.
    return writeRun(directory, holderCount, holderCount);
  }

  /** Writes the bank's run for blocks 1 to 7. Its holder, if it has one, is in block 3. */
  private static Path writeRun(Path directory, int holderCount, long filterWord)
      throws IOException {
    int pageCount = 2 + holderCount;
    ByteBuffer run = ByteBuffer.allocate(pageCount * PAGE_BYTES);
    run.put("WHRF".getBytes(UTF_8))
        .putInt(1)
        .putLong(holderCount)
        .putLong(1)
        .put(new byte[32])
        .putInt(TestNetwork.BANK);
    run.putLong(PAGE_BYTES + 16, ((3L << 16) + 1) << 8);
    for (int index = 0; index < 8; index++) {
      run.putLong((pageCount - 1) * PAGE_BYTES + index * Long.BYTES, filterWord);
    }
    for (int page = 0; page < pageCount; page++) {
      var checksum = new CRC32C();
      checksum.update(ByteBuffer.allocate(24).putLong(1).putLong(7).putLong(page).flip());
      checksum.update(run.array(), page * PAGE_BYTES, PAGE_BYTES - 4);
      run.putInt((page + 1) * PAGE_BYTES - 4, (int) checksum.getValue());
    }
    return Files.write(
        directory.resolve("00000000000000000001-00000000000000000007.run"), run.array());
  }
}
