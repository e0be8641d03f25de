package org.wuhollow.peer.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.storage.LocalFileSystem;

/** Deletions by state key, in a bounded buffer and in runs that only this instance reads. */
final class DeletionIndex {
  private static final long MAX_BUFFER_BYTES = 16 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 250;

  /** The transaction at {@code position} deleted a key after it had read {@code readVersion}. */
  record Deletion(long position, long readVersion) {
    static Deletion decode(byte[] posting) {
      ByteBuffer fields = ByteBuffer.wrap(posting);
      return new Deletion(fields.getLong(), fields.getLong());
    }

    byte[] encode() {
      return ByteBuffer.allocate(2 * Long.BYTES).putLong(position).putLong(readVersion).array();
    }
  }

  private final Path directory;

  /** A term is a key in ISO 8859-1, which keeps any bytes and their order. */
  private final NavigableMap<String, SortedSet<byte[]>> buffer = new TreeMap<>();

  private final List<PostingSource> sources = new ArrayList<>(List.of(this::iterateBuffer));
  private long bufferBytes;

  DeletionIndex(Path directory) {
    this.directory = directory;
  }

  /** Is idempotent. */
  void addDeletion(ByteString key, Deletion deletion) {
    if (bufferBytes > MAX_BUFFER_BYTES) {
      sealBuffer();
    }
    buffer
        .computeIfAbsent(key.toString(ISO_8859_1), _ -> new TreeSet<>(Arrays::compareUnsigned))
        .add(deletion.encode());
    bufferBytes += ENTRY_OVERHEAD_BYTES + key.size();
  }

  /**
   * Returns the first deletion above {@code height} and up to {@code endHeight} of the first {@code
   * keyLimit} such keys from {@code startKey} up to but excluding {@code endKey}.
   */
  NavigableMap<ByteString, Deletion> findFirstDeletions(
      long height, long endHeight, ByteString startKey, ByteString endKey, int keyLimit) {
    NavigableMap<ByteString, Deletion> deletions = new TreeMap<>(StateKeys::compare);
    for (PostingSource source : sources) {
      for (var terms = source.iterateTerms(startKey.toString(ISO_8859_1)); terms.hasNext(); ) {
        PostingSource.Term term = terms.next();
        ByteString key = ByteString.copyFrom(term.name(), ISO_8859_1);
        if (StateKeys.compare(key, endKey) >= 0
            || (deletions.size() == keyLimit && deletions.ceilingKey(key) == null)) {
          break;
        }
        for (byte[] posting : term.postings()) {
          Deletion deletion = Deletion.decode(posting);
          long deletionHeight = Versions.getHeight(deletion.position());
          if (deletionHeight > height && deletionHeight <= endHeight) {
            deletions.merge(
                key, deletion, (left, right) -> left.position() < right.position() ? left : right);
            break;
          }
        }
        if (deletions.size() > keyLimit) {
          deletions.pollLastEntry();
        }
      }
    }
    return deletions;
  }

  private Iterator<PostingSource.Term> iterateBuffer(String firstName) {
    return Iterators.transform(
        buffer.tailMap(firstName).entrySet().iterator(),
        entry -> new PostingSource.Term(entry.getKey(), entry.getValue()));
  }

  private void sealBuffer() {
    try {
      if (sources.size() == 1 && Files.exists(directory)) {
        LocalFileSystem.INSTANCE.deleteRecursively(directory);
      }
      Files.createDirectories(directory);
      sources.add(Run.create(directory.resolve(sources.size() + ".run"), this::iterateBuffer));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the index in " + directory, e);
    }
    buffer.clear();
    bufferBytes = 0;
  }
}
