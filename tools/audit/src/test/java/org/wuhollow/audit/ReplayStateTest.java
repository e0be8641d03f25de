package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.RunStore;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;

class ReplayStateTest {
  private static final int KEY_COUNT = 3000;

  private final NavigableMap<String, Long> expectedVersions = new TreeMap<>();
  @TempDir Path directory;
  private Path file;
  private ByteString hash;
  private RunStore store;

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  private static String formatKey(int number) {
    return Integer.toString(10_000 + number);
  }

  /** Writes several chunks: every second key, in the contracts 0 and 1. */
  @BeforeEach
  void writeInitialState() {
    store = new RunStore(directory);
    file = directory.resolve("state.bin");
    try (StateFileWriter writer = new StateFileWriter(LocalFileSystem.INSTANCE, file)) {
      for (char contractId = 0; contractId <= 1; contractId++) {
        for (int number = 10; number < KEY_COUNT; number += 2) {
          writer.add(
              new StateRecord(
                  ByteString.copyFromUtf8(contractId + formatKey(number)),
                  1,
                  OrganizationSet.of(1, 200),
                  ByteString.copyFrom(new byte[1000])));
          expectedVersions.put(formatKey(number), 1L);
        }
      }
      hash = ByteString.fromHex(writer.finish().toHex());
    }
  }

  @Test
  void agreesWithASortedMapUnderRandomChanges() throws IOException {
    ReplayState state = openState();
    Random random = new Random(1);
    for (long version = 2; version < 3000; version++) {
      String changedKey = formatKey(random.nextInt(KEY_COUNT));
      Long newVersion = random.nextBoolean() ? version : null;
      changeKey(state, changedKey, newVersion);

      if (version % 100 == 0) {
        state.flushChanges();
      }
      int start = random.nextInt(KEY_COUNT);
      StateValue value = state.get(0, formatKey(start).getBytes(UTF_8));
      assertThat(value == null ? null : value.version())
          .isEqualTo(expectedVersions.get(formatKey(start)));
      String endKey = start > KEY_COUNT - 200 ? "" : formatKey(start + random.nextInt(200));
      assertScan(state, formatKey(start), endKey);
    }
  }

  @Test
  void locationsStayValidAcrossChanges() throws IOException {
    ReplayState state = openState();
    Random random = new Random(2);
    List<Map.Entry<String, ReplayState.Location>> locations = new ArrayList<>();
    for (long version = 2; version < 300; version++) {
      String key = formatKey(random.nextInt(100));
      locations.add(Map.entry(key, state.locateKey(0, key.getBytes(UTF_8), random.nextBoolean())));
      String changedKey = formatKey(random.nextInt(100));
      Long newVersion = random.nextBoolean() ? version : null;
      changeKey(state, changedKey, newVersion);

      for (Map.Entry<String, ReplayState.Location> location : locations) {
        StateValue value = location.getValue().getValue();
        assertThat(value == null ? null : value.version())
            .isEqualTo(expectedVersions.get(location.getKey()));
      }
      assertScan(state, formatKey(0), formatKey(100));
    }
  }

  @Test
  void savedRunsRestoreWritesAndDeletions() throws IOException {
    ReplayState state = openState();
    Random random = new Random(3);
    for (long version = 2; version < 200; version++) {
      for (int i = 0; i < 50; i++) {
        changeKey(state, formatKey(random.nextInt(KEY_COUNT)), i % 2 == 0 ? version : null);
      }
      // These outgrow the initial state, so that a merge replaces it.
      state.put(
          2,
          formatKey((int) version).getBytes(UTF_8),
          new StateValue(version, List.of(), new byte[20_000]));
      state = reopenState(state);
      assertScan(state, formatKey(0), "");
      assertThat(directory.toFile().list()).hasSizeLessThan(10);
    }
    Files.delete(file);
    assertScan(reopenState(state), formatKey(0), "");
  }

  @Test
  void savedStateReadsOnlyThePagesInUseAndVerifiesThem() throws IOException {
    ReplayState original = openState();
    byte[] content = Files.readAllBytes(file);
    content[content.length - 10] ^= 1;
    Files.write(file, content);

    ReplayState state = reopenState(original);

    assertScan(state, formatKey(0), "");
    assertThatThrownBy(() -> state.get(1, formatKey(KEY_COUNT - 2).getBytes(UTF_8)))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("state.bin is damaged");
  }

  @Test
  void parallelScanVisitsEachRowOfOneContractOnce() throws IOException {
    Queue<String> keys = new ConcurrentLinkedQueue<>();

    openState().forEachRowInParallel(1, (key, _) -> keys.add(new String(key, UTF_8)));

    assertThat(keys.stream().sorted()).containsExactlyElementsOf(expectedVersions.keySet());
  }

  private ReplayState openState() throws IOException {
    store.addInitialState(file, hash);
    return new ReplayState(store);
  }

  private ReplayState reopenState(ReplayState state) throws IOException {
    var saved = new ByteArrayOutputStream();
    state.flushChanges();
    store.saveRuns(new DataOutputStream(saved));
    store.deleteOtherRuns();
    store.close();
    store = new RunStore(directory);
    store.loadRuns(new DataInputStream(new ByteArrayInputStream(saved.toByteArray())), () -> file);
    return new ReplayState(store);
  }

  private void changeKey(ReplayState state, String key, @Nullable Long version) {
    state.put(
        0,
        key.getBytes(UTF_8),
        version == null ? null : new StateValue(version, List.of(), new byte[0]));
    expectedVersions.compute(key, (_, _) -> version);
  }

  private void assertScan(ReplayState state, String startKey, String endKey) {
    List<Map.Entry<String, Long>> rows = new ArrayList<>();
    state.scan(
        0,
        startKey.getBytes(UTF_8),
        endKey.getBytes(UTF_8),
        (key, row) -> rows.add(Map.entry(new String(key, UTF_8), row.version())));
    assertThat(rows)
        .isEqualTo(
            List.copyOf(
                expectedVersions.subMap(startKey, endKey.isEmpty() ? "~" : endKey).entrySet()));
  }

  @Test
  void refusesAChangedOrTruncatedFile() throws IOException {
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length - 1));
    assertThatThrownBy(() -> openState())
        .isInstanceOf(BadDataException.class)
        .hasMessageContaining("truncated");
    content[content.length - 10] ^= 1;
    Files.write(file, content);
    assertThatThrownBy(() -> openState())
        .isInstanceOf(BadDataException.class)
        .hasMessageContaining("hash");
  }
}
