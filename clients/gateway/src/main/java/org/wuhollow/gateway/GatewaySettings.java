package org.wuhollow.gateway;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a gateway listens.
 *
 * @param port 0 selects a free port
 * @param tls null for plain HTTP, which only a loopback address allows
 */
public record GatewaySettings(InetAddress address, int port, @Nullable TlsFiles tls) {
  public GatewaySettings {
    if (port < 0 || port > 65_535) {
      throw new IllegalArgumentException("--port is " + port + ", but must be from 0 to 65535");
    }
    if (tls == null && !address.isLoopbackAddress()) {
      throw new IllegalArgumentException(
          address.getHostAddress()
              + " is not a loopback address, so tokens would cross the network unencrypted;"
              + " pass --tls-certificate and --tls-key");
    }
  }
}
