package org.wuhollow.peer.concurrent;

import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads from Linux's {@code /proc} how long the cores that this process may use have been idle. */
public final class IdleTime {
  private static final String AFFINITY_PREFIX = "Cpus_allowed:";
  private static final String CORE_PREFIX = "cpu";
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final long NANOS_PER_TICK = 10_000_000;

  private IdleTime() {}

  /** Returns the total since the machine started, in steps of 10 ms for each core. */
  public static long readIdleNanos() throws IOException {
    BigInteger affinity = readAffinity();
    long tickCount = 0;
    try (BufferedReader lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
      // The first line has the sums of all cores.
      var _ = lines.readLine();
      for (String line = lines.readLine();
          line != null && line.startsWith(CORE_PREFIX);
          line = lines.readLine()) {
        String[] columns = line.split(" ", IO_WAIT_COLUMN + 2);
        if (affinity.testBit(Integer.parseInt(columns[0].substring(CORE_PREFIX.length())))) {
          tickCount +=
              Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]);
        }
      }
    }
    return tickCount * NANOS_PER_TICK;
  }

  private static BigInteger readAffinity() throws IOException {
    for (String line : Files.readAllLines(Path.of("/proc/self/status"))) {
      if (line.startsWith(AFFINITY_PREFIX)) {
        return new BigInteger(line.substring(AFFINITY_PREFIX.length()).replace(",", "").trim(), 16);
      }
    }
    throw new IOException("/proc/self/status has no line " + AFFINITY_PREFIX);
  }
}
