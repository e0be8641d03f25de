package org.wuhollow.gateway.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.ReplacingResponder;
import org.wuhollow.gateway.http.Responder;

/** Runs the routes that wait for the network, each request on a virtual thread. */
final class BlockingCalls {
  /** Lets a route report its own timeout, whose message names the cause. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofMillis(250);

  private static final ScopedValue<Long> DEADLINE_NANOS = ScopedValue.newInstance();

  private BlockingCalls() {}

  /**
   * Returns what is left of the timeout of the timed call on this thread. A step that took the
   * whole timeout after earlier ones would end too late to report its cause.
   */
  static Duration getRemainingTimeout() {
    return Duration.ofMillis(Math.max(1, (DEADLINE_NANOS.get() - System.nanoTime()) / 1_000_000));
  }

  static Thread startCall(Consumer<Responder> action, Responder responder) {
    return Thread.startVirtualThread(
        () -> {
          try {
            action.accept(responder);
          } catch (RuntimeException e) {
            responder.sendResponse(Problem.fromFailure(e).toResponse());
          }
        });
  }

  /** {@code timeout} bounds all steps of the action together, up to the start of its response. */
  static void startTimedCall(Consumer<Responder> action, Responder responder, Duration timeout) {
    var replaceable = new ReplacingResponder(responder);
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Thread call =
        startCall(
            target ->
                ScopedValue.where(DEADLINE_NANOS, deadlineNanos).run(() -> action.accept(target)),
            replaceable);
    Thread.startVirtualThread(
        () -> {
          var callEnd = new CompletableFuture<Void>();
          try {
            if (!call.join(timeout.plus(TIMEOUT_MARGIN))) {
              // An interrupt does not end a wait for the SDK, and the action holds the request.
              responder.deferRelease(callEnd);
              if (replaceable.trySendResponse(createTimeoutProblem(timeout).toResponse())) {
                call.interrupt();
              }
              call.join();
            }
          } catch (InterruptedException _) {
            call.interrupt();
          } finally {
            callEnd.complete(null);
          }
        });
  }

  private static Problem createTimeoutProblem(Duration timeout) {
    return new Problem(
        ProblemCode.UNAVAILABLE,
        "the network did not answer within the timeout of "
            + timeout.toSeconds()
            + " s; repeat the request");
  }
}
