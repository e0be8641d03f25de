package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/** Writes the bank's runs of at most one page of entries and one filter line. */
final class RunFiles {
  static final int PAGE_BYTES = 4_096;

  private RunFiles() {}

  static Path writeRun(
      Path directory,
      String magic,
      long firstHeight,
      long lastHeight,
      int entryCount,
      IntToLongFunction filterWords,
      byte[] entries)
      throws IOException {
    int pageCount = entryCount == 0 ? 2 : 3;
    ByteBuffer run = ByteBuffer.allocate(pageCount * PAGE_BYTES);
    run.put(magic.getBytes(UTF_8))
        .putInt(1)
        .putLong(entryCount)
        .putLong(1)
        .put(new byte[32])
        .putInt(TestNetwork.BANK);
    run.put(PAGE_BYTES, entries);
    for (int index = 0; index < 8; index++) {
      run.putLong(
          (pageCount - 1) * PAGE_BYTES + index * Long.BYTES, filterWords.applyAsLong(index));
    }
    for (int page = 0; page < pageCount; page++) {
      var checksum = new CRC32C();
      checksum.update(
          ByteBuffer.allocate(24).putLong(firstHeight).putLong(lastHeight).putLong(page).flip());
      checksum.update(run.array(), page * PAGE_BYTES, PAGE_BYTES - 4);
      run.putInt((page + 1) * PAGE_BYTES - 4, (int) checksum.getValue());
    }
    return Files.write(
        directory.resolve(String.format(Locale.ROOT, "%020d-%020d.run", firstHeight, lastHeight)),
        run.array());
  }
}
