package org.wuhollow.system.gateway;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.wuhollow.node.generator.FreePorts;

/** nginx with its default limits and buffering, which terminates TLS in front of each gateway. */
final class TlsProxy implements AutoCloseable {
  private final Map<String, String> urlsByName = new HashMap<>();
  private final Process process;

  /** Serves each gateway at the root of its own port. */
  static TlsProxy forGateways(String nginx, Path directory, Map<String, TestGateway> gateways)
      throws IOException, InterruptedException {
    return new TlsProxy(
        nginx,
        directory,
        "",
        Maps.transformValues(
            gateways, gateway -> "location / { proxy_pass %s; }".formatted(gateway.getUrl())));
  }

  /** Both {@code upstreams} and the locations are in the syntax of nginx.conf. */
  TlsProxy(String nginx, Path directory, String upstreams, Map<String, String> locationsByName)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    NodeTests.createCertificate(directory, "proxy");
    StringBuilder servers = new StringBuilder(upstreams);
    int port = FreePorts.findRange(locationsByName.size());
    for (Map.Entry<String, String> entry : locationsByName.entrySet()) {
      servers.append(
          "server { listen 127.0.0.1:%s ssl http2; %s }%n".formatted(port, entry.getValue()));
      urlsByName.put(entry.getKey(), "https://127.0.0.1:" + port++);
    }
    Files.writeString(
        directory.resolve("nginx.conf"),
        """
        daemon off;
        master_process off;
        pid nginx.pid;
        events {}
        http {
          access_log off;
          client_body_temp_path body;
          proxy_temp_path proxy;
          fastcgi_temp_path fastcgi;
          scgi_temp_path scgi;
          uwsgi_temp_path uwsgi;
          proxy_http_version 1.1;
          ssl_certificate proxy.pem;
          ssl_certificate_key proxy.key;
          %s
        }
        """
            .formatted(servers));
    // It listens long before the browser tests are compiled.
    process =
        new ProcessBuilder(nginx, "-p", directory.toString(), "-c", "nginx.conf", "-e", "stderr")
            .redirectError(directory.resolve("nginx.log").toFile())
            .start();
  }

  Map<String, String> getUrlsByName() {
    return urlsByName;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
