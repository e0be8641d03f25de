package org.wuhollow.bench.sampling;

import java.util.SplittableRandom;

/** Derives independent random streams from one seed. */
public final class Seeds {
  private Seeds() {}

  /** Returns the stream that hash(seed, label) starts. */
  public static SplittableRandom createRandom(long seed, long label) {
    long mixedSeed = new SplittableRandom(seed).nextLong();
    return new SplittableRandom(new SplittableRandom(mixedSeed + label).nextLong());
  }
}
