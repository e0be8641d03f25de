package org.wuhollow.peer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.commit.Savepoint;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.RowScanner;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateRecord;

class ChunkEncoderTest {
  private static final ByteString FIRST_KEY = ByteString.copyFrom(new byte[1]);
  private static final byte[] SAVEPOINT =
      new Savepoint(StateChunk.computeHash(FIRST_KEY), 0, 0, StateChunk.computeHash(FIRST_KEY))
          .encode();

  private final ChunkEncoder encoder = new ChunkEncoder();

  @Test
  void chunksEqualThoseOfTheStateFileFormat(@TempDir Path directory) throws IOException {

    try (StateStore store = TestLedger.createStoreFactory(directory).create(_ -> {}, SAVEPOINT)) {
      for (int i = 0; i < 20; i++) {
        store.apply(ChangeBatch.copyOf(List.of(createLargeChange(i))), SAVEPOINT);
      }
      try (StateSnapshot snapshot = store.createSnapshot()) {
        List<StateChunk> expected = buildChunks(snapshot);
        store.apply(ChangeBatch.copyOf(List.of(createLargeChange(20))), SAVEPOINT);

        assertThat(expected.size()).isGreaterThan(2);
        assertChunks(snapshot, expected);
        assertChunks(useDefaultVisit(snapshot), expected);
      }
    }
  }

  @Test
  void emptyStateHasNoChunk() {
    assertThat(encoder.encodeChunk((_, _, _) -> List.of(), FIRST_KEY)).isNull();
    assertThat(encoder.getSizeBytes()).isZero();
  }

  @SuppressWarnings("UnnecessaryMethodReference") // It drops the override of visitRows.
  private static RowScanner useDefaultVisit(RowScanner state) {
    return state::scan;
  }

  private void assertChunks(RowScanner state, List<StateChunk> expected) {
    ByteString startKey = FIRST_KEY;
    for (StateChunk chunk : expected) {
      startKey = encoder.encodeChunk(state, startKey);
      assertThat(encoder.computeHash()).isEqualTo(chunk.hash());
      assertThat(StateChunk.computeHash(encoder.copyBytes())).isEqualTo(chunk.hash());
    }
    assertThat(startKey).isNull();
  }

  /** The version, the guard count and the value's length all need varints of several bytes. */
  private static StateChange createLargeChange(int index) {
    var guards = OrganizationSet.of(IntStream.rangeClosed(1, 120 + index).toArray());
    return new StateChange(
        new StateKey(ByteString.copyFromUtf8("large" + index)),
        new StateEntry(1L << 40, guards, ByteString.copyFrom(new byte[120_000])));
  }

  private static List<StateChunk> buildChunks(StateSnapshot snapshot) {
    List<StateChunk> chunks = new ArrayList<>();
    var builder = new StateChunk.Builder();
    for (StateRow row :
        snapshot.scan(FIRST_KEY, StateKeys.createUpperBound(0xff), Integer.MAX_VALUE)) {
      if (builder.isFull()) {
        chunks.add(builder.build());
      }
      StateEntry entry = row.entry();
      builder.add(
          new StateRecord(row.stateKey(), entry.version(), entry.storedGuards(), entry.value()));
    }
    chunks.add(builder.build());
    return chunks;
  }
}
