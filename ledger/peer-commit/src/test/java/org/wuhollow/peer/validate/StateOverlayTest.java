package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.RangeHasher;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;

/** Compares the overlay, above a snapshot that lags by a random number of blocks, with a map. */
class StateOverlayTest {
  private StateOverlay overlay;
  private final NavigableMap<String, Long> versionByKey = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"10, 1000000", "2000, 1000000", "2000, 20000"})
  void pointsAndRangesMatchAModel(int keyCount, int rangeCacheBytes) {
    overlay = new StateOverlay(rangeCacheBytes);
    var random = new Random(keyCount);
    List<MetadataSnapshot> snapshots =
        new ArrayList<>(List.of(new MetadataSnapshot(new TreeMap<>())));
    int floorHeight = 0;
    for (int height = 1; height <= 200; height++) {
      floorHeight = random.nextInt(3) == 0 ? random.nextInt(floorHeight, height) : floorHeight;
      overlay.raiseFloor(floorHeight);
      MetadataSnapshot snapshot = snapshots.get(floorHeight);
      boolean hasRanges = random.nextInt(4) > 0;
      Set<String> changedKeys = new HashSet<>();
      for (int index = random.nextInt(100); index > 0; index--) {
        String key = Integer.toString(random.nextInt(keyCount));
        changedKeys.add(key);
        changeKey(
            key, random.nextInt(3) == 0 ? Versions.ABSENT : Versions.of(height, index), snapshot);
        if (hasRanges && random.nextInt(5) == 0) {
          assertRangeMatches(
              Integer.toString(random.nextInt(keyCount)), 1 + random.nextInt(150), snapshot);
        }
      }
      assertThat(overlay.finishBlock(height).size()).isEqualTo(changedKeys.size());
      snapshots.add(new MetadataSnapshot(new TreeMap<>(versionByKey)));
    }
  }

  /** Many keys share each hash code. */
  private void changeKey(String key, long version, MetadataSnapshot snapshot) {
    int hash = key.hashCode() % 97;
    var keys = new ProbeBatch();
    addRow(keys, key, snapshot.versionByKey.getOrDefault(key, Versions.ABSENT));
    overlay.refreshKey(keys, 0, hash);
    assertThat(keys.getVersion(0)).isEqualTo(versionByKey.getOrDefault(key, Versions.ABSENT));

    int changeIndex = overlay.startChange(keys, 0, hash);
    if (version == Versions.ABSENT) {
      overlay.getChanges().setDeleted(changeIndex);
      versionByKey.remove(key);
    } else {
      overlay.getChanges().setInteger(changeIndex, version, OrganizationSet.EMPTY, 0);
      versionByKey.put(key, version);
    }
    overlay.finishChange(changeIndex);
  }

  private void assertRangeMatches(String startKey, int rowLimit, MetadataSnapshot snapshot) {
    RangeHasher expected = new RangeHasher();
    versionByKey.tailMap(startKey).entrySet().stream()
        .limit(rowLimit)
        .forEach(row -> expected.addRow(TestTransaction.createKey(row.getKey()), row.getValue()));

    assertThat(
            overlay.hashRange(
                snapshot,
                TestTransaction.createKey(startKey),
                TestTransaction.createKey("z"),
                rowLimit,
                new ReadBudget(1_000)))
        .isEqualTo(expected.finish());
  }

  private static void addRow(ProbeBatch rows, String key, long version) {
    int index =
        rows.addKey(TestChain.CONTRACT_ID, key.getBytes(StandardCharsets.UTF_8), 0, key.length());
    rows.setPresent(index, version, OrganizationSet.EMPTY, 0, 0);
  }

  /** Refuses to read values, whose size must not affect the time of a range check. */
  private record MetadataSnapshot(NavigableMap<String, Long> versionByKey)
      implements StateSnapshot {
    @Override
    public ScanExtent scanMetadata(
        ByteString startKey, ByteString endKey, int rowLimit, ProbeBatch rows) {
      // It stops early at random, and any number of deleted keys must give the same digests.
      var random = new Random(startKey.toStringUtf8().hashCode() + versionByKey.size());
      int pageRowLimit = random.nextBoolean() ? rowLimit : 1 + random.nextInt(rowLimit);
      versionByKey
          .subMap(
              StateKeys.getContractKey(startKey).toStringUtf8(),
              StateKeys.getContractKey(endKey).toStringUtf8())
          .entrySet()
          .stream()
          .limit(pageRowLimit)
          .forEach(row -> addRow(rows, row.getKey(), row.getValue()));
      return new ScanExtent(
          rows.size() < pageRowLimit
              ? endKey
              : StateKeys.createSuccessor(rows.copyKey(rows.size() - 1)),
          random.nextInt(2_000));
    }

    @Override
    public StateEntry get(StateKey key) {
      throw new AssertionError("validation read the value of " + key);
    }

    @Override
    public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
      throw new AssertionError("validation read the values of a range");
    }

    @Override
    public void close() {}
  }
}
