package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ChangeBatch;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateModel;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.LocalFileSystem;

class RunCacheTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("client/1/a");
  private static final StateEntry ENTRY = new StateEntry(1, OrganizationSet.EMPTY, KEY);

  private final ProbeBatch batch = new ProbeBatch();
  private final int keyIndex = batch.addStateKey(KEY.toByteArray(), 0, KEY.size());

  @Test
  void aKeyIsAdmittedAtItsSecondReadAndNeverAnswersForACollidingKey() {
    var cache = new RunCache();
    long hash = 42;
    batch.setPresent(keyIndex, 7, OrganizationSet.EMPTY, 0, 0);

    cache.offerResult(batch, keyIndex, hash);
    assertThat(cache.readResult(batch, keyIndex, hash)).isFalse();
    cache.offerResult(batch, keyIndex, hash);
    batch.setAbsent(keyIndex);

    assertThat(cache.readResult(batch, keyIndex, hash)).isTrue();
    assertThat(batch.getVersion(keyIndex)).isEqualTo(7);
    assertThat(cache.readResult(batch, batch.addStateKey(new byte[] {1}, 0, 1), hash)).isFalse();
    cache.selectRunSet(1);
    assertThat(cache.readResult(batch, keyIndex, hash)).isFalse();
  }

  @Test
  void aDeletionHidesACachedEntryFromLaterSnapshotsOnly(@TempDir Path directory)
      throws IOException {
    StateStoreFactory factory = StateModel.createFactory(LocalFileSystem.INSTANCE, directory);
    try (StateStore store =
            factory.create(sink -> sink.addRow(KEY, ENTRY), StateModel.encodeSavepoint(0));
        StateSnapshot before = store.createSnapshot()) {
      assertRepeatedProbes(ENTRY.version(), before);
      var deletion = new ChangeBatch();
      deletion.addKey(batch, keyIndex);

      store.apply(deletion, StateModel.encodeSavepoint(1));

      try (StateSnapshot after = store.createSnapshot()) {
        assertRepeatedProbes(Versions.ABSENT, after);
      }
      assertRepeatedProbes(ENTRY.version(), before);
    }
  }

  private void assertRepeatedProbes(long expectedVersion, StateSnapshot snapshot) {
    for (int i = 0; i < 3; i++) {
      snapshot.probe(batch, 0, 1);
      assertThat(batch.getVersion(keyIndex)).isEqualTo(expectedVersion);
    }
  }
}
