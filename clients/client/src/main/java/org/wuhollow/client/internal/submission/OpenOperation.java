package org.wuhollow.client.internal.submission;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.AttemptListener;

/** An operation of this client. Only {@link OperationCoordinator} changes it. */
interface OpenOperation extends RoundOperation {
  OperationRequest getRequest();

  default ContractCall getCall() {
    return getRequest().call();
  }

  /** Returns whether an endorser has refused a delegation for this operation. */
  boolean needsDirectSignature();

  /** Returns whether a record of the operation's rejection has met a conflict. */
  boolean isRejectionContended();

  /** Sends its later attempts on the direct path. */
  void avoidCollectors();

  /** Returns false if the listener throws. */
  default boolean testListener(Predicate<AttemptListener> condition) {
    var isSatisfied = new AtomicBoolean();
    notifyListener(listener -> isSatisfied.set(condition.test(listener)));
    return isSatisfied.get();
  }

  @Override
  default void notifyListener(Consumer<AttemptListener> notification) {
    try {
      notification.accept(getRequest().listener());
    } catch (RuntimeException | Error e) {
      LoggerFactory.getLogger(OpenOperation.class).error("An AttemptListener failed", e);
    }
  }
}
