package org.wuhollow.client;

import java.time.Duration;
import java.util.Map;

/**
 * One business action, however many transactions it takes.
 *
 * @param reference the caller's idempotency key, unique within its organization and at most 128
 *     bytes of UTF-8, or empty for none
 * @param timeout when to stop trying; cancelling a pending transaction can take 3 s more
 * @param minHeight the lowest height at which the contract may run
 * @param isDuplicated also submits each endorsed transaction, unchanged, through a second orderer
 */
public record Operation(
    ClientIdentity identity,
    String contract,
    String function,
    Map<String, String> arguments,
    String reference,
    Duration timeout,
    long minHeight,
    AttemptListener listener,
    boolean isDuplicated) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  public Operation {
    arguments = Map.copyOf(arguments);
    CallLimits.check(timeout, minHeight);
  }

  public static Operation of(
      ClientIdentity identity, String contract, String function, Map<String, String> arguments) {
    return new Operation(
        identity,
        contract,
        function,
        arguments,
        "",
        DEFAULT_TIMEOUT,
        0,
        AttemptListener.NONE,
        false);
  }

  public Operation withReference(String reference) {
    return new Operation(
        identity,
        contract,
        function,
        arguments,
        reference,
        timeout,
        minHeight,
        listener,
        isDuplicated);
  }

  public Operation withTimeout(Duration timeout) {
    return new Operation(
        identity,
        contract,
        function,
        arguments,
        reference,
        timeout,
        minHeight,
        listener,
        isDuplicated);
  }

  public Operation withMinHeight(long minHeight) {
    return new Operation(
        identity,
        contract,
        function,
        arguments,
        reference,
        timeout,
        minHeight,
        listener,
        isDuplicated);
  }

  public Operation withListener(AttemptListener listener) {
    return new Operation(
        identity,
        contract,
        function,
        arguments,
        reference,
        timeout,
        minHeight,
        listener,
        isDuplicated);
  }

  public Operation withDuplicateSubmission() {
    return new Operation(
        identity, contract, function, arguments, reference, timeout, minHeight, listener, true);
  }
}
