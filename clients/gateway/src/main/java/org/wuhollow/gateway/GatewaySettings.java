package org.wuhollow.gateway;

import java.net.InetAddress;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.TrustedProxies;
import org.wuhollow.gateway.oidc.OidcSettings;

/**
 * How a gateway runs.
 *
 * @param port 0 selects a free port
 * @param tls null for plain HTTP, which needs a loopback address or {@code proxies}
 * @param drainDelay for how long a stopping gateway is not ready, but still accepts requests
 * @param accessLog gets whole lines
 */
public record GatewaySettings(
    InetAddress address,
    int port,
    @Nullable TlsFiles tls,
    TrustedProxies proxies,
    Duration drainDelay,
    @Nullable OidcSettings oidc,
    Consumer<String> accessLog) {
  public GatewaySettings {
    if (port < 0 || port > 65_535) {
      throw new IllegalArgumentException("--port is " + port + ", but must be from 0 to 65535");
    }
    if (tls == null && !address.isLoopbackAddress() && proxies.isEmpty()) {
      throw new IllegalArgumentException(
          address.getHostAddress()
              + " is not a loopback address, so tokens would cross the network unencrypted;"
              + " pass --tls-certificate and --tls-key, or --trusted-proxies for a proxy that ends TLS");
    }
    if (drainDelay.isNegative()) {
      throw new IllegalArgumentException("--drain-delay-s must not be negative");
    }
  }

  /** Without proxies, an OpenID provider or an access log. */
  public GatewaySettings(InetAddress address, int port, @Nullable TlsFiles tls) {
    this(address, port, tls, TrustedProxies.NONE, Duration.ZERO, null, _ -> {});
  }
}
