package org.wuhollow.bench.sampling;

import java.math.BigInteger;
import java.util.random.RandomGenerator;

/** A seeded affine bijection of 0 to count - 1. It scatters popularity ranks over the key space. */
public final class Permutation {
  private final int count;
  private final long multiplier;
  private final long inverseMultiplier;
  private final long offset;

  public Permutation(int count, RandomGenerator random) {
    this.count = count;
    BigInteger modulus = BigInteger.valueOf(count);
    BigInteger candidate = BigInteger.valueOf(1L + random.nextInt(count));
    while (!candidate.gcd(modulus).equals(BigInteger.ONE)) {
      candidate = candidate.add(BigInteger.ONE);
    }
    multiplier = candidate.longValue();
    inverseMultiplier = candidate.modInverse(modulus).longValue();
    offset = random.nextInt(count);
  }

  public int getIndex(int rank) {
    return (int) ((rank * multiplier + offset) % count);
  }

  public int getRank(int index) {
    return (int) ((index - offset + count) * inverseMultiplier % count);
  }
}
