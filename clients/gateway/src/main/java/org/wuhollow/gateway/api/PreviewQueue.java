package org.wuhollow.gateway.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Response;

/**
 * Bounds the memory of the previews whose results are being described. A request is charged for its
 * body, but its result can be far larger, and peers can deliver results faster than they are
 * described.
 */
final class PreviewQueue {
  /** Covers the decoded result, its formatted records, the document and the response. */
  private static final int HEAP_BYTES_PER_RESULT_BYTE = 32;

  private final MemoryBudget budget;

  PreviewQueue() {
    this(Runtime.getRuntime().maxMemory() / 8);
  }

  PreviewQueue(long maxBytes) {
    budget = new MemoryBudget(maxBytes);
  }

  /** Runs {@code describer}, which can block, or throws the problem {@code overloaded}. */
  CompletableFuture<Response> describeResult(
      TransactionResult result, Supplier<Response> describer) {
    // The largest result must be served when it is alone.
    long chargedBytes =
        Math.min(budget.getMaxBytes(), (long) HEAP_BYTES_PER_RESULT_BYTE * result.encode().size());
    if (!budget.tryReserve(chargedBytes)) {
      throw new Problem(
          ProblemCode.OVERLOADED,
          "the results of other previews hold the gateway's limit of "
              + budget.getMaxBytes()
              + " bytes; try again later");
    }
    return CompletableFuture.supplyAsync(describer, Thread::startVirtualThread)
        .whenComplete((_, _) -> budget.releaseBytes(chargedBytes));
  }
}
