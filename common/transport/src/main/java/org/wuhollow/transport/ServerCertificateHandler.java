package org.wuhollow.transport;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.wuhollow.core.config.NetworkConfiguration;

/**
 * Closes a client's connection, before any further byte passes, once a new configuration refuses
 * the server.
 */
final class ServerCertificateHandler extends ChannelDuplexHandler {
  private final CertificateVerifier verifier;
  private final int serverId;
  private long checkedConfigurationNumber;

  ServerCertificateHandler(CertificateVerifier verifier, int serverId) {
    this.verifier = verifier;
    this.serverId = serverId;
    checkedConfigurationNumber = verifier.getConfiguration().getNumber();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (isServerAccepted(context)) {
      context.fireChannelRead(message);
    } else {
      ReferenceCountUtil.release(message);
      var unused = context.close();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (isServerAccepted(context)) {
      var unused = context.write(message, promise);
    } else {
      ReferenceCountUtil.release(message);
      promise.tryFailure(
          new IOException("the configuration no longer accepts the server's certificate"));
      var unused = context.close();
    }
  }

  private boolean isServerAccepted(ChannelHandlerContext context) {
    NetworkConfiguration configuration = verifier.getConfiguration();
    if (configuration.getNumber() == checkedConfigurationNumber) {
      return true;
    }
    SslHandler tls = context.pipeline().get(SslHandler.class);
    if (tls == null || !tls.handshakeFuture().isSuccess()) {
      return true;
    }
    try {
      CallerIdentity server =
          verifier.verifyCertificate(tls.engine().getSession().getPeerCertificates());
      // Callers leave a removed node themselves, after the last messages of its configuration.
      boolean isRemoved =
          configuration.findPeer(serverId) == null && configuration.findOrderer(serverId) == null;
      if (server.nodeId() != serverId && !isRemoved) {
        return false;
      }
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      return false;
    }
    checkedConfigurationNumber = configuration.getNumber();
    return true;
  }
}
