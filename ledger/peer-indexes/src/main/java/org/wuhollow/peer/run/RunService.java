package org.wuhollow.peer.run;

import com.google.protobuf.UnsafeByteOperations;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;
import org.wuhollow.protocol.ReferenceServiceGrpc;

/**
 * Serves runs, which hold plain balances. The peer's access policy admits only its organization's
 * peers.
 */
public final class RunService extends ReferenceServiceGrpc.ReferenceServiceImplBase
    implements AutoCloseable {
  static final int RESPONSE_PAGES = 256;
  private static final int MAX_PENDING_REQUESTS = 32;

  private final RunIndex<?> referenceIndex;
  private final RunIndex<?> balanceIndex;
  private final Ledger ledger;
  private final ExecutorService executor = Threads.createPool("reference-reader", 1);
  private final Semaphore permits = new Semaphore(MAX_PENDING_REQUESTS);
  private final Throttle throttle = new Throttle(1, 60 << 20);

  public RunService(RunIndex<?> referenceIndex, RunIndex<?> balanceIndex, Ledger ledger) {
    this.referenceIndex = referenceIndex;
    this.balanceIndex = balanceIndex;
    this.ledger = ledger;
  }

  @Override
  public void readReferencePages(
      ReadReferencePagesRequest request, StreamObserver<ReferencePages> responses) {
    if (!ledger.isReady()) {
      // Its runs can be those of a discarded chain.
      failRequest(
          responses, Status.UNAVAILABLE, "the peer is halted or catching up with the network");
    } else if (request.getFirstPage() < 0) {
      failRequest(responses, Status.INVALID_ARGUMENT, "first_page exceeds 2^63-1");
    } else if (!permits.tryAcquire()) {
      failRequest(
          responses, Status.RESOURCE_EXHAUSTED, MAX_PENDING_REQUESTS + " requests are pending");
    } else {
      executor.execute(() -> answerRequest(request, responses));
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void answerRequest(
      ReadReferencePagesRequest request, StreamObserver<ReferencePages> responses) {
    long startNanos = System.nanoTime();
    try {
      RunIndex<?> index = request.getIsBalanceIndex() ? balanceIndex : referenceIndex;
      Optional<ReferencePages> pages =
          index.readRun(request.getHeight(), run -> readPages(run, request.getFirstPage()));
      if (pages.isEmpty()) {
        failRequest(
            responses, Status.UNAVAILABLE, "no run covers height " + request.getHeight() + " yet");
        return;
      }
      responses.onNext(pages.get());
      responses.onCompleted();
      throttle.pauseAfter(startNanos, pages.get().getPages().size());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      permits.release();
    }
  }

  private static ReferencePages readPages(IndexRun run, long firstPage) {
    return ReferencePages.newBuilder()
        .setFirstHeight(run.getSpan().first())
        .setLastHeight(run.getSpan().last())
        .setPageCount(run.countPages())
        .setHeaderPage(UnsafeByteOperations.unsafeWrap(run.readPages(0, 1)))
        .setPages(UnsafeByteOperations.unsafeWrap(run.readPages(firstPage, RESPONSE_PAGES)))
        .build();
  }

  private static void failRequest(StreamObserver<?> responses, Status status, String description) {
    responses.onError(status.withDescription(description).asRuntimeException());
  }
}
