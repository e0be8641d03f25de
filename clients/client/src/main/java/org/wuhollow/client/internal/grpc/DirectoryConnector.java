package org.wuhollow.client.internal.grpc;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.UpdatesFile;

/** The connector of a client, with the credential and the stored updates of its directory. */
final class DirectoryConnector extends GrpcConnector {
  private final AtomicReference<NetworkConfiguration> configuration;
  private final Path directoryPath;

  DirectoryConnector(OrganizationDirectory directory, NetworkConfiguration initial)
      throws IOException {
    this(directory, new AtomicReference<>(initial));
  }

  private DirectoryConnector(
      OrganizationDirectory directory, AtomicReference<NetworkConfiguration> configuration)
      throws IOException {
    super(directory.openTransport(configuration::get), directory.getName());
    this.configuration = configuration;
    this.directoryPath = directory.getPath();
    transport.findExpiryWarning().ifPresent(LoggerFactory.getLogger(GrpcConnector.class)::warn);
  }

  @Override
  public void updateConfiguration(NetworkConfiguration next) {
    if (configuration.getAndSet(next).getNumber() < next.getNumber()) {
      // The next start then finds the network even if all nodes known so far are replaced.
      UpdatesFile.recordUpdates(directoryPath, next);
    }
  }

  @Override
  public Optional<NetworkConfiguration> findStoredConfiguration(NetworkConfiguration known) {
    try {
      return Optional.of(UpdatesFile.applyUpdates(directoryPath, known.rewindTo(0)))
          .filter(
              stored ->
                  stored.getNumber() > known.getNumber()
                      && known.isReachedBy(stored.listUpdates()));
    } catch (IOException | UnsupportedVersionException e) {
      LoggerFactory.getLogger(GrpcConnector.class).warn(e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    transport.close();
  }
}
