package org.wuhollow.client.internal;

import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.Operation;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.TransactionStatus;

/**
 * Marks an operation whose transactions also go, unchanged, through a second orderer. Tests and the
 * load generator use it to exercise duplicate detection.
 */
public record DuplicatingListener(AttemptListener delegate) implements AttemptListener {
  /** Call this after {@link Operation#withListener}, which would replace the mark. */
  public static Operation addTo(Operation operation) {
    return operation.withListener(new DuplicatingListener(operation.listener()));
  }

  @Override
  public void onSubmit(Hash transactionId, long expiryHeight) {
    delegate.onSubmit(transactionId, expiryHeight);
  }

  @Override
  public void onStatus(TransactionStatus status) {
    delegate.onStatus(status);
  }

  @Override
  public void onFinish(OperationTrace trace) {
    delegate.onFinish(trace);
  }
}
