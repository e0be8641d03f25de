package org.wuhollow.client.internal.grpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.engine.DefaultLedgerClient;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.SharedEventLoop;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.UpdatesFile;

/** Opens clients from organization directories. */
public final class ClientFactory {
  // Validating the keys of 63 nodes takes about 10 ms, which 1,000 clients need not repeat.
  private static volatile @Nullable NetworkConfiguration lastGenesis;

  private ClientFactory() {}

  public static LedgerClient openClient(Path organizationDirectory) throws IOException {
    EventLoop loop = SharedEventLoop.selectNext();
    return openClient(
        organizationDirectory, loop, loop::executeCallback, (connector, unused) -> connector);
  }

  public static LedgerClient openClient(Path organizationDirectory, Executor callbackExecutor)
      throws IOException {
    return openClient(
        organizationDirectory,
        SharedEventLoop.selectNext(),
        callbackExecutor,
        (connector, unused) -> connector);
  }

  public static LedgerClient openClient(
      Path organizationDirectory,
      EventLoop loop,
      Executor callbackExecutor,
      BiFunction<Connector, NetworkConfiguration, Connector> connectorDecorator)
      throws IOException {
    OrganizationDirectory directory = OrganizationDirectory.load(organizationDirectory);
    NetworkConfiguration configuration =
        UpdatesFile.applyUpdates(organizationDirectory, loadGenesis(directory));
    LedgerClient client =
        new DefaultLedgerClient(
            loop,
            callbackExecutor,
            connectorDecorator.apply(
                new DirectoryConnector(directory, configuration), configuration),
            configuration,
            directory.getName(),
            new SplittableRandom());
    if (client.getOrganizationId() == 0) {
      discoverMembership(client, directory.getName());
    }
    return client;
  }

  private static NetworkConfiguration loadGenesis(OrganizationDirectory directory)
      throws IOException {
    byte[] bytes = Files.readAllBytes(directory.getPath().resolve(GenesisFile.FILE_NAME));
    Hash networkId = Hash.compute(HashDomain.GENESIS, ByteString.copyFrom(bytes));
    NetworkConfiguration genesis = lastGenesis;
    if (genesis == null || !genesis.getNetworkId().equals(networkId)) {
      genesis = directory.loadGenesisConfiguration();
      lastGenesis = genesis;
    }
    return genesis;
  }

  /** An organization that joined after the genesis learns its ID from the founders' peers. */
  private static void discoverMembership(LedgerClient client, String name) throws IOException {
    String reason = "no later configuration lists it";
    try {
      client.refreshConfiguration().join();
    } catch (CompletionException e) {
      reason = "later configurations could not be fetched: " + e.getMessage();
    }
    if (client.getOrganizationId() == 0) {
      client.close();
      throw new IOException("organization " + name + " is not in the genesis, and " + reason);
    }
  }
}
