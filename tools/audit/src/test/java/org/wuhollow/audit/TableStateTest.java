package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StoredState;
import org.wuhollow.audit.state.TableState;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.storage.LocalFileSystem;

/** A store of many small tables, which the audit compares in several key ranges at once. */
class TableStateTest {
  private static final int CONTRACT_ID = 1;
  private static final int ROW_COUNT = 600;
  private static final StateValue VALUE = new StateValue(1, List.of(), new byte[8]);

  private final ReplayState expected = ReplayState.createEmpty();
  private StoredState stored;

  @BeforeEach
  void createStore(@TempDir Path directory) throws IOException {
    byte[] hash = new byte[Digest.BYTES];
    byte[] savepoint =
        new FieldWriter()
            .writeUvarint(1)
            .writeRaw(hash)
            .writeUvarint(0)
            .writeUvarint(0)
            .writeRaw(hash)
            .toByteArray();
    var entry = new StateEntry(1, OrganizationSet.EMPTY, ByteString.copyFrom(VALUE.value()));
    new SortedRunStateStoreFactory(LocalFileSystem.INSTANCE, directory, 1 << 16, 1 << 20, _ -> 0)
        .create(
            sink -> {
              for (int index = 0; index < ROW_COUNT; index++) {
                byte[] key = buildKey(2 * index);
                expected.put(CONTRACT_ID, key, VALUE);
                sink.addRow(
                    ByteString.copyFrom(ReplayState.buildStateKey(CONTRACT_ID, key)), entry);
              }
            },
            savepoint)
        .close();
    assertThat(directory.toFile().list((_, name) -> name.endsWith(".keys"))).hasSizeGreaterThan(3);
    stored = TableState.open(directory).orElseThrow();
  }

  @AfterEach
  void closeStore() throws IOException {
    stored.close();
  }

  @Test
  void hashesEachRowOnce() {
    assertThat(stored.computeDigest())
        .isEqualTo(expected.sumRows().computeDigest(stored.getCommitHash()));
  }

  @Test
  void namesAnExtraOrMissingRowAtEveryIndex() {
    stored.compareRows(expected, 0);
    for (int number = 0; number < 2 * ROW_COUNT; number++) {
      byte[] key = buildKey(number);
      StateValue original = expected.get(CONTRACT_ID, key);
      expected.put(CONTRACT_ID, key, original == null ? VALUE : null);
      assertThatThrownBy(() -> stored.compareRows(expected, 0))
          .hasMessageContaining(new String(key, UTF_8));
      expected.put(CONTRACT_ID, key, original);
    }
  }

  private static byte[] buildKey(int number) {
    return ("row/" + (10_000 + number)).getBytes(UTF_8);
  }
}
