package org.wuhollow.audit;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.state.StateValue;

/** Verifies the checksums of a peer's reference index, and sums its holders between two heights. */
record ReferenceIndexReader(PeerLedger peer, long minHeight, long maxHeight) {
  private static final Pattern RUN_NAME = Pattern.compile("00([0-9]{18})-00([0-9]{18})\\.run");
  private static final long MAGIC_AND_VERSION = 0x57485246_00000001L; // "WHRF"
  private static final int PAGE_BYTES = 4_096;
  private static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;
  private static final int HOLDERS_PER_PAGE = 63;
  private static final int KEYS_PER_FILTER_LINE = 32;

  /** Bounds the holders of one run whose request hashes are compared one by one. */
  private static final int MAX_LISTED_HOLDERS = 1 << 16;

  private record StoredHolder(
      ByteString key, long position, int flag, long requestHash, ByteString transactionId) {
    long getHeight() {
      return position / StateValue.VERSIONS_PER_BLOCK;
    }

    long computeHash(long assumedRequestHash) {
      return ReferenceSpan.hashHolder(key, position, flag, assumedRequestHash, transactionId);
    }
  }

  List<ReferenceSpan> readSpans(Findings findings) throws IOException {
    List<ReferenceSpan> spans = new ArrayList<>();
    Set<Path> readFiles = new HashSet<>();
    for (boolean needsListing = true; needsListing; ) {
      needsListing = false;
      for (Path file : listFiles()) {
        Matcher name = RUN_NAME.matcher(file.getFileName().toString());
        try {
          if (name.matches() && readFiles.add(file)) {
            spans.add(
                readRun(
                    file, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), findings));
          }
        } catch (NoSuchFileException e) {
          // A running peer has merged it into a new run.
          needsListing = true;
        } catch (BadDataException | IOException e) {
          findings.addFailure(peer.name(), null, file + " is damaged: " + e.getMessage());
        }
      }
    }
    return spans.stream().filter(span -> span.firstHeight() <= span.lastHeight()).toList();
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(peer.directory().resolve("data/reference-index"))) {
      return files.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  /** Reads a run with unknown request hashes twice, since the first pass finds their heights. */
  private ReferenceSpan readRun(Path file, long firstHeight, long lastHeight, Findings findings)
      throws IOException {
    long floorHeight = Math.max(firstHeight, minHeight) - 1;
    ReferenceSpan span = sumHolders(file, firstHeight, lastHeight, floorHeight, findings);
    return span.lastUnhashedHeight() == floorHeight
        ? span
        : sumHolders(file, firstHeight, lastHeight, span.lastUnhashedHeight(), findings);
  }

  /** The sum is valid if the result's {@code lastUnhashedHeight} equals {@code unhashedHeight}. */
  private ReferenceSpan sumHolders(
      Path file, long firstHeight, long lastHeight, long unhashedHeight, Findings findings)
      throws IOException {
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file), 1 << 18)) {
      ByteBuffer header = readPage(input, firstHeight, lastHeight, 0);
      require(header.getLong() == MAGIC_AND_VERSION, "it is not a run of version 1");
      long remainingCount = header.getLong();
      long filterBytes =
          (header.getLong() / KEYS_PER_FILTER_LINE + 1) * ReferenceFilterCheck.LINE_BYTES;
      require(filterBytes > 0 && filterBytes <= Files.size(file), "it is truncated");
      var filter = new ReferenceFilterCheck(filterBytes);
      int organizationId = header.getInt(header.position() + Digest.BYTES);
      long lastPageNumber =
          Math.ceilDiv(remainingCount, HOLDERS_PER_PAGE) + Math.ceilDiv(filterBytes, CONTENT_BYTES);
      long holderSum = 0;
      long lastUnhashedHeight = unhashedHeight;
      List<ReferenceSpan.Holder> outsideHolders = new ArrayList<>();
      for (long pageNumber = 1; pageNumber <= lastPageNumber; pageNumber++) {
        ByteBuffer page = readPage(input, firstHeight, lastHeight, pageNumber);
        if (remainingCount == 0) {
          filter.addFilterPage(page.limit(CONTENT_BYTES));
        }
        for (int index = 0;
            index < HOLDERS_PER_PAGE && remainingCount > 0;
            index++, remainingCount--) {
          StoredHolder holder = readNextHolder(page, filter);
          long height = holder.getHeight();
          if (height < minHeight || height > maxHeight) {
            continue;
          }
          long hash = holder.computeHash(holder.requestHash);
          if (height < firstHeight || height > lastHeight) {
            outsideHolders.add(new ReferenceSpan.Holder(height, hash));
          } else if (holder.requestHash == ReferenceSpan.UNKNOWN_REQUEST) {
            holderSum += hash;
            lastUnhashedHeight = Math.max(lastUnhashedHeight, height);
          } else if (height > unhashedHeight) {
            holderSum += hash;
          } else {
            holderSum += holder.computeHash(ReferenceSpan.UNKNOWN_REQUEST);
            if (outsideHolders.size() < MAX_LISTED_HOLDERS) {
              outsideHolders.add(new ReferenceSpan.Holder(height, hash));
            } else {
              findings.addWarning(
                  peer.name(),
                  "not all request hashes up to block "
                      + unhashedHeight
                      + " were compared in "
                      + file);
            }
          }
        }
      }
      require(filter.findsAllKeys(), "its filter or its order of keys is wrong");
      return new ReferenceSpan(
          peer.name(),
          organizationId,
          Math.max(firstHeight, minHeight),
          Math.min(lastHeight, maxHeight),
          lastUnhashedHeight,
          holderSum,
          outsideHolders);
    }
  }

  private static StoredHolder readNextHolder(ByteBuffer page, ReferenceFilterCheck filter) {
    ByteString key = ByteString.copyFrom(page, ReferenceSpan.KEY_BYTES);
    filter.addKey(key);
    long outcome = page.getLong();
    long requestHash = page.getLong();
    return new StoredHolder(
        key,
        outcome >>> Byte.SIZE,
        (int) (outcome & 0xff),
        requestHash,
        ByteString.copyFrom(page, Digest.BYTES));
  }

  private static ByteBuffer readPage(
      InputStream input, long firstHeight, long lastHeight, long pageNumber) throws IOException {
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
