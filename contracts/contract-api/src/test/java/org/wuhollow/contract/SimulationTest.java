package org.wuhollow.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.testing.ContractHarness;

class SimulationTest {
  private static final String KEY = "item/1/a";
  private static final byte[] ONE = IntegerValues.encode(1);

  private ContractFunction.Handler handler;
  private final ContractHarness harness =
      new ContractHarness(
          () ->
              new ContractDescriptor(
                  "test",
                  1,
                  "AnyOf(1)",
                  List.of(GuardRule.of("item", 1)),
                  List.of(
                      ContractFunction.ofTransaction("run", context -> handler.invoke(context)),
                      ContractFunction.ofQuery("read", context -> handler.invoke(context)))));
  private final Caller caller = harness.addOrganization("first");

  @BeforeEach
  void createState() {
    List.of("second", "third", "fourth").forEach(harness::addOrganization);
    for (String name : List.of("a", "b", "c", "d")) {
      harness.putEntry(new StateEntry("item/1/" + name, IntegerValues.encode(10), List.of(2)));
    }
  }

  private ContractHarness.Outcome runTransaction(ContractFunction.Handler newHandler) {
    handler = newHandler;
    return harness.invoke(caller, "run");
  }

  private SimulationResult.KeyAccess recordAccess(ContractFunction.Handler newHandler) {
    List<SimulationResult.KeyAccess> keys = runTransaction(newHandler).result().keys();
    assertThat(keys).hasSize(1);
    return keys.getFirst();
  }

  private long getStoredInteger() {
    return IntegerValues.decode(harness.findEntry(KEY).orElseThrow().value());
  }

  @Test
  void recordsTheReadOfAnAbsentKeyAsVersionZero() {
    assertThat(recordAccess(context -> context.get("item/1/z")).readVersion()).isZero();
  }

  @Test
  void recordsDeltasWithoutARead() {
    SimulationResult.KeyAccess access =
        recordAccess(
            context -> {
              context.add(KEY, -10, 0, 100);
              context.add(KEY, 3, 0, 100);
            });
    assertThat(access.readVersion()).isEqualTo(SimulationResult.NOT_READ);
    assertThat(access.change())
        .isEqualTo(
            new Change.Add(List.of(new Change.Delta(-10, 0, 100), new Change.Delta(3, 0, 100))));
    assertThat(getStoredInteger()).isEqualTo(3);
  }

  @Test
  void readAfterDeltaSeesTheSumAndIsRecorded() {
    SimulationResult.KeyAccess access =
        recordAccess(
            context -> {
              context.add(KEY, 5, 0, 100);
              assertThat(context.get(KEY).orElseThrow().value())
                  .isEqualTo(IntegerValues.encode(15));
            });
    assertThat(access.readVersion()).isPositive();
  }

  @Test
  void foldsADeltaIntoAnEarlierWrite() {
    SimulationResult.KeyAccess access =
        recordAccess(
            context -> {
              context.put(KEY, ONE);
              context.add(KEY, 5, 0, 100);
            });
    assertThat(access.change()).isInstanceOf(Change.Write.class);
    assertThat(getStoredInteger()).isEqualTo(6);
  }

  @Test
  void writeAfterDeltaKeepsTheBoundsCheckThroughARead() {
    assertThat(
            recordAccess(
                    context -> {
                      context.add(KEY, -10, 0, 100);
                      context.put(KEY, ONE);
                    })
                .readVersion())
        .isPositive();
  }

  @Test
  void caughtDeltaRejectionCountsAsARead() {
    SimulationResult.KeyAccess access =
        recordAccess(
            context ->
                assertThatThrownBy(() -> context.add(KEY, -11, 0, 100))
                    .isInstanceOf(DeltaRejection.class));
    assertThat(access.readVersion()).isPositive();
    assertThat(access.change()).isNull();
  }

  @Test
  void rejectsDeltasThatOverflowOrHaveNoKey() {
    assertThatThrownBy(
            () ->
                runTransaction(
                    context -> context.add(KEY, Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE)))
        .isInstanceOf(DeltaRejection.class);
    assertThatThrownBy(() -> runTransaction(context -> context.add("item/1/z", 1, 0, 1)))
        .hasMessage("key item/1/z does not exist");
    assertThat(getStoredInteger()).isEqualTo(10);
  }

  @Test
  void writeAfterDeleteDropsTheStoredGuards() {
    ContractHarness.Outcome outcome =
        runTransaction(
            context -> {
              context.delete(KEY);
              assertThat(context.get(KEY)).isEmpty();
              context.put(KEY, ONE);
            });
    assertThat(outcome.requiredEndorsers()).containsExactly("first", "second");
    assertThat(harness.getGuards(KEY)).containsExactly("first");
  }

  @Test
  void requiresOldNewAndDerivedGuardsButNotThoseOfReads() {
    assertThat(runTransaction(context -> context.get(KEY)).requiredEndorsers())
        .containsExactly("first");
    assertThat(runTransaction(context -> context.put(KEY, ONE, List.of(3))).requiredEndorsers())
        .containsExactly("first", "second", "third");
    assertThat(runTransaction(context -> context.put("item/4/a", ONE)).requiredEndorsers())
        .containsExactly("first", "fourth");
    assertThat(runTransaction(context -> context.requireOrganization(3)).requiredEndorsers())
        .containsExactly("first", "third");
  }

  @Test
  void scanMergesOwnChangesAndRecordsTheSnapshotRows() {
    SimulationResult result =
        runTransaction(
                context -> {
                  context.delete(KEY);
                  context.put("item/1/bb", ONE);
                  context.put("item/1/e", ONE);
                  assertThat(context.scan("item/1/", "", 3))
                      .extracting(StateEntry::key)
                      .containsExactly("item/1/b", "item/1/bb", "item/1/c");
                })
            .result();
    assertThat(result.ranges().getFirst().rowLimit()).isEqualTo(4);
    assertThat(result.ranges().getFirst().rows())
        .extracting(row -> new String(row.key(), UTF_8))
        .containsExactly(KEY, "item/1/b", "item/1/c", "item/1/d");
  }

  @Test
  void boundsKeysAndScannedRows() {
    assertThatThrownBy(() -> runTransaction(context -> context.get("k".repeat(513))))
        .isInstanceOf(ContractRejection.class);
    assertThatThrownBy(() -> runTransaction(context -> context.scan("", "", Integer.MAX_VALUE)))
        .isInstanceOf(ContractRejection.class);
  }

  @Test
  void refusesKeysWithoutAGuardRule() {
    for (String key : List.of("other/1", "item", "item/01/a", "item/first/a")) {
      assertThatThrownBy(() -> runTransaction(context -> context.put(key, ONE)))
          .hasMessageContaining("unwritable");
    }
  }

  @Test
  void queryCannotWrite() {
    handler = context -> context.put(KEY, ONE);
    assertThatThrownBy(() -> harness.query(caller, "read")).hasMessage("query read may only read");
  }
}
