package org.wuhollow.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.contract.testing.HarnessCall;

class CallSequenceTest {
  /** Integers under {@code cell/1/}, and functions that act for their caller or for nobody. */
  private static final Contract STORE =
      () ->
          new ContractDescriptor(
              "store",
              1,
              "AnyOf(1)",
              List.of(GuardRule.of("cell", 1)),
              List.of(
                  ContractFunction.ofTransaction(
                      "set",
                      context ->
                          context.put(getKey(context), IntegerValues.encode(getNumber(context))),
                      "key",
                      "number"),
                  ContractFunction.ofTransaction(
                      "add",
                      context -> context.add(getKey(context), getNumber(context), 0, 20),
                      "key",
                      "number"),
                  ContractFunction.ofTransaction(
                      "delete", context -> context.delete(getKey(context)), "key", "number"),
                  ContractFunction.ofTransaction(
                      "require", CallSequenceTest::requireMinimum, "key", "number"),
                  ContractFunction.ofTransaction(
                      "sum", CallSequenceTest::storeSum, "key", "number"),
                  ContractFunction.ofTransaction(
                      "spend", CallSequenceTest::spendForCaller, "key", "number"),
                  ContractFunction.ofTransaction(
                      "call_back", context -> context.callContract("agent", "relay", Map.of())),
                  ContractFunction.ofQuery(
                      "get",
                      context ->
                          context.setReturnValue(
                              context
                                  .get(getKey(context))
                                  .map(entry -> "" + IntegerValues.decode(entry.value()))
                                  .orElse("null")
                                  .getBytes(UTF_8)),
                      "key")));

  /** Calls the store, and ignores a rejection. */
  private static final Contract AGENT =
      () ->
          new ContractDescriptor(
              "agent",
              1,
              "AnyOf(1)",
              List.of(GuardRule.of("log", 1)),
              List.of(
                  ContractFunction.ofTransaction(
                      "relay", CallSequenceTest::relayCalls, "functions", "key", "number"),
                  ContractFunction.ofQuery(
                      "peek",
                      context ->
                          context.setReturnValue(
                              context
                                  .callContract(
                                      "store",
                                      context.getArguments().getText("function", 32),
                                      Map.of("key", "a"))
                                  .returnValue()),
                      "function")));

  private final ContractHarness store = new ContractHarness(STORE);
  private final ContractHarness agent = store.addContract(AGENT);
  private final Caller caller = store.addOrganization("trader1");

  @Test
  void atomicTransactionEqualsItsOperationsInSequenceOrChangesNothing() {
    var random = new Random(7);
    var reference = new ContractHarness(STORE);
    reference.addOrganization("trader1");
    int rejectedCount = 0;
    for (int round = 0; round < 2_000; round++) {
      HarnessCall[] calls = new HarnessCall[2 + random.nextInt(4)];
      Arrays.setAll(calls, _ -> drawCall(random));
      List<StateEntry> before = reference.listEntries();
      try {
        for (HarnessCall call : calls) {
          reference.invoke(caller, call.function(), call.arguments().toArray(String[]::new));
        }
      } catch (ContractRejection expected) {
        reference.listEntries().forEach(entry -> reference.deleteEntry(entry.key()));
        before.forEach(reference::putEntry);
        assertThatThrownBy(() -> store.invokeAll(caller, calls)).hasMessage(expected.getMessage());
        rejectedCount++;
        continue;
      }
      SimulationResult result = store.invokeAll(caller, calls).result();
      assertThat(describeEntries(store.listEntries()))
          .isEqualTo(describeEntries(reference.listEntries()));
      assertBoundsHold(result, before);
    }
    assertThat(rejectedCount).isBetween(200, 1_800);
  }

  @Test
  void boundAfterADeltaIsStatedForTheValueBeforeTheTransaction() {
    store.invoke(caller, "set", "key=a", "number=5");

    SimulationResult.KeyAccess access =
        store
            .invokeAll(
                caller,
                HarnessCall.of("store", "add", "key=a", "number=3"),
                HarnessCall.of("store", "require", "key=a", "number=7"))
            .result()
            .keys()
            .getFirst();

    assertThat(access.readVersion()).isEqualTo(SimulationResult.NOT_READ);
    assertThat(access.readBounds()).isEqualTo(new SimulationResult.ReadBounds(4, Long.MAX_VALUE));
  }

  @Test
  void calledQuerySeesEarlierChangesAndRecordsItsReads() {
    store.invoke(caller, "set", "key=a", "number=5");

    SimulationResult result =
        store
            .invokeAll(
                caller,
                HarnessCall.of("store", "add", "key=a", "number=1"),
                HarnessCall.of("agent", "relay", "functions=get", "key=a"))
            .result();

    assertThat(agent.findEntry("log/1/last").orElseThrow().value()).asString(UTF_8).isEqualTo("6");
    assertThat(result.keys().getFirst().readVersion()).isPositive();
    assertThat(agent.query(caller, "peek", "function=get")).isEqualTo("6");
  }

  @Test
  void functionThatActsForTheCallerNeedsAMatchingUnusedPermit() {
    HarnessCall spendOnce =
        HarnessCall.of("agent", "relay", "functions=spend", "key=a", "number=5");
    HarnessCall permit = HarnessCall.ofPermit("store", "spend", "key=a", "number=5");
    HarnessCall other = HarnessCall.of("store", "set", "key=b", "number=1");

    for (HarnessCall[] calls :
        List.of(
            new HarnessCall[] {spendOnce},
            new HarnessCall[] {
              spendOnce, HarnessCall.ofPermit("store", "spend", "key=a", "number=4")
            },
            new HarnessCall[] {spendOnce, HarnessCall.ofPermit("store", "spend", "key=a")},
            new HarnessCall[] {
              spendOnce, HarnessCall.ofPermit("store", "set", "key=a", "number=5")
            },
            new HarnessCall[] {other, permit, spendOnce},
            new HarnessCall[] {spendOnce, other, permit},
            new HarnessCall[] {
              HarnessCall.of("agent", "relay", "functions=spend,spend", "key=a", "number=5"), permit
            })) {
      assertThatThrownBy(() -> agent.invokeAll(caller, calls))
          .hasMessage("agent needs a permit to act for the caller in store.spend key=a number=5");
    }
    assertThat(store.listEntries()).isEmpty();
    assertThat(agent.listEntries()).isEmpty();

    agent.invokeAll(caller, spendOnce, permit);
    assertThat(store.query(caller, "get", "key=a")).isEqualTo("5");
    agent.invokeAll(
        caller,
        HarnessCall.of("agent", "relay", "functions=spend", "key=c"),
        HarnessCall.ofPermit("store", "spend", "key=*", "number=9"));
    assertThat(store.query(caller, "get", "key=c")).isEqualTo("9");
  }

  @Test
  void functionThatIgnoresItsCallerNeedsNoPermit() {
    agent.invoke(caller, "relay", "functions=set,add", "key=a", "number=5");

    assertThat(store.query(caller, "get", "key=a")).isEqualTo("10");
  }

  @Test
  void failedCallRejectsTheTransactionAlthoughItsCallerCatchesIt() {
    assertThatThrownBy(
            () -> agent.invoke(caller, "relay", "functions=add,set", "key=a", "number=5"))
        .hasMessage("store.add: key cell/1/a does not exist");
    assertThatThrownBy(() -> agent.invoke(caller, "relay", "functions=call_back"))
        .hasMessage("store.call_back calls agent.relay, whose contract is already running");
    assertThatThrownBy(() -> agent.invoke(caller, "relay", "functions=missing"))
        .hasMessage("agent.relay calls store.missing, which it cannot call");
    assertThatThrownBy(() -> agent.query(caller, "peek", "function=set"))
        .hasMessage("agent.peek calls store.set, but a query may only read");
    assertThat(store.listEntries()).isEmpty();
    assertThat(agent.listEntries()).isEmpty();
  }

  private static void assertBoundsHold(SimulationResult result, List<StateEntry> before) {
    for (SimulationResult.KeyAccess access : result.keys()) {
      if (access.readBounds() != null) {
        assertThat(before)
            .filteredOn(entry -> entry.key().equals(new String(access.key(), UTF_8)))
            .singleElement()
            .satisfies(
                entry ->
                    assertThat(IntegerValues.decode(entry.value()))
                        .isBetween(access.readBounds().minimum(), access.readBounds().maximum()));
      }
    }
  }

  private static HarnessCall drawCall(Random random) {
    List<String> functions = List.of("set", "set", "add", "delete", "require", "sum");
    return HarnessCall.of(
        "store",
        functions.get(random.nextInt(functions.size())),
        "key=" + (char) ('a' + random.nextInt(4)),
        "number=" + (1 + random.nextInt(6)));
  }

  private static List<String> describeEntries(List<StateEntry> entries) {
    return entries.stream()
        .map(entry -> entry.key() + "=" + IntegerValues.decode(entry.value()))
        .toList();
  }

  private static void requireMinimum(ContractContext context) {
    if (!context.isAtLeast(getKey(context), getNumber(context))) {
      throw new ContractRejection("too little");
    }
  }

  private static void storeSum(ContractContext context) {
    long sum =
        context.scan("cell/1/b", "", (int) getNumber(context) / 3 + 1).stream()
            .mapToLong(entry -> IntegerValues.decode(entry.value()))
            .sum();
    context.put(getKey(context), IntegerValues.encode(sum % 17));
  }

  private static void spendForCaller(ContractContext context) {
    context.requireOrganization(context.getCaller().organization().id());
    context.put(getKey(context), IntegerValues.encode(getNumber(context)));
  }

  private static void relayCalls(ContractContext context) {
    Map<String, String> arguments = new HashMap<>();
    for (String name : List.of("key", "number")) {
      if (context.getArguments().isPresent(name)) {
        arguments.put(name, context.getArguments().getText(name, 32));
      }
    }
    for (String function : context.getArguments().getText("functions", 32).split(",", -1)) {
      try {
        context.put("log/1/last", context.callContract("store", function, arguments).returnValue());
      } catch (ContractRejection e) {
        assertThat(e).hasMessage("a call of another contract has failed");
      }
    }
  }

  private static String getKey(ContractContext context) {
    return "cell/1/" + context.getArguments().getText("key", 32);
  }

  private static long getNumber(ContractContext context) {
    return Long.parseLong(context.getArguments().getText("number", 32));
  }
}
