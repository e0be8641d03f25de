package org.wuhollow.client.internal.submission;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.AttemptListener;

/**
 * What the stages of the pipeline may read of an operation. They report to {@link
 * OperationCoordinator}, which alone changes it.
 */
interface OpenOperation {
  OperationRequest getRequest();

  default ContractCall getCall() {
    return getRequest().call();
  }

  TraceRecorder getTrace();

  /** Returns true once nothing more may be signed or submitted for the operation. */
  boolean isDone();

  /** Returns the {@code operation_number} of its proposals, which is 0 with a reference. */
  int getOperationNumber();

  boolean hasConflicted();

  /** Returns whether an endorser has refused a delegation for this operation. */
  boolean needsDirectSignature();

  /** Returns whether a record of the operation's rejection has met a conflict. */
  boolean isRejectionContended();

  /**
   * Returns whether a contended record conflicted too, so that the next one needs turns at other
   * organizations' keys.
   */
  boolean needsArbiters();

  /** Returns the organizations that have not endorsed an attempt, the most recent one last. */
  List<Integer> getRefusingOrganizationIds();

  /** Returns false if the listener throws. */
  default boolean testListener(Predicate<AttemptListener> condition) {
    var isSatisfied = new AtomicBoolean();
    notifyListener(listener -> isSatisfied.set(condition.test(listener)));
    return isSatisfied.get();
  }

  default void notifyListener(Consumer<AttemptListener> notification) {
    try {
      notification.accept(getRequest().listener());
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(OpenOperation.class).error("An AttemptListener failed", e);
    }
  }
}
