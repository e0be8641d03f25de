package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.testsupport.InMemoryFileSystem;

class SpeculativeStoreTest {
  private static final Path DIRECTORY = Path.of("/snapshot");
  private static final SnapshotRange RANGE = SnapshotHeights.createRange(0, 9);

  private final InMemoryFileSystem fileSystem = new InMemoryFileSystem();
  private final ChunkFiles files = new ChunkFiles(fileSystem, DIRECTORY);
  private final StateStoreFactory factory =
      new SortedRunStateStoreFactory(
          fileSystem, Path.of("/state"), 1 << 20, 1 << 20, _ -> RANGE.getHeight());
  private final SpeculativeStore store = new SpeculativeStore(factory, files);

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void becomesAStoreOnlyWithAllChunksOfTheManifest() throws Exception {
    ByteString first = writeChunk(0, "a");
    store.onChunkStored(RANGE, first);

    var pending = store.finishRows(createManifest(first, writeChunk(1, "b"))).orElseThrow();

    assertThat(factory.open()).isEmpty();
    try (StateStore completed = pending.completeStore(new byte[1]);
        StateSnapshot state = completed.createSnapshot()) {
      assertThat(state.scan(ByteString.copyFromUtf8("a"), ByteString.copyFromUtf8("z"), 9))
          .extracting(row -> row.stateKey().toStringUtf8())
          .containsExactly("a", "b");
    }
  }

  @Test
  void isAbandonedAfterAChunkThatTheManifestReplaces() throws Exception {
    store.onChunkStored(RANGE, writeChunk(0, "forged"));

    assertAbandoned(createManifest(writeChunk(1, "a")));
  }

  @Test
  void isAbandonedAfterAChunkBeyondTheManifest() throws Exception {
    ByteString first = writeChunk(0, "a");
    store.onChunkStored(RANGE, first);
    store.onChunkStored(RANGE, writeChunk(1, "forged"));

    assertAbandoned(createManifest(first));
  }

  @Test
  void isAbandonedIfAChunkFileIsDamaged() throws Exception {
    ByteString first = writeChunk(0, "a");
    fileSystem.flipBit(DIRECTORY.resolve("0.chunk"), 0);
    store.onChunkStored(RANGE, first);

    assertAbandoned(createManifest(first));
  }

  private void assertAbandoned(SnapshotManifest manifest) throws Exception {
    assertThat(store.finishRows(manifest)).isEmpty();
    assertThat(factory.open()).isEmpty();
  }

  private static SnapshotManifest createManifest(ByteString... hashes) {
    return SnapshotManifest.newBuilder()
        .setHeight(RANGE.getHeight())
        .addAllStateChunkHashes(List.of(hashes))
        .build();
  }

  private ByteString writeChunk(int index, String key) throws IOException {
    var row =
        new StateRow(
            ByteString.copyFromUtf8(key),
            new StateEntry(1, OrganizationSet.EMPTY, ByteString.EMPTY));
    var encoder = new ChunkEncoder();
    encoder.encodeChunk(
        (start, _, _) -> start.equals(row.stateKey()) ? List.of(row) : List.of(),
        0,
        row.stateKey());
    ByteString hash = encoder.computeHash().toByteString();
    fileSystem.createDirectories(DIRECTORY);
    files.writeChunk(index, hash, encoder.copyBytes());
    return hash;
  }
}
