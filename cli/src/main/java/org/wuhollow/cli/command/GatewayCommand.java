package org.wuhollow.cli.command;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.cli.logging.LoggingConfigurator;
import org.wuhollow.cli.warmup.WarmUp;
import org.wuhollow.cli.warmup.WarmUpPlan;
import org.wuhollow.gateway.Gateway;
import org.wuhollow.gateway.GatewaySettings;
import org.wuhollow.gateway.TlsFiles;
import org.wuhollow.gateway.http.TrustedProxies;
import org.wuhollow.gateway.log.RotatedFiles;
import org.wuhollow.gateway.oidc.OidcSettings;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "gateway",
    description = "Serves the HTTP/JSON API and the web console for one organization.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class GatewayCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Option(
      names = "--port",
      paramLabel = "P",
      defaultValue = "8080",
      description = "Port; 0 selects a free one. Default: ${DEFAULT-VALUE}.")
  private int port;

  @Option(
      names = "--host",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description =
          "Address to listen on. Any but loopback requires TLS or --trusted-proxies. Default: ${DEFAULT-VALUE}.")
  private InetAddress address;

  @Option(names = "--tls-certificate", paramLabel = "F", description = "Certificate chain in PEM.")
  private @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "F",
      description = "Its unencrypted PKCS #8 key in PEM.")
  private @Nullable Path keyFile;

  @Option(
      names = "--warm-up-s",
      paramLabel = "S",
      defaultValue = "20",
      description =
          "An idle gateway is ready after S to 2S seconds of synthetic load; 0 for none. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds;

  @Option(
      names = "--trusted-proxies",
      paramLabel = "CIDR",
      split = ",",
      description = "Networks of the reverse proxies, which can end TLS and name the client.")
  private List<String> proxyNetworks = List.of();

  @Option(
      names = "--drain-delay-s",
      paramLabel = "S",
      defaultValue = "0",
      description =
          "After SIGTERM, fail the readiness check but keep serving for S seconds. Default: ${DEFAULT-VALUE}.")
  private int drainDelaySeconds;

  @Option(
      names = "--oidc-config",
      paramLabel = "F",
      description = "YAML file of an OpenID provider, and the rules that map its users.")
  private @Nullable Path oidcFile;

  @Option(
      names = "--access-log",
      paramLabel = "DIR",
      description =
          "Directory of the access log, or - for standard output. Default: logs in the organization's directory.")
  private @Nullable Path accessLogDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OidcSettings oidc = oidcFile == null ? null : OidcSettings.load(oidcFile);
    OrganizationDirectory organization = clientOptions.loadOrganization();
    Consumer<String> accessLog = openAccessLog(organization);
    GatewaySettings settings =
        UsageException.callWithArguments(
            () ->
                new GatewaySettings(
                    address,
                    port,
                    getTlsFiles(),
                    new TrustedProxies(proxyNetworks),
                    Duration.ofSeconds(drainDelaySeconds),
                    oidc,
                    accessLog));
    Gateway gateway = Gateway.start(organization, settings, this::warmSdk);
    LoggingConfigurator.configureForNode();
    Runtime.getRuntime().addShutdownHook(new Thread(gateway::close, "shutdown"));
    output.printResult(Map.of("url", gateway.getUri().toString()), gateway.getUri().toString());
    output.printProgress(
        "Serving %s. Get a token with 'wuhollow token create admin --dir %s'"
            .formatted(organization.getName(), organization.getPath()));
    new CountDownLatch(1).await();
    return ExitCodes.SUCCESS;
  }

  /** A gateway on a read-only directory also logs to standard output. */
  private Consumer<String> openAccessLog(OrganizationDirectory organization) throws IOException {
    if (accessLogDirectory == null
        ? !Files.isWritable(organization.getPath())
        : accessLogDirectory.toString().equals("-")) {
      return System.out::print;
    }
    return new RotatedFiles(
        Objects.requireNonNullElse(accessLogDirectory, organization.getPath().resolve("logs")));
  }

  private void warmSdk(LongSupplier callCounter) {
    if (warmUpSeconds > 0) {
      WarmUp.warmClient(
          WarmUpPlan.GATEWAY,
          callCounter,
          Duration.ofSeconds(warmUpSeconds),
          BundledDefinitions::createDefinitions);
    }
  }

  private @Nullable TlsFiles getTlsFiles() {
    if (certificateFile != null && keyFile != null) {
      return new TlsFiles(certificateFile, keyFile);
    }
    if (certificateFile != null || keyFile != null) {
      throw new UsageException("--tls-certificate and --tls-key must be given together");
    }
    return null;
  }
}
