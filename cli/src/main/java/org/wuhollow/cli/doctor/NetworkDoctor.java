package org.wuhollow.cli.doctor;

import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.governance.ReleaseUpgrade;
import org.wuhollow.node.FailureText;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.DescribeNodeRequest;
import org.wuhollow.protocol.DiagnosticServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.NodeDescription;
import org.wuhollow.transport.NodeRelease;
import org.wuhollow.transport.Transport;

/** Calls every node of the configuration on its gRPC port, as another member would. */
public final class NetworkDoctor {
  private final Transport transport;
  private final Duration timeout;

  private NetworkDoctor(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /**
   * {@code directory} holds the genesis. {@code localNodes} and the peers can have later updates
   * than it.
   */
  public static List<Finding> checkNetwork(
      Path directory, List<NodeDirectory> localNodes, Path credentialFile, Duration timeout)
      throws IOException {
    NetworkConfiguration configuration =
        ConfigurationFinder.fetchNewestConfiguration(
            ConfigurationFinder.readNewestConfiguration(directory, localNodes),
            credentialFile,
            timeout);
    try (var transport = new Transport(credentialFile, () -> configuration, Clock.systemUTC());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      if (!transport.isOwnCertificateAccepted()) {
        return List.of(
            new Finding(
                Severity.ERROR,
                directory.toString(),
                transport.getCertificateExpiry().isAfter(Instant.now()) ? "genesis" : "certificate",
                "no node can be checked, because network %s does not accept %s: the certificate is expired, its TLS root is no longer in the configuration, or genesis.bin is of another network"
                    .formatted(configuration.getNetworkId(), credentialFile)));
      }
      var doctor = new NetworkDoctor(transport, timeout);
      List<CompletableFuture<List<Finding>>> futures =
          Stream.concat(configuration.getOrderers().stream(), configuration.getPeers().stream())
              .map(node -> CompletableFuture.supplyAsync(() -> doctor.checkNode(node), executor))
              .toList();
      return Stream.concat(
              futures.stream().flatMap(future -> future.join().stream()),
              Stream.concat(
                  PlacementDoctor.checkPlacement(configuration).stream(),
                  ReleaseUpgrade.listGaps(configuration.getMessage()).stream()
                      .map(text -> new Finding(Severity.WARNING, "network", "upgrade", text))))
          .toList();
    }
  }

  private List<Finding> checkNode(NodeDefinition node) {
    String name = node.getName();
    List<Finding> findings = new ArrayList<>();
    try {
      Channel channel = transport.getChannel(node.getId());
      // The first call includes the handshake, which would blur the clock measurement.
      var _ = describeNode(channel);
      long startMs = System.currentTimeMillis();
      NodeDescription description = describeNode(channel);
      long endMs = System.currentTimeMillis();
      findings.add(new Finding(Severity.OK, name, "port", formatAddress(node) + " responds"));
      findings.add(
          Checks.checkGenesis(
              name, description.getNetworkId(), transport.getConfiguration().getNetworkId()));
      findings.add(Checks.checkClock(name, description.getTimeMs(), startMs, endMs));
      findings.add(
          Checks.checkCertificate(
              name, Instant.ofEpochMilli(description.getCertificateExpiryMs()), Instant.now()));
      findings.add(
          Checks.checkRelease(
              name,
              NodeRelease.parseRelease(description),
              transport.getConfiguration().getRulesVersion()));
      findings.add(checkReadiness(name, channel));
    } catch (StatusRuntimeException e) {
      findings.add(explainFailure(node, e));
    }
    return findings;
  }

  private NodeDescription describeNode(Channel channel) {
    return DiagnosticServiceGrpc.newBlockingStub(channel)
        .withDeadlineAfter(timeout)
        .describeNode(DescribeNodeRequest.getDefaultInstance());
  }

  private Finding checkReadiness(String name, Channel channel) {
    HeadResponse head =
        DeliveryServiceGrpc.newBlockingStub(channel)
            .withDeadlineAfter(timeout)
            .getHead(HeadRequest.getDefaultInstance());
    if (!head.getIsCurrent() || head.getIsRecovering()) {
      return new Finding(
          Severity.WARNING, name, "state", "recovering; its /status says what it waits for");
    }
    return head.getIsWarmingUp()
        ? new Finding(
            Severity.WARNING, name, "state", "warming up; it serves, but is not ready yet")
        : new Finding(Severity.OK, name, "state", "ready");
  }

  private Finding explainFailure(NodeDefinition node, StatusRuntimeException failure) {
    String check = "port";
    String text =
        "is unreachable (%s); start the node, or correct its listen_host, its listen_port or the firewall";
    if (hasCause(failure, CertificateExpiredException.class)) {
      check = "certificate";
      text = "has an expired certificate (%s); its organization must run 'wuhollow member renew'";
    } else if (hasCause(failure, CertificateNotYetValidException.class)) {
      check = "clock";
      text = "has a certificate that is not valid yet (%s); synchronize this host with NTP";
    } else if (hasCause(failure, CertificateException.class)
        && transport.getConfiguration().isNameReused(node)) {
      check = "certificate";
      text =
          "does not prove that it is this node, which has the name of a removed one (%s); unless another node has that port, its organization must run 'wuhollow member renew', and then restart the node";
    } else if (hasCause(failure, CertificateException.class)) {
      check = "genesis";
      text =
          "is not this node of this network (%s); it has another genesis, or updates.bin here is outdated";
    } else if (hasCause(failure, SSLException.class)) {
      check = "tls";
      text =
          "is open, but the TLS handshake failed (%s); another program has the port, or the node refuses this certificate";
    }
    String cause = FailureText.describeFailure(FailureText.listCauses(failure).toList().getLast());
    return new Finding(
        Severity.ERROR,
        node.getName(),
        check,
        formatAddress(node) + " " + text.replace("%s", String.valueOf(cause)));
  }

  private static boolean hasCause(Throwable failure, Class<? extends Throwable> type) {
    return FailureText.listCauses(failure).anyMatch(type::isInstance);
  }

  private static String formatAddress(NodeDefinition node) {
    return node.getHost() + ":" + node.getPort();
  }
}
