package org.wuhollow.bench.load;

import java.util.random.RandomGenerator;
import org.wuhollow.bench.sampling.Permutation;
import org.wuhollow.bench.sampling.Seeds;
import org.wuhollow.bench.sampling.ZipfSampler;
import org.wuhollow.bench.workload.Workload;

/** Draws balances. The ranking depends only on seed and time, so all load hosts agree on it. */
final class HotKeySampler {
  private final long seed;
  private final Workload.Hot hot;
  private final ZipfSampler ranks;
  private long interval;
  private Permutation ranking;

  HotKeySampler(long seed, Workload.Hot hot) {
    this.seed = seed;
    this.hot = hot;
    ranks = new ZipfSampler(hot.keyCount(), hot.zipf());
    ranking = new Permutation(hot.keyCount(), Seeds.createRandom(seed, interval));
  }

  int drawBalance(RandomGenerator random, long arrivalNanos) {
    long current =
        hot.shiftIntervalS() == 0 ? 0 : (long) (arrivalNanos / 1e9 / hot.shiftIntervalS());
    if (current != interval) {
      interval = current;
      ranking = new Permutation(hot.keyCount(), Seeds.createRandom(seed, interval));
    }
    return ranking.getIndex(ranks.drawRank(random));
  }
}
