package org.wuhollow.transport;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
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
 * @param isStopped whether its host refused the connection. A node that is merely silent can be
 *     paused or partitioned.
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
    return IntStream.range(0, nodes.size())
        .mapToObj(index -> awaitRelease(nodes.get(index), responses.get(index)))
        .toList();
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

  private static NodeRelease awaitRelease(NodeDefinition node, Future<NodeDescription> response) {
    try {
      return new NodeRelease(
          node,
          parseRelease(Objects.requireNonNull(Uninterruptibles.getUninterruptibly(response))),
          false);
    } catch (ExecutionException e) {
      boolean isRefused =
          Throwables.getCausalChain(e).stream()
              .anyMatch(
                  cause ->
                      cause instanceof ConnectException
                          && !(cause instanceof ConnectTimeoutException));
      return new NodeRelease(node, null, isRefused);
    }
  }
}
