package org.wuhollow.orderer.runtime;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The meters of an orderer. docs/reference/ordering.md lists them. */
public final class OrdererMetrics {
  /** A step of a bundle's path through ordering. */
  public enum Stage {
    ADMISSION,
    FSYNC,
    CERTIFICATION,
    MARKER,
    DECISION,
    FINALIZATION
  }

  /** A queue whose length is exported. */
  public enum Backlog {
    ADMITTED_BYTES,
    LANE_BYTES,
    CERTIFICATES,
    UNFINALIZED_BLOCKS,
    PEER_LAG_MS,
    SUBSCRIBERS
  }

  private static final String PREFIX = "wuhollow.orderer.";

  private final MeterRegistry registry;
  private final List<io.micrometer.core.instrument.Timer> stageTimers = new ArrayList<>();
  private final List<AtomicLong> backlogs = new ArrayList<>();
  private final Map<String, Counter> eventCounters = new ConcurrentHashMap<>();
  private final Counter verifications;
  private final Map<String, Counter> admittedBytesByOrganization = new ConcurrentHashMap<>();
  private final Map<Integer, Counter> orderedBytesByLane = new ConcurrentHashMap<>();
  private final AtomicLong clockOffsetMs = new AtomicLong();
  private final DistributionSummary batchTransactions;
  private final DistributionSummary blockTransactions;

  public OrdererMetrics(MeterRegistry registry) {
    this.registry = registry;
    for (Stage stage : Stage.values()) {
      stageTimers.add(registry.timer(PREFIX + "stage", "stage", formatTag(stage)));
    }
    for (Backlog backlog : Backlog.values()) {
      AtomicLong value = new AtomicLong();
      backlogs.add(value);
      Gauge.builder(PREFIX + "backlog", value::get)
          .tag("queue", formatTag(backlog))
          .register(registry);
    }
    Gauge.builder(PREFIX + "clock.offset.seconds", () -> clockOffsetMs.get() / 1000.0)
        .register(registry);
    // An alert on the rate needs the series before its first event.
    registry.counter(PREFIX + "events", "event", "bundle_over_quota");
    verifications = registry.counter(PREFIX + "verifications");
    batchTransactions = registry.summary(PREFIX + "batch.transactions");
    blockTransactions = registry.summary(PREFIX + "block.transactions");
  }

  @SuppressWarnings("EnumOrdinal") // The list is built from values().
  public void recordStage(Stage stage, long durationMs) {
    stageTimers.get(stage.ordinal()).record(durationMs, TimeUnit.MILLISECONDS);
  }

  @SuppressWarnings("EnumOrdinal") // The list is built from values().
  public void setBacklog(Backlog backlog, long value) {
    backlogs.get(backlog.ordinal()).set(value);
  }

  /** Exports how far the local clock is ahead of the network time. */
  public void setClockOffset(long offsetMs) {
    clockOffsetMs.set(offsetMs);
  }

  public void countAdmittedBytes(String organizationName, int sizeBytes) {
    admittedBytesByOrganization
        .computeIfAbsent(
            organizationName, name -> registry.counter(PREFIX + "admitted.bytes", "member", name))
        .increment(sizeBytes);
  }

  public void countLaneBytes(int laneId, int sizeBytes) {
    orderedBytesByLane
        .computeIfAbsent(
            laneId, id -> registry.counter(PREFIX + "ordered.bytes", "lane", id.toString()))
        .increment(sizeBytes);
  }

  public void countVerification() {
    verifications.increment();
  }

  public void recordBatch(int transactionCount) {
    batchTransactions.record(transactionCount);
  }

  public void recordBlock(int transactionCount) {
    blockTransactions.record(transactionCount);
  }

  /** Counts an occurrence of {@code event}, which must come from a fixed set of names. */
  public void countEvent(String event) {
    eventCounters
        .computeIfAbsent(event, _ -> registry.counter(PREFIX + "events", "event", event))
        .increment();
  }

  private static String formatTag(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
