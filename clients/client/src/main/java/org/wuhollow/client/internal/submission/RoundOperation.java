package org.wuhollow.client.internal.submission;

import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.core.config.OrganizationSet;

/**
 * What the stages of the pipeline may read of an operation: the client's own, or one that a {@link
 * Collector} has received. They report to a {@link RoundListener}, which alone changes it.
 */
interface RoundOperation {
  TraceRecorder getTrace();

  /** Returns true once nothing more may be signed or submitted for the operation. */
  boolean isDone();

  /** Returns the {@code operation_number} of its proposals, which is 0 with a reference. */
  int getOperationNumber();

  boolean hasConflicted();

  /**
   * Returns whether a contended record conflicted too, so that the next one needs turns at other
   * organizations' keys.
   */
  boolean needsArbiters();

  /** Returns the arbiters that have failed or been silent since the last record was ordered. */
  OrganizationSet getOmittedArbiterIds();

  /** Returns the organizations that have not endorsed an attempt, the most recent one last. */
  List<Integer> getRefusingOrganizationIds();

  void notifyListener(Consumer<AttemptListener> notification);
}
