package org.wuhollow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.wuhollow.bench.load.Gateways;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.governance.Endpoint;

/** Gateway processes of one organization on loopback. Closing kills them and revokes the tokens. */
public final class LocalGateways implements Gateways, AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Longer than any workload. */
  private static final Duration TOKEN_VALIDITY = Duration.ofDays(8);

  private static final AtomicInteger LAUNCH_COUNT = new AtomicInteger();

  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final Map<Integer, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Queue<String> tokenIds = new ConcurrentLinkedQueue<>();
  private final Thread exitHook = new Thread(this::releaseResources);
  private final Path directory;
  private final TokenStore tokens;
  private final int count;
  private final boolean hasWarmUp;
  private final List<String> jvmOptions;

  /**
   * Starts no process. Non-empty {@code jvmOptions} replace those of a gateway, and disable its
   * warm-up.
   */
  public LocalGateways(Path organizationDirectory, int count, List<String> jvmOptions)
      throws IOException {
    this.directory = organizationDirectory.toAbsolutePath();
    this.count = count;
    hasWarmUp = jvmOptions.isEmpty();
    this.jvmOptions = jvmOptions.isEmpty() ? NodeLauncher.readOptionFile("gateway") : jvmOptions;
    tokens = new TokenStore(directory, InstantSource.system());
    Runtime.getRuntime().addShutdownHook(exitHook);
  }

  @Override
  public int getCount() {
    return count;
  }

  @Override
  public Endpoint getEndpoint(int index) {
    return Objects.requireNonNull(endpoints.get(index), "waitUntilListening must be called first");
  }

  @Override
  public String createToken(String identity) throws IOException {
    TokenStore.CreatedToken token =
        tokens.createToken(ClientIdentity.load(directory, identity), false, TOKEN_VALIDITY);
    tokenIds.add(token.stored().id());
    return token.text();
  }

  public Process getProcess(int index) {
    return Objects.requireNonNull(processes.get(index), "startProcess must be called first");
  }

  public void startProcess(int index) throws IOException {
    List<String> command = new ArrayList<>(NodeLauncher.createJavaCommand());
    command.add("-Xmx1g");
    command.addAll(NodeLauncher.readOptionFile("common"));
    command.addAll(jvmOptions);
    command.addAll(NodeLauncher.readOptionVariable("WUHOLLOW_GATEWAY_JAVA_OPTIONS"));
    command.addAll(
        List.of(NodeLauncher.MAIN_CLASS, "gateway", "--dir", directory.toString(), "--port", "0"));
    if (!hasWarmUp) {
      command.add("--warm-up-s=0");
    }
    var builder =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(getLogFile(index).toFile()));
    ProcessVariables.removeSpecificVariables(builder);
    builder.environment().put("CLASSPATH", NodeLauncher.getAbsoluteClassPath());
    processes.put(index, builder.start());
  }

  /** Call this once after each {@link #startProcess}. The endpoint changes when it returns. */
  public void waitUntilListening(int index) throws IOException, InterruptedException {
    BufferedReader output = getProcess(index).inputReader(UTF_8);
    for (long startNanos = System.nanoTime(); ; ) {
      String line = output.ready() ? output.readLine() : null;
      if (line == null) {
        sleepBeforePoll(index, startNanos);
      } else if (line.startsWith("http://")) {
        endpoints.put(index, new Endpoint(URI.create(line), LAUNCH_COUNT.getAndIncrement()));
        Thread.ofPlatform().daemon().start(() -> copyToLog(output, getLogFile(index)));
        return;
      }
    }
  }

  public void waitUntilReady(int index) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    try (HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      while (!isReady(http, getEndpoint(index).url())) {
        sleepBeforePoll(index, startNanos);
      }
    }
  }

  private void sleepBeforePoll(int index, long startNanos)
      throws IOException, InterruptedException {
    if (getProcess(index).waitFor(POLL_INTERVAL)) {
      throw new IOException(
          "a gateway exited with code "
              + getProcess(index).exitValue()
              + "; its log is "
              + getLogFile(index));
    }
    if (System.nanoTime() - startNanos > READY_TIMEOUT.toNanos()) {
      throw new IOException(
          "a gateway is not ready; check that the network runs, and read " + getLogFile(index));
    }
  }

  private static boolean isReady(HttpClient http, URI url) throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(url.resolve("/readyz")).timeout(Duration.ofSeconds(10)).build();
    try {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
    } catch (IOException _) {
      return false;
    }
  }

  /** A full pipe would block the gateway. */
  private static void copyToLog(BufferedReader output, Path logFile) {
    try {
      for (String line; (line = output.readLine()) != null; ) {
        Files.writeString(logFile, line + "\n", StandardOpenOption.APPEND);
      }
    } catch (IOException _) {
      // Killing the process closes the pipe.
    }
  }

  private Path getLogFile(int index) {
    return directory.resolve("gateway" + (index + 1) + ".log");
  }

  private synchronized void releaseResources() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    try {
      List<String> ids = List.copyOf(tokenIds);
      tokenIds.clear();
      tokens.revokeTokens(ids);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    releaseResources();
    ExitHooks.removeHook(exitHook);
  }
}
