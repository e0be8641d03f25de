package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.consensus.bft.message.MessageCodec;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.testsupport.EventQueue;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Replicas in simulated time. An orderer that is not started is down, or scripted by the test. */
final class TestCluster {
  static final long DELAY_MS = 30;
  static final long FSYNC_MS = 2;
  static final long DROP = -1;

  record Envelope(int senderId, int recipientId, Message message) {}

  final EventQueue events = new EventQueue();
  final SplittableRandom random = new SplittableRandom(1);
  final List<Integer> ordererIds;
  final int quorumSize;
  DecisionPosition lastApplied = DecisionPosition.START;
  DiskAttestor attestor = DiskAttestor.NONE;
  final List<Envelope> sentMessages = new ArrayList<>();

  /** Every submitted value and its submission time; all replicas see it at once. */
  final Map<String, Long> submissionTimesMs = new TreeMap<>();

  private final Map<Integer, TestReplica> replicas = new TreeMap<>();
  private ToLongFunction<Envelope> delayFunction = _ -> DELAY_MS;

  TestCluster(int size) {
    ordererIds = IntStream.rangeClosed(1, size).boxed().toList();
    quorumSize = (size + (size - 1) / 3) / 2 + 1;
  }

  /** Starts a new network, and runs until it has decided a value. */
  static TestCluster startAll(int size) {
    TestCluster cluster = new TestCluster(size);
    cluster.ordererIds.forEach(id -> cluster.start(id, new InMemoryFileSystem(), false));
    cluster.decide("first", 5_000);
    cluster.events.runFor(2_000);
    return cluster;
  }

  TestReplica start(int id, InMemoryFileSystem disk, boolean isContinuation) {
    TestReplica replica = new TestReplica(this, id, disk, isContinuation);
    replicas.put(id, replica);
    replica.start();
    return replica;
  }

  /** Cuts the power, and returns the disk. */
  InMemoryFileSystem crash(int id) {
    return replicas.remove(id).crash();
  }

  TestReplica get(int id) {
    return replicas.get(id);
  }

  List<TestReplica> listReplicas() {
    return List.copyOf(replicas.values());
  }

  long getView() {
    return replicas.values().stream().mapToLong(r -> r.getStatus().view()).max().orElseThrow();
  }

  /** Returns the leader of the view that is {@code viewOffset} after the current one. */
  int getLeaderId(int viewOffset) {
    return ordererIds.get((int) ((getView() - 1 + viewOffset) % ordererIds.size()));
  }

  /** The function returns each message's delay, or {@link #DROP}. */
  void setDelayFunction(ToLongFunction<Envelope> function) {
    delayFunction = function;
  }

  void submit(String value) {
    submissionTimesMs.put(value, events.getTimeMs());
    replicas.values().forEach(replica -> replica.consensus.onWorkPending());
  }

  /** Submits a value, and returns the time until all running replicas have decided it. */
  long decide(String value, long timeoutMs) {
    submit(value);
    return waitUntil(() -> isDecided(value), timeoutMs);
  }

  boolean isDecided(String value) {
    return replicas.values().stream().allMatch(replica -> replica.decidedValues.contains(value));
  }

  long waitUntil(BooleanSupplier condition, long timeoutMs) {
    long startMs = events.getTimeMs();
    if (!events.runUntil(condition, timeoutMs)) {
      throw new AssertionError(
          String.format(
              Locale.ROOT,
              "Condition is false after %d ms; statuses: %s",
              timeoutMs,
              replicas.values().stream().map(TestReplica::getStatus).toList()));
    }
    return events.getTimeMs() - startMs;
  }

  void send(int senderId, int recipientId, ByteString bytes) {
    Envelope envelope = new Envelope(senderId, recipientId, MessageCodec.decode(bytes));
    sentMessages.add(envelope);
    long delayMs = delayFunction.applyAsLong(envelope);
    if (delayMs != DROP) {
      events.schedule(
          delayMs,
          () -> {
            if (replicas.containsKey(recipientId)) {
              replicas.get(recipientId).consensus.onMessage(senderId, bytes);
            }
          });
    }
  }
}
