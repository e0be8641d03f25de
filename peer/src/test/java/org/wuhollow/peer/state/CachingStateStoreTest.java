package org.wuhollow.peer.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.OrganizationSet;

class CachingStateStoreTest {
  private record Reader(StateSnapshot snapshot, Map<StateKey, StateEntry> expectedState) {}

  private final Random random = new Random(1);

  private StateKey drawKey() {
    return new StateKey(ByteString.copyFromUtf8("key" + random.nextInt(12)));
  }

  @Test
  void everySnapshotKeepsSeeingItsOwnState(@TempDir Path directory) throws IOException {
    Map<StateKey, StateEntry> state = new HashMap<>();
    List<Reader> readers = new ArrayList<>();
    var factory = new RocksStateStoreFactory(directory, 1 << 20);
    try (StateStore store = new CachingStateStore(factory.create(_ -> {}, new byte[1]), 8)) {
      for (int version = 1; version < 2_000; version++) {
        ByteString value = ByteString.copyFrom(new byte[random.nextInt(700)]);
        StateEntry entry =
            random.nextInt(4) == 0
                ? null
                : new StateEntry(version, OrganizationSet.of(3, 200), value);
        var change = new StateChange(drawKey(), entry);
        store.apply(List.of(change), new byte[1]);
        state.put(change.key(), entry);
        readers.add(new Reader(store.createSnapshot(), new HashMap<>(state)));
        if (readers.size() > 6) {
          readers.remove(random.nextInt(readers.size())).snapshot().close();
        }
        for (Reader reader : readers) {
          StateKey first = drawKey();
          StateKey second = drawKey();
          assertThat(reader.snapshot().get(first)).isEqualTo(reader.expectedState().get(first));
          assertThat(reader.snapshot().getAll(List.of(second, first)))
              .containsExactly(
                  reader.expectedState().get(second), reader.expectedState().get(first));
        }
      }
      readers.forEach(reader -> reader.snapshot().close());
    }
  }
}
