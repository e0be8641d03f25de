package org.wuhollow.gateway.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;

/** Keeps the encoding of large query results off the SDK's event loop, which transactions need. */
final class ResultEncoder {
  static final int MAX_INLINE_BYTES = 256 << 10;
  private static final Executor EXECUTOR =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("result-encoder").daemon().factory());

  private final Semaphore availableBytes;

  ResultEncoder() {
    this(Math.clamp(Runtime.getRuntime().maxMemory() / 8, 32 << 20, 1 << 30));
  }

  ResultEncoder(int maxPendingBytes) {
    availableBytes = new Semaphore(maxPendingBytes);
  }

  /** Fails as {@code OVERLOADED} if the pending results would exceed the byte limit. */
  <T> CompletableFuture<T> encodeResult(int resultBytes, Supplier<T> encoder) {
    if (resultBytes <= MAX_INLINE_BYTES) {
      return CompletableFuture.completedFuture(encoder.get());
    }
    if (!availableBytes.tryAcquire(resultBytes)) {
      return CompletableFuture.failedFuture(
          new LedgerException(
              ErrorCode.OVERLOADED,
              "the encoding queue has no capacity for a result of " + resultBytes + " bytes"));
    }
    return CompletableFuture.supplyAsync(encoder, EXECUTOR)
        .whenComplete((_, _) -> availableBytes.release(resultBytes));
  }
}
