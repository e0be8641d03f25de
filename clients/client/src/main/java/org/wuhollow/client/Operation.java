package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.core.transaction.OperationResults;

/** One business action, however many transactions it takes. It is immutable. */
public final class Operation {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** The most operations and permits of one transaction. */
  public static final int MAX_CALL_COUNT = AtomicCalls.MAX_CALL_COUNT;

  /** In a permit, lets the contract choose the argument. */
  public static final String ANY_ARGUMENT = "*";

  /** An operation's function, or a permit of the operation before it. */
  public record Part(
      String contract, String function, Map<String, String> arguments, boolean isPermit) {
    public Part {
      arguments = Map.copyOf(arguments);
    }

    /** Omits the values of the arguments, which can be secret. */
    @Override
    public String toString() {
      return contract + "." + function + arguments.keySet();
    }
  }

  private record Call(
      ClientIdentity identity, List<Part> parts, boolean isAtomic, String approvalId) {
    Call(ClientIdentity identity, List<Part> parts, boolean isAtomic) {
      this(identity, parts, isAtomic, "");
    }
  }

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
    Call call = new Call(identity, List.of(new Part(contract, function, arguments, false)), false);
    return new Operation(call, "", DEFAULT_TIMEOUT, 0, AttemptListener.NONE);
  }

  /**
   * Returns one operation that applies all of {@code operations}, in order, or none. Each sees the
   * changes of the earlier ones. Set the reference and the other options on the result.
   *
   * @throws IllegalArgumentException unless there is at least one, all have one identity, and none
   *     has a reference
   */
  public static Operation ofAll(List<Operation> operations) {
    if (operations.isEmpty()) {
      throw new IllegalArgumentException("operations is empty");
    }
    ClientIdentity identity = operations.getFirst().identity();
    List<Part> parts = new ArrayList<>();
    long minHeight = 0;
    for (Operation operation : operations) {
      if (!operation.identity().name().equals(identity.name()) || !operation.reference.isEmpty()) {
        throw new IllegalArgumentException(
            "the operations of a transaction need one identity and no reference of their own, unlike "
                + operation);
      }
      parts.addAll(operation.parts());
      minHeight = Math.max(minHeight, operation.minHeight);
    }
    return new Operation(
        new Call(identity, List.copyOf(parts), true),
        "",
        DEFAULT_TIMEOUT,
        minHeight,
        AttemptListener.NONE);
  }

  /**
   * Lets the contract of the last operation call this function once for the caller, with exactly
   * these arguments, except that it chooses those that are {@link #ANY_ARGUMENT}.
   */
  public Operation withPermit(String contract, String function, Map<String, String> arguments) {
    List<Part> parts = new ArrayList<>(parts());
    parts.add(new Part(contract, function, arguments, true));
    return new Operation(
        new Call(identity(), List.copyOf(parts), true), reference, timeout, minHeight, listener);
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

  /** See {@link ApprovalRequest#createApproval}. */
  Operation withApprovalId(String approvalId) {
    return new Operation(
        new Call(identity(), parts(), isAtomic(), approvalId),
        reference,
        timeout,
        minHeight,
        listener);
  }

  /** Returns the ID of the request that this operation approves, or "". */
  public String approvalId() {
    return call.approvalId();
  }

  public ClientIdentity identity() {
    return call.identity();
  }

  /** Returns whether it comes from {@link #ofAll} or {@link #withPermit}. */
  public boolean isAtomic() {
    return call.isAtomic();
  }

  public List<Part> parts() {
    return call.parts();
  }

  /** Returns the return value of each operation, given that of its outcome. */
  public List<ByteString> splitReturnValue(ByteString returnValue) {
    return OperationResults.splitReturnValue(
        returnValue, (int) parts().stream().filter(part -> !part.isPermit()).count());
  }

  /** Like {@link #function} and {@link #arguments}, this is that of the first part. */
  public String contract() {
    return parts().getFirst().contract();
  }

  public String function() {
    return parts().getFirst().function();
  }

  public Map<String, String> arguments() {
    return parts().getFirst().arguments();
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
    return "%s by %s, reference \"%s\""
        .formatted(isAtomic() ? parts() : parts().getFirst(), identity(), reference);
  }
}
