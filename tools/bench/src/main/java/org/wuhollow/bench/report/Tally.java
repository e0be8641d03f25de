package org.wuhollow.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.jspecify.annotations.Nullable;

/** The outcomes and commit latencies of one class of operations. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays that never leave the process.
public final class Tally {
  private interface LatencyRecorder {
    void recordValue(long micros, long count);
  }

  private final long[] outcomeCounts = new long[Outcome.values().length];
  private final LatencyRecorder recorder;
  private final Supplier<Histogram> histogramSupplier;
  private long offeredCount;
  private long attemptCount;

  public Tally() {
    var histogram = new Histogram(SparseHistogram.SIGNIFICANT_DIGITS);
    recorder = histogram::recordValueWithCount;
    histogramSupplier = () -> histogram;
  }

  private Tally(SparseHistogram histogram) {
    recorder = histogram::recordValue;
    histogramSupplier = histogram::toHistogram;
  }

  /** Returns a tally that records more slowly and is far smaller, for a run's many windows. */
  static Tally createCompact() {
    return new Tally(new SparseHistogram());
  }

  /** Records a time that has no outcome, as a commit. */
  void recordDelay(long delayNanos) {
    recordOffer();
    recordOutcome(Outcome.COMMITTED, delayNanos, 0);
  }

  public void recordOffer() {
    offeredCount++;
  }

  public void recordOutcome(Outcome outcome, long latencyNanos, int orderedAttempts) {
    outcomeCounts[outcome.ordinal()]++;
    attemptCount += orderedAttempts;
    if (outcome == Outcome.COMMITTED) {
      recorder.recordValue(Math.max(0, latencyNanos / 1000), 1);
    }
  }

  public long getOfferedCount() {
    return offeredCount;
  }

  public long getAttemptCount() {
    return attemptCount;
  }

  /** An operation that was offered and has no outcome counts as unresolved. */
  public long getCount(Outcome outcome) {
    long count = outcomeCounts[outcome.ordinal()];
    return outcome == Outcome.UNRESOLVED
        ? count + offeredCount - Arrays.stream(outcomeCounts).sum()
        : count;
  }

  /** Counts refused and unresolved operations as infinitely slow, and returns null for those. */
  public @Nullable Double getPercentileMs(double percentile) {
    return findPercentileMs(percentile, getCount(Outcome.REFUSED) + getCount(Outcome.UNRESOLVED));
  }

  /** Like {@link #getPercentileMs}, but without the refused operations. */
  public @Nullable Double getAdmittedPercentileMs(double percentile) {
    return findPercentileMs(percentile, getCount(Outcome.UNRESOLVED));
  }

  private @Nullable Double findPercentileMs(double percentile, long infiniteCount) {
    Histogram latencyMicros = histogramSupplier.get();
    long totalCount = latencyMicros.getTotalCount() + infiniteCount;
    if (totalCount == 0) {
      return 0.0;
    }
    long rank = Math.ceilDiv(Math.round(percentile * 1000) * totalCount, 100_000);
    for (HistogramIterationValue bucket : latencyMicros.recordedValues()) {
      if (bucket.getTotalCountToThisValue() >= rank) {
        return bucket.getValueIteratedTo() / 1000.0;
      }
    }
    return null;
  }

  void addTally(Tally other) {
    offeredCount += other.offeredCount;
    attemptCount += other.attemptCount;
    Arrays.setAll(outcomeCounts, index -> outcomeCounts[index] + other.outcomeCounts[index]);
    addLatencies(other.histogramSupplier.get());
  }

  private void addLatencies(Histogram latencyMicros) {
    for (HistogramIterationValue bucket : latencyMicros.recordedValues()) {
      recorder.recordValue(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo());
    }
  }

  ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("offered", offeredCount).put("attempts", attemptCount);
    for (Outcome outcome : Outcome.values()) {
      json.put(getFieldName(outcome), outcomeCounts[outcome.ordinal()]);
    }
    Histogram latencyMicros = histogramSupplier.get();
    ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
    int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
    return json.put("latency_us", Arrays.copyOf(buffer.array(), length));
  }

  void addJson(JsonNode json) throws IOException {
    offeredCount += json.required("offered").asLong();
    attemptCount += json.required("attempts").asLong();
    for (Outcome outcome : Outcome.values()) {
      outcomeCounts[outcome.ordinal()] += json.required(getFieldName(outcome)).asLong();
    }
    try {
      ByteBuffer encoded = ByteBuffer.wrap(json.required("latency_us").binaryValue());
      addLatencies(Histogram.decodeFromCompressedByteBuffer(encoded, 0));
    } catch (DataFormatException e) {
      throw new IOException("latency_us is not a compressed HdrHistogram", e);
    }
  }

  private static String getFieldName(Outcome outcome) {
    return outcome.name().toLowerCase(Locale.ROOT);
  }
}
