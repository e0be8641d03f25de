package org.wuhollow.contract;

import java.util.Map;

/**
 * What a function of another contract returned.
 *
 * @param secretArguments the secret arguments that the function took from the caller's permit, as
 *     it encrypted them
 */
@SuppressWarnings("ArrayRecordComponent")
public record CallResult(byte[] returnValue, Map<String, byte[]> secretArguments) {
  public CallResult {
    secretArguments = Map.copyOf(secretArguments);
  }

  /**
   * Returns a secret amount of the permit, with the scale and the readers that the called function
   * gave it. Rejects the transaction if the function did not take it.
   */
  public SecretAmount getAmount(String name) {
    byte[] encoded = secretArguments.get(name);
    if (encoded == null) {
      throw new ContractRejection("the permit needs the argument " + name);
    }
    return SecretAmount.decode(encoded);
  }
}
