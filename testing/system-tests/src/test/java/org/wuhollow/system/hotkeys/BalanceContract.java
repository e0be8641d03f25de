package org.wuhollow.system.hotkeys;

import java.util.List;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.IntegerValues;

/**
 * Plain counters. Keys of type {@code guarded} have a derived guard, whose endorser keeps claims on
 * them. Keys of type {@code unguarded} have none, so their conflicts reach the orderers.
 */
public final class BalanceContract implements Contract {
  static final String NAME = "balances";

  @Override
  public ContractDescriptor getDescriptor() {
    return new ContractDescriptor(
        NAME,
        1,
        "AnyOf(3)",
        List.of(GuardRule.of("guarded", 1), GuardRule.of("unguarded")),
        List.of(
            ContractFunction.ofTransaction(
                "read_and_write", BalanceContract::readAndWrite, "key", "id"),
            ContractFunction.ofTransaction("add_delta", BalanceContract::addDelta, "key", "id")));
  }

  private static void readAndWrite(ContractContext context) {
    String key = context.getArguments().getText("key");
    long balance = context.get(key).map(entry -> IntegerValues.decode(entry.value())).orElse(0L);
    context.put(key, IntegerValues.encode(balance + 1));
    context.setReturnValue(IntegerValues.encode(balance));
  }

  private static void addDelta(ContractContext context) {
    context.add(context.getArguments().getText("key"), 1, 0, Long.MAX_VALUE);
  }
}
