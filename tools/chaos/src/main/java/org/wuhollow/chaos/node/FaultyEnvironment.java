package org.wuhollow.chaos.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.NameResolverRegistry;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Clock;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.storage.FileSystem;

/** Applies the {@link NodeControl} commands of the parent process, and halts when that exits. */
public final class FaultyEnvironment {
  static final int HALT_EXIT_CODE = 137;

  private final SkewedClock clock = new SkewedClock();
  private final FaultyFileSystem fileSystem =
      new FaultyFileSystem(() -> Runtime.getRuntime().halt(HALT_EXIT_CODE));

  private FaultyEnvironment() {}

  /** Each of {@code links} is {@code NODE_PORT=PROXY_PORT}. */
  public static FaultyEnvironment install(List<String> links) {
    Map<Integer, Integer> proxyPorts = new HashMap<>();
    for (String link : links) {
      String[] ports = link.split("=", 2);
      proxyPorts.put(Integer.valueOf(ports[0]), Integer.valueOf(ports[1]));
    }
    if (!proxyPorts.isEmpty()) {
      NameResolverRegistry.getDefaultRegistry().register(new ProxyNameResolverProvider(proxyPorts));
    }
    var environment = new FaultyEnvironment();
    Thread.ofPlatform().daemon().name("chaos-control").start(environment::readCommands);
    return environment;
  }

  public Clock getClock() {
    return clock.withZone(ZoneOffset.UTC);
  }

  public FileSystem getFileSystem() {
    return fileSystem;
  }

  private void readCommands() {
    var input = new BufferedReader(new InputStreamReader(System.in, US_ASCII));
    try {
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ", 2);
        long value = Long.parseLong(words[1]);
        switch (NodeControl.valueOf(words[0])) {
          case SET_CLOCK_OFFSET_MS -> clock.setOffsetMs(value);
          case SET_SYNC_DELAY_MS -> fileSystem.setSyncDelayMs(value);
          case LOSE_POWER -> fileSystem.losePowerSoon(value);
        }
      }
    } catch (IOException | InterruptedException e) {
      System.err.println("error: cannot apply a chaos command: " + e);
    }
    Runtime.getRuntime().halt(HALT_EXIT_CODE);
  }
}
