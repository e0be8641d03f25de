package org.wuhollow.transport;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;
import org.wuhollow.protocol.DescribeNodeRequest;
import org.wuhollow.protocol.DiagnosticServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.NodeDescription;

/**
 * The release that a node reports.
 *
 * @param release null if the node did not answer
 * @param isStopped whether every address of its host refused the connection. A node that is merely
 *     silent can be paused or partitioned.
 */
public record NodeRelease(NodeDefinition node, @Nullable Release release, boolean isStopped) {
  private static final Pattern RELEASE_NAME = Pattern.compile("[0-9A-Za-z.+-]{1,32}");

  /** Asks all orderers and peers at once, and waits up to {@code timeout}. */
  public static List<NodeRelease> fetchReleases(Transport transport, Duration timeout) {
    NetworkConfiguration configuration = transport.getConfiguration();
    List<NodeDefinition> nodes =
        Stream.concat(configuration.getOrderers().stream(), configuration.getPeers().stream())
            .toList();
    List<? extends Future<NodeDescription>> responses =
        nodes.stream()
            .map(
                node ->
                    DiagnosticServiceGrpc.newFutureStub(transport.getChannel(node.getId()))
                        .withDeadlineAfter(timeout)
                        .describeNode(DescribeNodeRequest.getDefaultInstance()))
            .toList();
    // Concurrently, since the check of a refusal can wait for a silent address.
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return IntStream.range(0, nodes.size())
          .mapToObj(
              index ->
                  CompletableFuture.supplyAsync(
                      () ->
                          awaitRelease(transport, nodes.get(index), responses.get(index), timeout),
                      executor))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  /** Another member chose the name, and it is printed, so a malformed one is replaced. */
  public static Release parseRelease(NodeDescription description) {
    String name = description.getRelease();
    return name.isEmpty()
        ? Release.UNREPORTED
        : new Release(
            RELEASE_NAME.matcher(name).matches() ? name : "invalid",
            description.getMinRulesVersion(),
            description.getMaxRulesVersion());
  }

  private static NodeRelease awaitRelease(
      Transport transport,
      NodeDefinition node,
      Future<NodeDescription> response,
      Duration timeout) {
    try {
      return new NodeRelease(
          node,
          parseRelease(Objects.requireNonNull(Uninterruptibles.getUninterruptibly(response))),
          false);
    } catch (ExecutionException e) {
      return new NodeRelease(node, null, isStopped(transport, node, e, timeout));
    }
  }

  /**
   * Returns whether a call's {@code failure} is that of a stopped node, and not of a silent one.
   */
  public static boolean isStopped(
      Transport transport, NodeDefinition node, Throwable failure, Duration timeout) {
    // gRPC tries each address of a host, and reports only the failure at the last one.
    return Throwables.getCausalChain(failure).stream().anyMatch(ConnectException.class::isInstance)
        && isPortClosed(transport.resolveAddress(node), timeout);
  }

  private static boolean isPortClosed(HostAndPort address, Duration timeout) {
    try {
      return isPortClosed(
          List.of(InetAddress.getAllByName(address.getHost())), address.getPort(), timeout);
    } catch (UnknownHostException e) {
      return false;
    }
  }

  /** Returns whether each of {@code addresses} refuses a connection. */
  static boolean isPortClosed(List<InetAddress> addresses, int port, Duration timeout) {
    for (InetAddress address : addresses) {
      try (var socket = new Socket(Proxy.NO_PROXY)) {
        socket.connect(new InetSocketAddress(address, port), Math.toIntExact(timeout.toMillis()));
        return false;
      } catch (ConnectException refused) {
        // The next address can still have a listener.
      } catch (IOException silentOrUnreachable) {
        return false;
      }
    }
    return true;
  }
}
