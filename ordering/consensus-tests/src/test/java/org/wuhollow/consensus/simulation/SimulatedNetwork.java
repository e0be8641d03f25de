package org.wuhollow.consensus.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.testsupport.EventQueue;

/** Delays, drops, duplicates and reorders messages. A message for twins goes to both. */
final class SimulatedNetwork {
  /** A temporary fault, such as a partition. */
  interface Rule {
    long DROP = -1;

    /** Returns the extra delay or {@link #DROP}. {@code body} is null outside consensus. */
    long getDelayMs(
        Machine sender, Machine recipient, OrdererMessage message, @Nullable Message body);
  }

  /** About 100 times an average run. */
  private static final long MAX_EVENT_COUNT = 1_000_000;

  private static final int MAX_MACHINES = 12;
  private static final int MAX_DUPLICATE_DELAY_MS = 3_000;

  private final EventQueue events;
  private final SplittableRandom random;
  private final List<Machine> machines;
  private final List<Rule> rules = new ArrayList<>();
  private final int[][] baseDelaysMs = new int[MAX_MACHINES][MAX_MACHINES];
  private final long[][] lastArrivalTimesMs = new long[MAX_MACHINES][MAX_MACHINES];
  private final boolean isOrdered;
  private int jitterMs;
  private double lossProbability;
  private double duplicationProbability;
  private long traceHash;

  SimulatedNetwork(EventQueue events, SplittableRandom random, List<Machine> machines) {
    this.events = events;
    this.random = random;
    this.machines = machines;
    int maxDelayMs = random.nextBoolean() ? 3 : 30;
    for (int[] row : baseDelaysMs) {
      for (int i = 0; i < row.length; i++) {
        row[i] = random.nextInt(1, maxDelayMs + 1);
      }
    }
    isOrdered = random.nextBoolean();
    jitterMs = random.nextInt(3) == 0 ? random.nextInt(1, 100) : 2;
    lossProbability = random.nextInt(3) == 0 ? random.nextDouble(0.15) : 0;
    duplicationProbability = random.nextInt(4) == 0 ? random.nextDouble(0.05) : 0;
  }

  /** Covers the time, route and content of every message so far. */
  long getTraceHash() {
    return traceHash;
  }

  void addRule(Rule rule, long durationMs) {
    rules.add(rule);
    events.schedule(durationMs, () -> rules.remove(rule));
  }

  void clearFaults() {
    rules.clear();
    jitterMs = 2;
    lossProbability = 0;
    duplicationProbability = 0;
  }

  void send(Machine sender, int recipientId, OrdererMessage message, @Nullable Message body) {
    if (events.getScheduledCount() > MAX_EVENT_COUNT) {
      throw new InvariantViolation("BoundedTraffic", sender + " sends " + message.getBodyCase());
    }
    // The hash code of a generated message depends on the identity of its descriptor.
    int contentHash =
        body == null ? message.getSerializedSize() : message.getConsensus().hashCode();
    traceHash =
        ((traceHash * 31 + events.getTimeMs()) * 31 + sender.getIndex() * 16L + recipientId) * 31
            + contentHash;
    for (Machine recipient : machines) {
      if (recipient.getOrdererId() == recipientId) {
        transmit(sender, recipient, message, body);
      }
    }
  }

  private void transmit(
      Machine sender, Machine recipient, OrdererMessage message, @Nullable Message body) {
    if (random.nextDouble() < lossProbability) {
      return;
    }
    int from = sender.getIndex();
    int to = recipient.getIndex();
    long delayMs = baseDelaysMs[from][to] + (long) random.nextInt(jitterMs);
    if (isOrdered) {
      delayMs = Math.max(delayMs, lastArrivalTimesMs[from][to] - events.getTimeMs());
      lastArrivalTimesMs[from][to] = events.getTimeMs() + delayMs;
    }
    for (Rule rule : rules) {
      long extraDelayMs = rule.getDelayMs(sender, recipient, message, body);
      if (extraDelayMs == Rule.DROP) {
        return;
      }
      delayMs += extraDelayMs;
    }
    Runnable delivery = () -> recipient.receive(sender.getOrdererId(), message);
    events.schedule(delayMs, delivery);
    if (random.nextDouble() < duplicationProbability) {
      events.schedule(delayMs + random.nextInt(MAX_DUPLICATE_DELAY_MS), delivery);
    }
  }
}
