package org.wuhollow.audit.check;

import java.io.IOException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.state.PaymentSums;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.Configuration;

/** A check that follows the replay. All methods are called on one thread, in ledger order. */
public interface AuditObserver {
  /**
   * Called first, at height 0 or at a checkpoint. Both arguments stay usable in the later
   * callbacks.
   */
  void onStart(StateView state, Findings findings);

  /** Called before {@link #onStart}, for the observers of the audit's options. */
  default void setPaymentSums(PaymentSums sums) {}

  /** Called with the genesis configuration, and with each update before its block's end. */
  default void onConfiguration(Configuration configuration) {}

  default void onBlockStart(Header header) {}

  /** Called for every transaction, valid or not, with the state right after it. */
  default void onTransaction(ValidatedTransaction transaction) {}

  /** Called with the state at {@code height}, starting at 0 or at a checkpoint. */
  default void onBlockEnd(long height) {}

  /** Called last, with the state at the highest validated height. */
  default void onFinish(long height) {}

  /** Completes deferred checks, so that the observer retains no decoded transaction. */
  default void awaitChecks() {}

  /** Estimates the heap that {@link #flushChanges} would free. */
  default long estimateHeapBytes() {
    return 0;
  }

  /** Called between two passes and before a checkpoint, to move data from the heap to files. */
  default void flushChanges() throws IOException {}
}
