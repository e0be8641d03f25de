package org.wuhollow.client.internal.runtime;

/** One client's view of a shared loop. Stopping it ends all of that client's timers and retries. */
public final class StoppableEventLoop implements EventLoop {
  private final EventLoop delegate;
  private boolean isStopped;

  public StoppableEventLoop(EventLoop delegate) {
    this.delegate = delegate;
  }

  /** Discards all later tasks other than application callbacks. Call it on the loop. */
  public void stop() {
    isStopped = true;
  }

  public boolean isStopped() {
    return isStopped;
  }

  @Override
  public long getTimeMs() {
    return delegate.getTimeMs();
  }

  @Override
  public long getWallClockMs() {
    return delegate.getWallClockMs();
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> runUnlessStopped(task));
  }

  @Override
  public Timer schedule(long delayMs, Runnable task) {
    return delegate.schedule(delayMs, () -> runUnlessStopped(task));
  }

  @Override
  public void executeOnWorker(Runnable work, Runnable continuation) {
    delegate.executeOnWorker(work, () -> runUnlessStopped(continuation));
  }

  @Override
  public void executeCallback(Runnable callback) {
    delegate.executeCallback(callback);
  }

  private void runUnlessStopped(Runnable task) {
    if (!isStopped) {
      task.run();
    }
  }
}
