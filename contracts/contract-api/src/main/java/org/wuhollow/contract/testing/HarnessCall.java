package org.wuhollow.contract.testing;

import java.util.List;

/**
 * An operation of an atomic transaction, or a permit of the operation before it.
 *
 * @param arguments each is {@code "name=value"}
 */
public record HarnessCall(
    String contract, String function, List<String> arguments, boolean isPermit) {
  public static HarnessCall of(String contract, String function, String... arguments) {
    return new HarnessCall(contract, function, List.of(arguments), false);
  }

  public static HarnessCall ofPermit(String contract, String function, String... arguments) {
    return new HarnessCall(contract, function, List.of(arguments), true);
  }
}
