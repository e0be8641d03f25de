package org.wuhollow.peer.session;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Consumer;
import org.wuhollow.peer.concurrent.Threads;

/** Serves one queue until it is closed. */
record Worker(FairQueue queue, RequestHandler handler) {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  Thread startThread(String name, Consumer<Throwable> onFatalError) {
    Thread thread = Threads.createLoop(name, this::serveRequests, onFatalError);
    thread.start();
    return thread;
  }

  private void serveRequests() throws InterruptedException {
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    for (PendingRequest request = queue.take(); request != null; request = queue.take()) {
      long startNanos = System.nanoTime();
      handler.handleRequest(request);
      long startCpuNanos = cpuNanos;
      cpuNanos = THREADS.getCurrentThreadCpuTime();
      queue.recordService(request, System.nanoTime() - startNanos, cpuNanos - startCpuNanos);
    }
  }
}
