package org.wuhollow.peer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.commit.Savepoint;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.ChunkDecoder;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.RowScanner;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;

class ChunkEncoderTest {
  private static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[1]);
  private static final int HEIGHT = 24;

  /** So many that no merge into the base drops the deletions. */
  private static final int BASE_ROW_COUNT = 120;

  private final ChunkEncoder encoder = new ChunkEncoder();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 5})
  void chunksDoNotDependOnTheFilesAndDecodeToTheRows(long firstHeight) throws IOException {
    try (StateStore flushed = createStore("flushed", 128 << 10);
        StateStore unflushed = createStore("unflushed", 1 << 30);
        StateSnapshot snapshot = flushed.createSnapshot();
        StateSnapshot otherSnapshot = unflushed.createSnapshot()) {
      List<ByteString> chunks = encodeChunks(snapshot, firstHeight);

      assertThat(chunks.size()).isGreaterThan(2);
      assertThat(encodeChunks(otherSnapshot, firstHeight)).isEqualTo(chunks);
      List<StateChange> changes = decodeChunks(chunks, firstHeight);
      assertThat(changes)
          .hasSize(firstHeight == 0 ? BASE_ROW_COUNT : 2 * (HEIGHT + 1 - (int) firstHeight));
      changes.forEach(change -> assertThat(change.entry()).isEqualTo(snapshot.get(change.key())));
      assertThatThrownBy(() -> decodeChunks(chunks.reversed(), firstHeight))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void wholeStateWithADeletionIsMalformed() throws IOException {
    try (StateStore store = createStore("state", 1 << 30);
        StateSnapshot snapshot = store.createSnapshot()) {
      assertThatThrownBy(() -> decodeChunks(encodeChunks(snapshot, HEIGHT), 0))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void emptyStateHasNoChunk() {
    assertThat(encoder.encodeChunk((_, _, _) -> List.of(), 0, FIRST_KEY)).isNull();
    assertThat(encoder.getSizeBytes()).isZero();
  }

  /** Each block deletes a row and adds one. */
  private StateStore createStore(String name, long heapBytes) throws IOException {
    StateStore store =
        StateStores.createFactory(
                LocalFileSystem.INSTANCE, directory.resolve(name), heapBytes, 1 << 30)
            .create(
                sink ->
                    IntStream.range(0, BASE_ROW_COUNT)
                        .forEach(i -> sink.addRow(createKey(i), createEntry(Versions.INITIAL))),
                encodeSavepoint(0));
    for (int height = 1; height <= HEIGHT; height++) {
      var deletion = new StateChange(new StateKey(createKey(height)), null);
      var write =
          new StateChange(
              new StateKey(createKey(BASE_ROW_COUNT + height)),
              createEntry(Versions.of(height, 1)));
      store.apply(ChangeBatch.copyOf(List.of(deletion, write)), encodeSavepoint(height));
    }
    return store;
  }

  private List<ByteString> encodeChunks(RowScanner state, long firstHeight) {
    List<ByteString> chunks = new ArrayList<>();
    for (ByteString startKey = FIRST_KEY; startKey != null; ) {
      startKey = encoder.encodeChunk(state, firstHeight, startKey);
      chunks.add(encoder.copyBytes());
      assertThat(encoder.computeHash()).isEqualTo(StateChunk.computeHash(chunks.getLast()));
    }
    return chunks;
  }

  private static List<StateChange> decodeChunks(List<ByteString> chunks, long firstHeight) {
    List<StateChange> changes = new ArrayList<>();
    var sink =
        new StateStoreFactory.RowSink() {
          @Override
          public void addRow(ByteString stateKey, StateEntry entry) {
            changes.add(new StateChange(new StateKey(stateKey), entry));
          }

          @Override
          public void addEncodedRow(EncodedRow row) {
            addRow(row.copyKey(), row.isDeleted() ? null : row.copyEntry());
          }
        };
    var decoder =
        new ChunkDecoder(
            firstHeight == 0 ? ChunkDecoder.Format.WHOLE_STATE : ChunkDecoder.Format.CHANGES);
    chunks.forEach(chunk -> decoder.decodeChunk(chunk, sink));
    return changes;
  }

  private static ByteString createKey(int index) {
    return ByteString.copyFromUtf8("large" + (100 + index));
  }

  /** The guard count and the value's length need varints of several bytes. */
  private static StateEntry createEntry(long version) {
    byte[] value = new byte[120_000];
    new Random(version).nextBytes(value);
    return new StateEntry(
        version,
        OrganizationSet.of(IntStream.rangeClosed(1, 130).toArray()),
        ByteString.copyFrom(value));
  }

  private static byte[] encodeSavepoint(long height) {
    Hash hash = StateChunk.computeHash(FIRST_KEY);
    return new Savepoint(hash, height, 0, hash).encode();
  }
}
