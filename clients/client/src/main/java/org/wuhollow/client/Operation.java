package org.wuhollow.client;

import java.time.Duration;
import java.util.Map;
import java.util.UUID;

/** One business action, however many transactions it takes. It is immutable. */
public final class Operation {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private record Call(
      ClientIdentity identity, String contract, String function, Map<String, String> arguments) {}

  private final Call call;
  private final String reference;
  private final Duration timeout;
  private final long minHeight;
  private final AttemptListener listener;

  private Operation(
      Call call, String reference, Duration timeout, long minHeight, AttemptListener listener) {

    CallLimits.check(timeout, minHeight);
    this.call = call;
    this.reference = reference;
    this.timeout = timeout;
    this.minHeight = minHeight;
    this.listener = listener;
  }

  public static Operation of(
      ClientIdentity identity, String contract, String function, Map<String, String> arguments) {
    Call call = new Call(identity, contract, function, Map.copyOf(arguments));
    return new Operation(call, "", DEFAULT_TIMEOUT, 0, AttemptListener.NONE);
  }

  /**
   * Sets the caller's idempotency key: unique within its organization and at most 128 bytes of
   * UTF-8, or empty for none.
   */
  public Operation withReference(String reference) {
    return new Operation(call, reference, timeout, minHeight, listener);
  }

  /** Sets a random UUID as the reference, which {@link #reference} returns. */
  public Operation withGeneratedReference() {
    return withReference(UUID.randomUUID().toString());
  }

  /** Sets when to stop trying. Cancelling a pending transaction can take 3 s more. */
  public Operation withTimeout(Duration timeout) {
    return new Operation(call, reference, timeout, minHeight, listener);
  }

  /** Sets the lowest height at which the contract may run. */
  public Operation withMinHeight(long minHeight) {
    return new Operation(call, reference, timeout, minHeight, listener);
  }

  public Operation withListener(AttemptListener listener) {
    return new Operation(call, reference, timeout, minHeight, listener);
  }

  public ClientIdentity identity() {
    return call.identity();
  }

  public String contract() {
    return call.contract();
  }

  public String function() {
    return call.function();
  }

  public Map<String, String> arguments() {
    return call.arguments();
  }

  /** Returns "" if the operation has no reference. */
  public String reference() {
    return reference;
  }

  public Duration timeout() {
    return timeout;
  }

  public long minHeight() {
    return minHeight;
  }

  public AttemptListener listener() {
    return listener;
  }

  /** Omits the values of the arguments, which can be secret. */
  @Override
  public String toString() {
    return "%s.%s%s by %s, reference \"%s\""
        .formatted(contract(), function(), arguments().keySet(), identity(), reference);
  }
}
