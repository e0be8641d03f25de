package org.wuhollow.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.deployment.Commands.formatCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The container of one pod template of the chart, under bubblewrap in place of a kubelet. */
final class Container implements AutoCloseable {
  private final UnpackedImage image;
  private final JsonNode specification;
  private final Path directory;
  private final List<String> options = new ArrayList<>();
  private @Nullable ChildProcess server;

  /** Creates the volumes in {@code directory}. {@code secrets} is a list object. */
  Container(UnpackedImage image, JsonNode pod, JsonNode secrets, Path directory)
      throws IOException {
    this.image = image;
    this.specification = pod.at("/containers/0");
    this.directory = directory;
    for (JsonNode variable : specification.path("env")) {
      options.addAll(
          List.of("--setenv", variable.path("name").asText(), variable.path("value").asText()));
    }
    for (JsonNode mount : specification.path("volumeMounts")) {
      Path volume = image.createVolume(directory.resolve(mount.path("name").asText()));
      options.addAll(
          List.of(
              mount.path("readOnly").asBoolean() ? "--ro-bind" : "--bind",
              volume.toString(),
              mount.path("mountPath").asText()));
    }
    updateSecrets(pod, secrets);
  }

  void updateSecrets(JsonNode pod, JsonNode secrets) throws IOException {
    for (JsonNode volume : pod.path("volumes")) {
      if (volume.has("secret")) {
        SecretVolumes.writeVolume(
            directory.resolve(volume.path("name").asText()), volume.path("secret"), secrets, image);
      }
    }
  }

  Path getVolume(String name) {
    return directory.resolve(name);
  }

  void start() throws IOException {
    List<String> arguments =
        specification.path("args").valueStream().map(JsonNode::asText).toList();
    server = new ChildProcess(image.createCommand(options, arguments), directory.resolve("log"));
  }

  /** Like {@code kubectl exec}, with the image's entry point. */
  String runCommand(String format, Object... values) throws Exception {
    return Commands.runProgram(image.createCommand(options, formatCommand(format, values)));
  }

  /** Returns the address of the port that the probes use. */
  URI getUri() {
    String portName = specification.at("/readinessProbe/httpGet/port").asText();
    return URI.create(
        "http://127.0.0.1:"
            + SecretVolumes.findElement(specification.path("ports"), "/name", portName)
                .path("containerPort"));
  }

  void waitUntilProbesPass(HttpClient client) throws Exception {
    for (String probe : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
      URI uri = getUri().resolve(specification.path(probe).at("/httpGet/path").asText());
      Commands.retryUntilSuccess(
          () -> {
            getServer().checkAlive();
            HttpResponse<String> response =
                client.send(
                    HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
            return assertThat(response.statusCode()).as(getServer().readLog()).isEqualTo(200);
          });
    }
  }

  /** Sends SIGTERM to the container's process 1, and returns its log once it has exited. */
  String terminate() throws Exception {
    Process bubblewrap = getServer().getProcess();
    bubblewrap.children().forEach(ProcessHandle::destroy);
    assertThat(bubblewrap.waitFor(Commands.TIMEOUT)).isTrue();
    assertThat(bubblewrap.exitValue()).as(getServer().readLog()).isEqualTo(143);
    return getServer().readLog();
  }

  private ChildProcess getServer() {
    return Objects.requireNonNull(server);
  }

  @Override
  public void close() {
    if (server != null) {
      server.close();
    }
  }
}
