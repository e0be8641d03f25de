package org.wuhollow.peer.benchmark;

import java.nio.file.Path;
import java.util.Locale;

/**
 * What {@link ValidationBenchmark} runs.
 *
 * @param peerDirectory only read; it must hold every block from height 1 on
 * @param scratchDirectory must not exist; it is created, and deleted at the end
 * @param warmupTransactions committed before the timed part
 * @param maxTransactions no block is started after this many, the warm-up included
 * @param rate transactions per second to submit after the warm-up, or 0 for as many as possible
 */
public record ValidationOptions(
    Path peerDirectory,
    Path scratchDirectory,
    long warmupTransactions,
    long maxTransactions,
    long rate) {
  public ValidationOptions {
    if (warmupTransactions < 0 || maxTransactions <= warmupTransactions || rate < 0) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "expected 0 <= warm-up < maximum transactions and rate >= 0, but got %d, %d and %d",
              warmupTransactions,
              maxTransactions,
              rate));
    }
  }
}
