package org.wuhollow.peer.state.runs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.storage.LocalFileSystem;

class RunCacheTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("client/1/a");
  private static final StateEntry ENTRY = new StateEntry(1, OrganizationSet.EMPTY, KEY);

  @Test
  void aKeyIsAdmittedAtItsSecondReadAndNeverAnswersForACollidingKey() {
    var cache = new RunCache();
    long hash = 42;

    cache.offerEntry(KEY.toByteArray(), hash, ENTRY);
    assertNull(cache.findEntry(KEY.toByteArray(), hash));
    cache.offerEntry(KEY.toByteArray(), hash, ENTRY);
    assertEquals(ENTRY, cache.findEntry(KEY.toByteArray(), hash));
    assertNull(cache.findEntry(new byte[] {1}, hash));
  }

  @Test
  void aDeletionHidesACachedEntryFromLaterSnapshotsOnly(@TempDir Path directory)
      throws IOException {
    var factory =
        new SortedRunStateStoreFactory(
            LocalFileSystem.INSTANCE, directory.resolve("state"), 1 << 20, 0);
    try (StateStore store = factory.create(sink -> sink.addRow(KEY, ENTRY), new byte[0]);
        StateSnapshot before = store.createSnapshot()) {
      assertRepeatedReads(ENTRY, before);
      store.apply(List.of(new StateChange(new StateKey(KEY), null)), new byte[] {1});
      try (StateSnapshot after = store.createSnapshot()) {
        assertRepeatedReads(null, after);
      }
      assertRepeatedReads(ENTRY, before);
    }
  }

  private static void assertRepeatedReads(@Nullable StateEntry expected, StateSnapshot snapshot) {
    for (int i = 0; i < 3; i++) {
      assertEquals(expected, snapshot.getAll(List.of(new StateKey(KEY)))[0]);
      assertEquals(expected, snapshot.get(new StateKey(KEY)));
    }
  }
}
