package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateModel;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.testsupport.InMemoryFileSystem;

class VersionCacheTest {
  private static final OrganizationSet GUARDS = OrganizationSet.of(3, 200);

  private final ProbeBatch batch = new ProbeBatch();

  @Test
  void anEntryAnswersOnlySnapshotsThatSeeItsVersion() {
    var cache = new VersionCache(Arena.ofAuto(), 1, 0);
    putRow(cache, "a", 7, GUARDS, 34);

    assertThat(probeKey(cache, "a", 7)).isFalse();
    assertThat(probeKey(cache, "a\0", 8)).isFalse();
    assertThat(probeKey(cache, "a", 8)).isTrue();
    assertThat(batch.getVersion(0)).isEqualTo(7);
    assertThat(batch.getGuards(0)).isEqualTo(GUARDS);
    assertThat(batch.getValueLength(0)).isEqualTo(34);
  }

  @ParameterizedTest
  @ValueSource(strings = {"deletion", "integer", "long value", "many guards", "large version"})
  void aRowThatFitsNoEntryIsLeftToTheTables(String kind) {
    var cache = new VersionCache(Arena.ofAuto(), 1, 0);
    putRow(cache, "a", 7, GUARDS, 34);
    switch (kind) {
      case "deletion" -> putRow(cache, "a", 8, GUARDS, EncodedRow.DELETED);
      case "integer" -> putRow(cache, "a", 8, GUARDS, Long.BYTES);
      case "long value" -> putRow(cache, "a", 8, GUARDS, 256);
      case "many guards" -> putRow(cache, "a", 8, OrganizationSet.of(1, 2, 3, 4, 5, 6, 7), 34);
      default -> putRow(cache, "a", 1L << 44, GUARDS, 34);
    }
    cache.setCompleteHeight(0);

    assertThat(probeKey(cache, "a", Long.MAX_VALUE)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 32768", "0x10000000, 8192", "0x10000000000, 2"})
  void fullBucketsAndAFullAttributeTableCauseOnlyMisses(long height, int expectedHitCount) {
    var cache = new VersionCache(Arena.ofAuto(), 16, height);
    int hitCount = 0;
    for (int i = 0; i < 40_000; i++) {
      putRow(cache, "key" + i, Versions.of(2 * height, i), OrganizationSet.of(i + 1), 9 + i % 99);
      hitCount += probeKey(cache, "key" + i, Long.MAX_VALUE) ? 1 : 0;
      for (int j = Math.max(0, i - 200); j <= i; j += 50) {
        if (probeKey(cache, "key" + j, Long.MAX_VALUE)) {
          assertThat(batch.getVersion(0)).isEqualTo(Versions.of(2 * height, j));
          assertThat(batch.getGuards(0)).isEqualTo(OrganizationSet.of(j + 1));
          assertThat(batch.getValueLength(0)).isEqualTo(9 + j % 99);
        }
      }
    }
    assertThat(hitCount).isEqualTo(expectedHitCount);
  }

  @Test
  void onlyACompleteBucketOfTheSnapshotsHeightProvesAbsence() {
    var cache = new VersionCache(Arena.ofAuto(), 1, 0);
    putRow(cache, "a", 7, GUARDS, 34);
    assertThat(probeKey(cache, "a", Versions.of(6, 0))).isTrue();
    assertThat(probeKey(cache, "b", Versions.of(6, 0))).isFalse();

    cache.setCompleteHeight(5);
    assertThat(probeKey(cache, "b", Versions.of(5, 0))).isFalse();
    assertThat(probeKey(cache, "b", Versions.of(6, 0))).isTrue();
    assertThat(batch.getVersion(0)).isEqualTo(Versions.ABSENT);

    List<String> keys =
        IntStream.rangeClosed(0, VersionCache.BUCKET_SLOTS).mapToObj(i -> "key" + i).toList();
    keys.forEach(key -> putRow(cache, key, 7, GUARDS, 34));
    keys.forEach(key -> putRow(cache, key, 8, GUARDS, EncodedRow.DELETED));
    assertThat(probeKey(cache, "b", Versions.of(6, 0))).isFalse();
  }

  @Test
  void theEndOfTheFillMakesNoExistingKeyAbsent() {
    int roundCount = 100_000;
    var cacheToFill = new AtomicReference<@Nullable VersionCache>();
    Thread filler =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!Thread.currentThread().isInterrupted()) {
                    VersionCache cache = cacheToFill.getAndSet(null);
                    if (cache != null) {
                      putRow(cache, "a", 7, GUARDS, 34);
                      cache.setCompleteHeight(0);
                    }
                  }
                });
    try {
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(3);
      long[] fingerprints = new long[1];
      int[] bucketHashes = new int[1];
      for (int round = 0; round < roundCount && System.nanoTime() - deadlineNanos < 0; round++) {
        var cache = new VersionCache(Arena.ofAuto(), 1, 1L << 40);
        cache.getFingerprinter().hashKey(new byte[] {'a'}, 0, 1, fingerprints, bucketHashes, 0);
        cacheToFill.set(cache);
        while (!cache.readResult(batch, 0, fingerprints[0], bucketHashes[0], 8)) {
          // A pause here would make the interleaving rare.
        }
        assertThat(batch.getVersion(0)).as("round %d", round).isEqualTo(7);
      }
    } finally {
      filler.interrupt();
    }
  }

  @Test
  void deletingALongKeyDoesNotMakeAnotherWithItsPrefixAbsent() {
    var cache = new VersionCache(Arena.ofAuto(), 1, 0);
    String prefix = "x".repeat(KeyFingerprinter.MAX_KEY_BYTES);
    putRow(cache, prefix + "a", 7, GUARDS, 34);
    putRow(cache, prefix + "b", 8, GUARDS, EncodedRow.DELETED);
    putRow(cache, "c", 9, GUARDS, 34);
    cache.setCompleteHeight(0);

    assertThat(probeKey(cache, prefix + "a", 10)).isFalse();
  }

  @Test
  void nearlyAllConsecutiveKeysFitAtTheInitialLoad() {
    int keyCount = 100_000;
    try (Arena arena = Arena.ofConfined()) {
      var cache = new VersionCache(arena, keyCount / 5, 0);
      IntStream.range(0, keyCount).forEach(i -> putRow(cache, "receipt/1/" + i, 1, GUARDS, 34));

      assertThat(
              IntStream.range(0, keyCount)
                  .filter(i -> probeKey(cache, "receipt/1/" + i, 2))
                  .count())
          .isGreaterThan(keyCount * 96L / 100);
    }
  }

  @Test
  void everyBitAndTheLengthOfAKeyChangeItsFingerprint() {
    int bitCount = Byte.SIZE * KeyFingerprinter.MAX_KEY_BYTES;
    long[] fingerprints = new long[2 * bitCount];
    int[] bucketHashes = new int[fingerprints.length];
    var fingerprinter = new KeyFingerprinter();
    for (int i = 0; i < bitCount; i++) {
      byte[] key = new byte[KeyFingerprinter.MAX_KEY_BYTES];
      key[i / Byte.SIZE] = (byte) (1 << (i % Byte.SIZE));
      fingerprinter.hashKey(key, 0, key.length, fingerprints, bucketHashes, i);
      fingerprinter.hashKey(new byte[i], 0, i, fingerprints, bucketHashes, bitCount + i);
    }

    assertThat(Arrays.stream(fingerprints).distinct().count()).isEqualTo(fingerprints.length);
  }

  @Test
  void oldAndNewSnapshotsKeepTheirRowsWhileFlushesUpdateTheCache() throws IOException {
    var model = new StateModel(new Random(1));
    model.drawChanges(3_000);
    var factory =
        new SortedRunStateStoreFactory(
            new InMemoryFileSystem(),
            Path.of("/state"),
            1 << 20,
            1 << 30,
            StateModel::decodeSavepoint);
    Deque<Map.Entry<StateModel, StateSnapshot>> snapshots = new ArrayDeque<>();
    try (StateStore store = factory.create(model::writeRows, model.getSavepoint())) {
      for (int remainingCount = 100; remainingCount >= 0; remainingCount--) {
        model.applyBlock(store, 200);
        snapshots.add(Map.entry(model.copy(), store.createSnapshot()));
        model.assertAllRows(snapshots.getLast().getValue());
        while (snapshots.size() > Math.min(5, remainingCount)) {
          try (StateSnapshot oldest = snapshots.getFirst().getValue()) {
            snapshots.removeFirst().getKey().assertAllRows(oldest);
          }
        }
      }
    }
  }

  private static void putRow(
      VersionCache cache, String key, long version, OrganizationSet guards, int valueLength) {
    var row = new EncodedRow();
    row.setRow(ByteString.copyFromUtf8(key), new StateEntry(version, guards, ByteString.EMPTY));
    row.valueLength = valueLength;
    cache.putRow(row);
    cache.writePendingRows();
  }

  private boolean probeKey(VersionCache cache, String key, long endVersion) {
    byte[] bytes = ByteString.copyFromUtf8(key).toByteArray();
    long[] fingerprints = new long[1];
    int[] bucketHashes = new int[1];
    cache.getFingerprinter().hashKey(bytes, 0, bytes.length, fingerprints, bucketHashes, 0);
    return cache.readResult(batch, 0, fingerprints[0], bucketHashes[0], endVersion);
  }
}
