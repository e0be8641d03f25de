package org.wuhollow.bench.sampling;

import java.nio.charset.StandardCharsets;
import java.util.random.RandomGenerator;
import org.wuhollow.bench.workload.Workload;

/** Draws memos of random printable ASCII with log-normal lengths. */
public final class MemoSampler {
  private static final double NORMAL_P99 = 2.3263478740408408;
  private static final int FIRST_CHARACTER = '!';
  private static final int CHARACTER_COUNT = '~' - '!' + 1;

  private final double medianBytes;
  private final double sigma;
  private final int maxBytes;

  /** The tail of the distribution is truncated at maxBytes. */
  public MemoSampler(Workload.MemoBytes lengths, int maxBytes) {
    // A log-normal median cannot be 0. Lengths are rounded, so 0.5 leaves half of the memos empty.
    this.medianBytes = Math.max(0.5, lengths.p50());
    this.sigma = lengths.p99() == 0 ? 0 : Math.log(lengths.p99() / medianBytes) / NORMAL_P99;
    this.maxBytes = lengths.p99() == 0 ? 0 : maxBytes;
  }

  public String drawMemo(RandomGenerator random) {
    if (maxBytes == 0) {
      return "";
    }
    long length = Math.round(medianBytes * Math.exp(sigma * random.nextGaussian()));
    byte[] text = new byte[Math.clamp(length, 0, maxBytes)];
    random.nextBytes(text);
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) (FIRST_CHARACTER + (text[i] & 0xff) * CHARACTER_COUNT / 256);
    }
    return new String(text, StandardCharsets.US_ASCII);
  }
}
