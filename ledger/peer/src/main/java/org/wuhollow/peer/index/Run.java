package org.wuhollow.peer.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * An immutable, memory-mapped file of postings.
 *
 * <pre>
 * run     := (bytes term, bytes postings)*, u32 offset of each term, u32 term count
 * posting := int length shared with the previous posting, bytes remainder
 * </pre>
 */
final class Run implements PostingSource {
  /** Not a ByteString, since wrapping a mapped buffer in one copies it to the heap. */
  private final ByteBuffer file;

  private final int termCount;
  private final int tableOffset;

  private Run(ByteBuffer file) {
    this.file = file;
    termCount = file.getInt(file.limit() - Integer.BYTES);
    tableOffset = file.limit() - Integer.BYTES * (termCount + 1);
  }

  static Run open(Path path) throws IOException {
    Run run = new Run(ChecksummedFile.mapFile(path));
    if (run.termCount < 0 || run.termCount >= run.file.remaining() / Integer.BYTES) {
      throw new IOException(path + " cannot hold its " + run.termCount + " terms");
    }
    return run;
  }

  static Run create(Path path, PostingSource source) throws IOException {
    ByteWriter writer = ChecksummedFile.createWriter();
    ByteWriter postings = new ByteWriter();
    List<Integer> offsets = new ArrayList<>();
    source
        .iterateTerms("")
        .forEachRemaining(
            term -> {
              postings.clear();
              byte[] previous = new byte[0];
              for (byte[] posting : term.postings()) {
                int sharedLength = Math.max(0, Arrays.mismatch(previous, posting));
                postings
                    .writeUvarint(sharedLength)
                    .writeBytes(Arrays.copyOfRange(posting, sharedLength, posting.length));
                previous = posting;
              }
              offsets.add(writer.size());
              writer.writeBytes(term.name().getBytes(UTF_8)).writeBytes(postings.toByteArray());
            });
    offsets.forEach(offset -> ChecksummedFile.writeInt(writer, offset));
    ChecksummedFile.writeInt(writer, offsets.size());
    ChecksummedFile.writeFile(path, writer);
    return open(path);
  }

  @Override
  public Iterator<PostingSource.Term> iterateTerms(String firstName) {
    int low = 0;
    for (int high = termCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (readTerm(middle).name().compareTo(firstName) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return IntStream.range(low, termCount).mapToObj(this::readTerm).iterator();
  }

  private PostingSource.Term readTerm(int index) {
    int startOffset = getTermOffset(index);
    int endOffset = getTermOffset(index + 1);
    if (startOffset < 0 || startOffset > endOffset || endOffset > tableOffset) {
      throw new MalformedRunException(
          "term " + index + " has the offsets " + startOffset + " to " + endOffset);
    }
    ByteBuffer record = file.slice(startOffset, endOffset - startOffset);
    try {
      return new PostingSource.Term(
          new String(copyBytes(readField(record)), UTF_8), new Postings(readField(record)));
    } catch (MalformedDataException e) {
      throw new MalformedRunException("term " + index + " is malformed: " + e.getMessage());
    }
  }

  /** Returns a view of the length-prefixed field at the position, and advances past it. */
  private static ByteBuffer readField(ByteBuffer record) {
    var prefix =
        new ByteReader(copyBytes(record.slice().limit(Math.min(Long.BYTES, record.remaining()))));
    int length = prefix.readInt("field length", 0, Integer.MAX_VALUE);
    int startOffset = record.position() + prefix.getPosition();
    if (length > record.limit() - startOffset) {
      throw new MalformedDataException("a field of " + length + " bytes exceeds the record");
    }
    record.position(startOffset + length);
    return record.slice(startOffset, length);
  }

  private static byte[] copyBytes(ByteBuffer view) {
    byte[] bytes = new byte[view.limit()];
    view.get(0, bytes);
    return bytes;
  }

  private int getTermOffset(int index) {
    return index == termCount ? tableOffset : file.getInt(tableOffset + Integer.BYTES * index);
  }

  private record Postings(ByteBuffer encoded) implements Iterable<byte[]> {
    @Override
    public Iterator<byte[]> iterator() {
      ByteReader reader = new ByteReader(copyBytes(encoded));
      return new AbstractIterator<>() {
        private byte[] previous = new byte[0];

        @Override
        protected byte @Nullable [] computeNext() {
          if (reader.getRemaining() == 0) {
            return endOfData();
          }
          try {
            int sharedLength = reader.readInt("shared length", 0, previous.length);
            int suffixLength = reader.readCount();
            previous = Arrays.copyOf(previous, sharedLength + suffixLength);
            reader.readRaw(previous, sharedLength, suffixLength);
            return previous;
          } catch (MalformedDataException e) {
            throw new MalformedRunException("a posting is malformed: " + e.getMessage());
          }
        }
      };
    }
  }
}
