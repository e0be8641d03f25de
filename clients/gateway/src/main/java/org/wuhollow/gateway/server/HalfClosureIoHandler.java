package org.wuhollow.gateway.server;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;

/**
 * Keeps a half-closed socket in the epoll set. Netty 4.2.21 deletes a socket whose event mask is
 * empty and never adds it again, so a later write that needs {@code EPOLLOUT} would fail.
 */
record HalfClosureIoHandler(IoHandler delegate) implements IoHandler {
  private record Registration(IoRegistration delegate) implements IoRegistration {
    /** {@code EPOLLET} alone selects no event, and reports a hangup or an error only once. */
    @Override
    public long submit(IoOps operations) {
      return delegate.submit(EpollIoOps.NONE.equals(operations) ? EpollIoOps.EPOLLET : operations);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // Netty declares the signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      return delegate.cancel();
    }
  }

  static IoHandlerFactory createFactory() {
    IoHandlerFactory epollFactory = EpollIoHandler.newFactory();
    return executor -> new HalfClosureIoHandler(epollFactory.newHandler(executor));
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(delegate.register(handle));
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }
}
