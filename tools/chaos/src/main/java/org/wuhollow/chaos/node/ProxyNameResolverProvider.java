package org.wuhollow.chaos.node;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.StatusOr;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Resolves the address of each other node to the loopback proxy of this node's link to it. */
public final class ProxyNameResolverProvider extends NameResolverProvider {
  private static final int HIGHEST_PRIORITY = 10;

  private final Map<Integer, Integer> proxyPortsByNodePort;

  public ProxyNameResolverProvider(Map<Integer, Integer> proxyPortsByNodePort) {
    this.proxyPortsByNodePort = Map.copyOf(proxyPortsByNodePort);
  }

  @Override
  public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
    String authority = target.getPath().substring(1);
    int nodePort = URI.create("//" + authority).getPort();
    int proxyPort = Objects.requireNonNull(proxyPortsByNodePort.get(nodePort), authority);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), proxyPort);
    return new NameResolver() {
      @Override
      public String getServiceAuthority() {
        return authority;
      }

      @Override
      public void start(Listener2 listener) {
        listener.onResult(
            ResolutionResult.newBuilder()
                .setAddressesOrError(
                    StatusOr.fromValue(List.of(new EquivalentAddressGroup(address))))
                .build());
      }

      @Override
      public void shutdown() {}
    };
  }

  @Override
  public String getDefaultScheme() {
    return "chaos";
  }

  @Override
  protected boolean isAvailable() {
    return true;
  }

  @Override
  protected int priority() {
    return HIGHEST_PRIORITY;
  }
}
