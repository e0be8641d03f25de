package org.wuhollow.csv;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;

/**
 * Blocking calls that are repeated until {@code timeout}, since an import can overload its peers.
 */
record RetryingCalls(LedgerClient client, Duration timeout) {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Lets a read with a timeout of its own fail first, since its message names the cause. */
  private static final Duration READ_TIMEOUT_MARGIN = Duration.ofMillis(250);

  Outcome submitOperation(Operation operation) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Outcome outcome = client.submit(operation).join();
    while (outcome instanceof Outcome.Refused refused
        && refused.code() != ErrorCode.APPROVAL_REQUIRED
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      outcome = client.submit(operation).join();
    }
    return outcome;
  }

  /** Throws {@link LedgerException}. */
  <T> T awaitRead(Supplier<CompletableFuture<T>> read) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        // Not every read takes a timeout of its own.
        return read.get()
            .copy()
            .orTimeout(timeout.plus(READ_TIMEOUT_MARGIN).toNanos(), TimeUnit.NANOSECONDS)
            .join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof TimeoutException) {
          throw new LedgerException(
              ErrorCode.UNAVAILABLE, "no peer answered within " + timeout.toSeconds() + " s");
        }
        if (!(e.getCause() instanceof LedgerException cause)) {
          throw e;
        }
        if (cause.getCode() != ErrorCode.OVERLOADED || System.nanoTime() - deadlineNanos > 0) {
          throw cause;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
