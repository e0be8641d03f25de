package org.wuhollow.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CheckQueueTest {
  /** The pool's threads check reads of balances, and each waits for the queue of payments. */
  @Test
  void orderedChecksRunWhileTheCommonPoolIsBlocked() throws Exception {
    int threadCount = ForkJoinPool.getCommonPoolParallelism();
    var blockedThreads = new CountDownLatch(threadCount);
    var permits = new Semaphore(0);
    List<Integer> expectedOrder = IntStream.range(0, 1_000).boxed().toList();
    var orderTask =
        new FutureTask<>(
            () -> {
              List<Integer> order = new ArrayList<>();
              CheckQueue queue = CheckQueue.createOrdered();
              expectedOrder.forEach(index -> queue.submitCheck(() -> order.add(index)));
              queue.awaitChecks();
              return order;
            });
    try {
      for (int index = 0; index < threadCount; index++) {
        ForkJoinPool.commonPool()
            .execute(
                () -> {
                  blockedThreads.countDown();
                  permits.acquireUninterruptibly();
                });
      }
      assertThat(blockedThreads.await(1, TimeUnit.MINUTES)).isTrue();
      Thread.startVirtualThread(orderTask);
      assertThat(orderTask.get(30, TimeUnit.SECONDS)).isEqualTo(expectedOrder);
    } finally {
      permits.release(threadCount);
    }
  }
}
