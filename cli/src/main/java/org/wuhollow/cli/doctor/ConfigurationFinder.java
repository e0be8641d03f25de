package org.wuhollow.cli.doctor;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;

/** Finds the configuration updates that a directory has missed. It writes no file. */
final class ConfigurationFinder {
  private ConfigurationFinder() {}

  /** Returns the newest configuration that {@code directory} or one of {@code nodes} proves. */
  static NetworkConfiguration readNewestConfiguration(Path directory, List<NodeDirectory> nodes)
      throws IOException {
    NetworkConfiguration newest = UpdatesFile.readConfiguration(directory);
    NetworkConfiguration genesis = newest.rewindTo(0);
    for (NodeDirectory node : nodes) {
      try {
        NetworkConfiguration configuration = UpdatesFile.applyUpdates(node.path(), genesis);
        newest = configuration.getNumber() > newest.getNumber() ? configuration : newest;
      } catch (IOException _) {
        // DirectoryDoctor reports the node's damaged file.
      }
    }
    return newest;
  }

  /**
   * Returns {@code known} with the updates that the peers have committed since. A foreign peer
   * could send an approved update that was never ordered, and the own peers can be cut off. So
   * while an own peer answers, a foreign one must show the header of each update.
   */
  static NetworkConfiguration fetchNewestConfiguration(
      NetworkConfiguration known, Path credentialFile, Duration timeout) throws IOException {
    String ownName = TlsCredential.read(credentialFile).getOrganizationName();
    Map<Boolean, List<NodeDefinition>> peersByIsOwn =
        known.getPeers().stream()
            .collect(
                Collectors.partitioningBy(
                    peer -> known.getOrganizationName(peer.getOrganizationId()).equals(ownName)));
    NetworkConfiguration next;
    try (var transport = new Transport(credentialFile, () -> known, Clock.systemUTC())) {
      Optional<NetworkConfiguration> own =
          queryPeers(transport, peersByIsOwn.getOrDefault(true, List.of()), false, timeout);
      List<NodeDefinition> foreignPeers = peersByIsOwn.getOrDefault(false, List.of());
      next =
          own.filter(configuration -> configuration.getNumber() > known.getNumber())
              .or(() -> queryPeers(transport, foreignPeers, own.isPresent(), timeout))
              .orElse(known);
    }
    // A response can be truncated, and an update can replace the peers.
    return next.getNumber() > known.getNumber()
        ? fetchNewestConfiguration(next, credentialFile, timeout)
        : known;
  }

  private static Optional<NetworkConfiguration> queryPeers(
      Transport transport, List<NodeDefinition> peers, boolean needsHeaders, Duration timeout) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<Optional<NetworkConfiguration>>> futures =
          peers.stream()
              .map(
                  peer ->
                      CompletableFuture.supplyAsync(
                          () -> queryPeer(transport, peer, needsHeaders, timeout), executor))
              .toList();
      return futures.stream()
          .flatMap(future -> future.join().stream())
          .max(Comparator.comparingLong(NetworkConfiguration::getNumber));
    }
  }

  /** Returns nothing if {@code peer} does not answer, or sends an invalid update. */
  private static Optional<NetworkConfiguration> queryPeer(
      Transport transport, NodeDefinition peer, boolean needsHeaders, Duration timeout) {
    NetworkConfiguration configuration = transport.getConfiguration();
    var request = ConfigurationRequest.newBuilder().setKnownNumber(configuration.getNumber());
    try {
      ConfigurationResponse response =
          InspectionServiceGrpc.newBlockingStub(transport.getChannel(peer.getId()))
              .withDeadlineAfter(timeout)
              .listConfigurationUpdates(request.build());
      int usableCount =
          Math.min(
              response.getUpdatesCount(),
              needsHeaders ? response.getHeadersCount() : Integer.MAX_VALUE);
      for (int index = 0; index < usableCount; index++) {
        ByteString update = response.getUpdates(index);
        if (needsHeaders) {
          BlockVerifier.verifyOrderedUpdate(configuration, update, response.getHeaders(index));
        }
        configuration = configuration.applyUpdate(update);
      }
      return Optional.of(configuration);
    } catch (StatusRuntimeException | ConfigurationException | MalformedDataException _) {
      return Optional.empty();
    }
  }
}
