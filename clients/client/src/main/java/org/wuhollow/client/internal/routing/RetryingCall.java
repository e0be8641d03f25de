package org.wuhollow.client.internal.routing;

import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;

/** Repeats a {@link PeerCall}, with backoff, until it succeeds or its caller loses interest. */
public abstract class RetryingCall implements PeerCall.Listener {
  private final EventLoop loop;
  private int retryCount;

  protected RetryingCall(EventLoop loop) {
    this.loop = loop;
  }

  /** Called before each try. Null ends the call. */
  protected abstract @Nullable SessionRequest createRequest();

  protected abstract PeerCall.Route createRoute();

  /** Sees the failure of each try. */
  protected void onRetry(Failure failure) {}

  public final void start() {
    SessionRequest request = createRequest();
    if (request != null) {
      PeerCall.start(loop, createRoute(), request, this);
    }
  }

  @Override
  public final void onFailure(Failure failure) {
    onRetry(failure);
    loop.schedule(Backoff.RETRY.getDelayMs(retryCount++), this::start);
  }
}
