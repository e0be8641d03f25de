package org.wuhollow.storage;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;

/**
 * The hash and the first key of each chunk of a state file. A stored one spares its readers a pass
 * over the whole file. Not thread-safe while chunks are added.
 */
public final class StateFileIndex {
  private static final Logger LOG = LoggerFactory.getLogger(StateFileIndex.class);

  private final List<Hash> chunkHashes = new ArrayList<>();
  private final List<ByteString> firstKeys = new ArrayList<>();

  /** Returns nothing if {@code file} is missing, damaged, or of another state file. */
  public static Optional<StateFileIndex> readFile(AtomicFile file, ByteString expectedFileHash) {
    try {
      return file.read(StateFileIndex::decode)
          .filter(
              index ->
                  index.computeFileHash().toByteString().equals(expectedFileHash)
                      && index.firstKeys.size() == index.chunkHashes.size());
    } catch (RuntimeException e) {
      LOG.warn("Rebuilding the index of the initial state: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** A failure is only logged, since the index can be built again. */
  public void writeFile(AtomicFile file) {
    try {
      file.write(
          new ByteWriter()
              .writeList(chunkHashes, Hash::encode)
              .writeList(firstKeys, (key, writer) -> writer.writeBytes(key))
              .toByteArray());
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot store the index of the initial state: {}", e.getMessage());
    }
  }

  public void addChunk(ByteString chunk) {
    firstKeys.add(new ByteReader(chunk).readBytesCopy());
    chunkHashes.add(StateChunk.computeHash(chunk));
  }

  public List<Hash> getChunkHashes() {
    return Collections.unmodifiableList(chunkHashes);
  }

  public Hash computeFileHash() {
    return StateChunk.computeFileHash(chunkHashes);
  }

  private static StateFileIndex decode(byte[] payload) {
    var reader = new ByteReader(payload);
    var index = new StateFileIndex();
    index.chunkHashes.addAll(reader.readList(Hash::decode));
    index.firstKeys.addAll(reader.readList(ByteReader::readBytes));
    return index;
  }
}
