package org.wuhollow.orderer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.wuhollow.orderer.runtime.Encodings;
import org.wuhollow.protocol.replication.OrdererMessage;

/** Messages of the next epoch, from orderers that entered it first. Bounded for each sender. */
final class EarlyMessages {
  private static final int MAX_BYTES_PER_SENDER = 2 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

  private record Entry(int senderId, OrdererMessage message) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<Integer, Long> bytesBySender = new HashMap<>();

  void add(int senderId, OrdererMessage message) {
    long sizeBytes = Encodings.computeWeightedBytes(message) + MESSAGE_OVERHEAD_BYTES;
    if (bytesBySender.merge(senderId, sizeBytes, Long::sum) <= MAX_BYTES_PER_SENDER) {
      entries.add(new Entry(senderId, message));
    }
  }

  void clear() {
    entries.clear();
    bytesBySender.clear();
  }

  void drainTo(BiConsumer<Integer, OrdererMessage> consumer) {
    List<Entry> drained = List.copyOf(entries);
    clear();
    drained.forEach(entry -> consumer.accept(entry.senderId(), entry.message()));
  }
}
