package org.wuhollow.system.contracts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Report;

/** Uses every kind of state access, and misbehaves on request. */
public class SampleContract implements Contract {
  /** The upgrade. */
  public static final class Version2 extends SampleContract {
    @Override
    int getVersion() {
      return 2;
    }
  }

  int getVersion() {
    return 1;
  }

  @Override
  public ContractDescriptor getDescriptor() {
    List<ContractFunction> functions =
        List.of(
            ContractFunction.ofTransaction("create", this::createItem, "id"),
            ContractFunction.ofTransaction("move", SampleContract::moveItem, "from", "to"),
            ContractFunction.ofTransaction("misbehave", SampleContract::misbehave, "mode"),
            ContractFunction.ofQuery("get", SampleContract::getItem, "id"),
            ContractFunction.ofQuery("count", SampleContract::countItems));
    return new ContractDescriptor(
        "sample",
        getVersion(),
        "AnyOf(2)",
        List.of(GuardRule.of("item")),
        functions.subList(0, 3 + getVersion()));
  }

  @Override
  public List<Report> getReports() {
    return List.of(new Report("misbehave", List.of("mode"), (context, _) -> misbehave(context)));
  }

  private void createItem(ContractContext context) {
    String key = getKey(context, "id");
    if (context.get(key).isPresent()) {
      throw new ContractRejection(key + " already exists");
    }
    System.out.println("A contract can print.");
    context.put(
        key, IntegerValues.encode(getVersion()), List.of(context.getCaller().organization().id()));
    context.emitEvent("created", key.getBytes(UTF_8));
  }

  private static void moveItem(ContractContext context) {
    String key = getKey(context, "from");
    long amount = IntegerValues.decode(context.scan(key, key + "\0", 1).getFirst().value());
    context.delete(key);
    context.add(getKey(context, "to"), amount, 0, 100);
  }

  private static void getItem(ContractContext context) {
    long amount = IntegerValues.decode(context.get(getKey(context, "id")).orElseThrow().value());
    context.setReturnValue(Long.toString(amount).getBytes(UTF_8));
  }

  private static void countItems(ContractContext context) {
    context.setReturnValue(
        Integer.toString(context.scan("item/a", "item/c", 10).size()).getBytes(UTF_8));
  }

  private static String getKey(ContractContext context, String parameterName) {
    return "item/" + context.getArguments().getText(parameterName);
  }

  @SuppressWarnings("SystemExitOutsideMain")
  private static void misbehave(ContractContext context) {
    String mode = context.getArguments().getText("mode");
    List<byte[]> arrays = new ArrayList<>();
    while (true) {
      switch (mode) {
        case "loop" -> Thread.onSpinWait();
        case "block" -> LockSupport.park();
        case "allocate" -> arrays.add(new byte[(8 << 20) + arrays.size()]);
        case "exit" -> System.exit(42);
        case "recurse" -> misbehave(context);
        case "oversize" -> {
          context.put("item/oversize", new byte[8 << 20]);
          return;
        }
        case "random" -> {
          context.put("item/random", UUID.randomUUID().toString().getBytes(UTF_8));
          return;
        }
        default -> throw new IllegalStateException("mode is " + mode);
      }
    }
  }
}
