package org.wuhollow.gateway.http;

import com.google.common.net.InetAddresses;
import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** The networks of the reverse proxies that end TLS for a gateway, and name its clients. */
public final class TrustedProxies {
  public static final TrustedProxies NONE = new TrustedProxies(List.of());

  /** An orchestrator probes from addresses of its own. These paths take no token. */
  private static final Set<String> MONITORING_PATHS =
      Set.of("/healthz", "/readyz", "/health/live", "/health/ready", "/metrics");

  /** Some load balancers append the client's port. */
  private static final Pattern HOP_WITH_PORT = Pattern.compile("^(?:([0-9.]+)|\\[(.+)]):[0-9]+$");

  private final List<IpSubnetFilterRule> networks;

  /** Each of {@code networks} is an address, with an optional prefix length after a slash. */
  public TrustedProxies(List<String> networks) {
    this.networks = networks.stream().map(TrustedProxies::parseNetwork).toList();
  }

  public boolean isEmpty() {
    return networks.isEmpty();
  }

  /**
   * Without TLS, the result refuses the clients that come neither through a proxy nor by loopback.
   */
  public Endpoint guardEndpoint(Endpoint endpoint, boolean hasTls) {
    return request -> {
      InetAddress source = request.getSourceAddress();
      if (isTrusted(source)) {
        request.setClientAddress(findClient(source, request.listHeaders("x-forwarded-for")));
      } else if (!hasTls
          && !source.isLoopbackAddress()
          && !MONITORING_PATHS.contains(request.getPath())) {
        throw new Problem(
            ProblemCode.FORBIDDEN,
            "the connection has no TLS, and its source "
                + source.getHostAddress()
                + " is not in --trusted-proxies");
      }
      return endpoint.admitRequest(request);
    };
  }

  /**
   * Each proxy appends its own client, so whatever precedes the last untrusted one can be forged.
   */
  private InetAddress findClient(InetAddress source, List<String> headers) {
    InetAddress client = source;
    for (String hop : List.of(String.join(",", headers).split(",", -1)).reversed()) {
      String address = HOP_WITH_PORT.matcher(hop.strip()).replaceFirst("$1$2");
      if (!isTrusted(client) || !InetAddresses.isInetAddress(address)) {
        break;
      }
      client = InetAddress.ofLiteral(address.replaceFirst("%.*", ""));
    }
    return client;
  }

  private boolean isTrusted(InetAddress address) {
    for (IpSubnetFilterRule network : networks) {
      if (network.matches(new InetSocketAddress(address, 0))) {
        return true;
      }
    }
    return false;
  }

  private static IpSubnetFilterRule parseNetwork(String text) {
    String[] parts = text.strip().split("/", 2);
    try {
      InetAddress address = InetAddresses.forString(parts[0]);
      int prefixLength =
          parts.length == 1 ? Byte.SIZE * address.getAddress().length : Integer.parseInt(parts[1]);
      return new IpSubnetFilterRule(address, prefixLength, IpFilterRuleType.ACCEPT);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--trusted-proxies has '"
              + text
              + "', but takes addresses or networks such as 10.0.0.0/8",
          e);
    }
  }
}
