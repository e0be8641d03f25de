package org.wuhollow.orderer.catchup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileSystem;

/**
 * The operators' record of a resolved fork. The headers of the discarded chain keep their valid
 * signatures, and nothing else tells them from final blocks that this orderer has lost.
 *
 * @param keptHeight the height of the kept ledger at {@code stopTimeMs}
 * @param stopTimeMs a time at which all orderers were stopped
 */
public record DiscardedChain(long keptHeight, long stopTimeMs) {
  public static final String FILE_NAME = "discarded-chain";
  public static final DiscardedChain NONE = new DiscardedChain(0, Long.MIN_VALUE);

  private static final Pattern FORMAT = Pattern.compile("\\s*(\\d{1,18})\\s+(\\S+)\\s*");

  /** The file lies outside the data directory, which the resolution of a fork can empty. */
  public static DiscardedChain readFile(Path nodeDirectory, Instant now) throws IOException {
    Path file = nodeDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return NONE;
    }
    Matcher fields = FORMAT.matcher(Files.readString(file, ISO_8859_1));
    if (!fields.matches()) {
      throw createFormatError(file);
    }
    try {
      Instant stopTime = Instant.parse(fields.group(2));
      if (stopTime.isAfter(now)) {
        throw new IOException(
            "%s has the time %s, but it is only %s; correct the file or the clock"
                .formatted(file, stopTime, now));
      }
      return new DiscardedChain(Long.parseLong(fields.group(1)), stopTime.toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException e) {
      throw createFormatError(file);
    }
  }

  private static IOException createFormatError(Path file) {
    return new IOException(
        file + " must hold the kept height and a time, such as '1234 2027-01-31T08:00:00Z'");
  }

  /**
   * Throws if {@code tip} is a discarded block. Only a disk's first start with this record can
   * tell, since a block that the kept chain gets later can have a time from before the stop.
   */
  public void checkDiskOnce(FileSystem fileSystem, Path dataDirectory, ChainTip tip)
      throws IOException {
    Path checkedFile =
        dataDirectory.resolve("checked-%s-%s-%s".formatted(FILE_NAME, keptHeight, stopTimeMs));
    if (equals(NONE) || fileSystem.exists(checkedFile)) {
      return;
    }
    if (containsBlock(tip.height(), tip.timeMs())) {
      throw new IOException(
          "the file %s discards the stored block %s, since it keeps height %s; correct the file, or move %s away"
              .formatted(FILE_NAME, tip.height(), keptHeight, dataDirectory));
    }
    new AtomicFile(fileSystem, checkedFile).write(new byte[0]);
  }

  /** The kept chain had no block above {@code keptHeight} until after {@code stopTimeMs}. */
  public boolean containsBlock(long height, long blockTimeMs) {
    return height > keptHeight && blockTimeMs <= stopTimeMs;
  }
}
