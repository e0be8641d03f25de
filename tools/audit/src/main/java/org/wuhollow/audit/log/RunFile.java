package org.wuhollow.audit.log;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;

/** A file of a peer's reference or balance index, which covers a span of blocks. */
public record RunFile(Format format, Path path, long firstHeight, long lastHeight) {
  private static final Pattern RUN_NAME = Pattern.compile("00([0-9]{18})-00([0-9]{18})\\.run");
  private static final int PAGE_BYTES = 4_096;
  private static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int KEY_BYTES = 16;
  private static final int KEYS_PER_FILTER_LINE = 32;

  /** {@code directory} is relative to the peer's. */
  public record Format(String directory, int magic, int entryBytes) {}

  /** Reduces a run to what a comparison needs. */
  @FunctionalInterface
  public interface Summarizer<T> {
    T summarizeRun(RunFile file) throws IOException;
  }

  /** Returns the summaries of the intact runs, and reports the others as failures. */
  public static <T> List<T> readRuns(
      PeerLedger peer, Format format, Findings findings, Summarizer<T> summarizer)
      throws IOException {
    List<T> summaries = new ArrayList<>();
    Set<Path> readFiles = new HashSet<>();
    for (boolean needsListing = true; needsListing; ) {
      needsListing = false;
      for (Path file : listFiles(peer.directory().resolve(format.directory))) {
        Matcher name = RUN_NAME.matcher(file.getFileName().toString());
        try {
          if (name.matches() && readFiles.add(file)) {
            summaries.add(
                summarizer.summarizeRun(
                    new RunFile(
                        format,
                        file,
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)))));
          }
        } catch (NoSuchFileException e) {
          // A running peer has merged it into a new run.
          needsListing = true;
        } catch (BadDataException | IOException e) {
          findings.addFailure(peer.name(), null, file + " is damaged: " + e.getMessage());
        }
      }
    }
    return summaries;
  }

  /**
   * Passes each entry to {@code visitor}, and returns the ID of the run's organization.
   *
   * @throws BadDataException if a checksum, the order of keys or the filter is wrong
   */
  public int readEntries(Consumer<ByteBuffer> visitor) throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(path), 1 << 18)) {
      ByteBuffer header = readPage(input, 0);
      require(
          header.getInt() == format.magic && header.getInt() == 1, "it is not a run of version 1");
      long remainingCount = header.getLong();
      long filterBytes = (header.getLong() / KEYS_PER_FILTER_LINE + 1) * RunFilterCheck.LINE_BYTES;
      require(filterBytes > 0 && filterBytes <= Files.size(path), "it is truncated");
      var filter = new RunFilterCheck(filterBytes);
      int entriesPerPage = CONTENT_BYTES / format.entryBytes;
      long lastPageNumber =
          Math.ceilDiv(remainingCount, entriesPerPage) + Math.ceilDiv(filterBytes, CONTENT_BYTES);
      for (long pageNumber = 1; pageNumber <= lastPageNumber; pageNumber++) {
        ByteBuffer page = readPage(input, pageNumber);
        if (remainingCount == 0) {
          filter.addFilterPage(page.limit(CONTENT_BYTES));
        }
        for (int index = 0;
            index < entriesPerPage && remainingCount > 0;
            index++, remainingCount--) {
          int offset = index * format.entryBytes;
          filter.addKey(ByteString.copyFrom(page.slice(offset, KEY_BYTES)));
          visitor.accept(page.slice(offset, format.entryBytes));
        }
      }
      require(filter.findsAllKeys(), "its filter or its order of keys is wrong");
      return header.getInt(header.position() + Digest.BYTES);
    }
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  private ByteBuffer readPage(InputStream input, long pageNumber) throws IOException {
    ByteBuffer page = ByteBuffer.wrap(input.readNBytes(PAGE_BYTES));
    require(page.limit() == PAGE_BYTES, "it is truncated");
    var checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(firstHeight)
            .putLong(lastHeight)
            .putLong(pageNumber)
            .flip());
    checksum.update(page.array(), 0, CONTENT_BYTES);
    require(
        (int) checksum.getValue() == page.getInt(CONTENT_BYTES),
        "page " + pageNumber + " fails its checksum");
    return page;
  }
}
