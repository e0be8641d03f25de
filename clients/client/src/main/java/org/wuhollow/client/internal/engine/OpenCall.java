package org.wuhollow.client.internal.engine;

import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.TimerWheel;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.protocol.Failure;

/** A call of the public API that has not completed. Used on the event loop only. */
final class OpenCall<T> {
  private final Consumer<T> resultConsumer;
  private final Consumer<LedgerException> errorConsumer;
  private final Set<OpenCall<?>> registry;
  private final EventLoop.Timer timer;
  private final long startTimeMs;
  private String progress = "no peer has answered";

  /** Fails the call as unavailable at {@code startTimeMs} plus {@code timeout}. */
  OpenCall(
      TimerWheel timeouts,
      Set<OpenCall<?>> registry,
      long startTimeMs,
      Duration timeout,
      Consumer<T> resultConsumer,
      Consumer<LedgerException> errorConsumer) {
    this.resultConsumer = resultConsumer;
    this.errorConsumer = errorConsumer;
    this.registry = registry;
    this.startTimeMs = startTimeMs;
    this.timer =
        timeouts.scheduleAt(
            startTimeMs + timeout.toMillis(),
            () ->
                fail(
                    new LedgerException(
                        ErrorCode.UNAVAILABLE,
                        "timed out after " + timeout.toMillis() + " ms: " + progress)));
    registry.add(this);
  }

  long getStartTimeMs() {
    return startTimeMs;
  }

  boolean isOpen() {
    return registry.contains(this);
  }

  /** Sets what the message of a timeout says. */
  void setProgress(String progress) {
    this.progress = progress;
  }

  void complete(T result) {
    if (registry.remove(this)) {
      timer.cancel();
      resultConsumer.accept(result);
    }
  }

  void fail(LedgerException error) {
    if (registry.remove(this)) {
      timer.cancel();
      errorConsumer.accept(error);
    }
  }

  void fail(SignerException failure) {
    fail(new LedgerException(ErrorCode.UNAVAILABLE, String.valueOf(failure.getMessage())));
  }

  /** Fails the call, unless {@code failure} says that its peer is unavailable. */
  void handleFailure(Failure failure, long height) {
    ErrorCode code = Failures.toErrorCode(failure);
    if (code == ErrorCode.UNAVAILABLE) {
      progress = failure.getMessage();
    } else {
      fail(new LedgerException(code, failure.getMessage(), height));
    }
  }
}
