package org.wuhollow.peer.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import com.google.common.primitives.Ints;
import java.io.IOException;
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
 * An immutable file of postings. A search throws {@link MalformedRunException} at any damage.
 *
 * <pre>
 * run     := (bytes term, bytes postings)*, u32 offset of each term, u32 term count
 * posting := int length shared with the previous posting, bytes remainder
 * </pre>
 */
final class Run implements PostingSource {
  private record Field(int offset, int length) {}

  private final ChecksummedFile file;

  private final int termCount;
  private final int tableOffset;

  private Run(ChecksummedFile file, int termCount) {
    this.file = file;
    this.termCount = termCount;
    tableOffset = file.getEndOffset() - Integer.BYTES * (termCount + 1);
  }

  static Run open(Path path) throws IOException {
    ChecksummedFile file = ChecksummedFile.openFile(path);
    int termCount =
        Ints.fromByteArray(file.readBytes(file.getEndOffset() - Integer.BYTES, Integer.BYTES));
    if (termCount < 0
        || termCount >= (file.getEndOffset() - ChecksummedFile.CONTENT_OFFSET) / Integer.BYTES) {
      throw new IOException(path + " cannot hold its " + termCount + " terms");
    }
    return new Run(file, termCount);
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
    try {
      Field name = readField(startOffset, endOffset);
      Field postings = readField(name.offset() + name.length(), endOffset);
      return new PostingSource.Term(
          new String(readBytes(name.offset(), name.length()), UTF_8),
          () -> decodePostings(readBytes(postings.offset(), postings.length())));
    } catch (MalformedDataException e) {
      throw new MalformedRunException("term " + index + " is malformed: " + e.getMessage());
    }
  }

  /** Locates the length-prefixed field at {@code offset}, in a record up to {@code endOffset}. */
  private Field readField(int offset, int endOffset) {
    var prefix = new ByteReader(readBytes(offset, Math.min(Long.BYTES, endOffset - offset)));
    int length = prefix.readInt("field length", 0, Integer.MAX_VALUE);
    int startOffset = offset + prefix.getPosition();
    if (length > endOffset - startOffset) {
      throw new MalformedDataException("a field of " + length + " bytes exceeds the record");
    }
    return new Field(startOffset, length);
  }

  private byte[] readBytes(int offset, int length) {
    try {
      return file.readBytes(offset, length);
    } catch (IOException e) {
      throw new MalformedRunException("cannot read a run: " + e);
    }
  }

  private int getTermOffset(int index) {
    return index == termCount
        ? tableOffset
        : Ints.fromByteArray(readBytes(tableOffset + Integer.BYTES * index, Integer.BYTES));
  }

  private static Iterator<byte[]> decodePostings(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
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
