package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import org.wuhollow.bench.load.Gateways;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.gateway.Gateway;
import org.wuhollow.gateway.GatewaySettings;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.transport.OrganizationDirectory;

/** The gateway of one organization of a {@link ScratchNetwork}. */
final class ScratchGateway implements Gateways, AutoCloseable {
  private final Gateway gateway;
  private final Path directory;
  private final TokenStore tokens;

  ScratchGateway(OrganizationDirectory organization) throws IOException {
    directory = organization.getPath();
    tokens = new TokenStore(directory, InstantSource.system());
    gateway =
        Gateway.start(organization, new GatewaySettings(InetAddress.getLoopbackAddress(), 0, null));
  }

  @Override
  public int getCount() {
    return 1;
  }

  @Override
  public Endpoint getEndpoint(int index) {
    return new Endpoint(gateway.getUri(), 0);
  }

  @Override
  public String createToken(String identity) throws IOException {
    return tokens
        .createToken(ClientIdentity.load(directory, identity), false, Duration.ofDays(1))
        .text();
  }

  @Override
  public void close() {
    gateway.close();
  }
}
