package org.wuhollow.orderer.marker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/**
 * Durably records which other orderers have their markers in force. Every other one counts as
 * suspended, so a lost or damaged file is safe.
 */
public final class SuspensionRegistry {
  static final String FILE_NAME = "marking_orderers";

  /** Bounds the fsyncs that a faulty orderer can cause. */
  private static final long WRITE_DELAY_MS = 20;

  private final OrdererEnvironment environment;
  private final AtomicFile file;
  private final CoalescingTimer writeTimer;
  private final Set<Integer> markingIds = new TreeSet<>();

  /** From the file, which is believed only once this orderer's own markers confirm its disk. */
  private final Set<Integer> unconfirmedIds = new TreeSet<>();

  /** New with each suspension, so that a delayed request cannot end a later one. */
  private final Map<Integer, Long> tokensByOrderer = new HashMap<>();

  private final Map<Integer, Long> waitingNoncesByOrderer = new TreeMap<>();

  /** The IDs that the file may hold after a power loss. */
  private final Set<Integer> storedIds = new TreeSet<>();

  private boolean isWriting;

  public SuspensionRegistry(OrdererEnvironment environment) {
    this.environment = environment;
    file = new AtomicFile(environment.fileSystem(), environment.dataDirectory().resolve(FILE_NAME));
    writeTimer = new CoalescingTimer(environment.scheduler(), this::writeFile);
    try {
      file.read(bytes -> new ByteReader(bytes).readList(ByteReader::readInt))
          .ifPresent(storedIds::addAll);
    } catch (DamagedFileException _) {
      storedIds.clear();
    }
    unconfirmedIds.addAll(storedIds);
    // An earlier process may have stopped before its last write was durable.
    file.write(encodeIds(storedIds));
  }

  /** Believes or discards what the file held at the start. Later calls have no effect. */
  public void resolveStoredRecords(boolean isDiskConfirmed) {
    if (!unconfirmedIds.isEmpty()) {
      markingIds.addAll(isDiskConfirmed ? unconfirmedIds : Set.of());
      unconfirmedIds.clear();
      writeTimer.scheduleWithin(WRITE_DELAY_MS);
    }
  }

  public void acceptRequest(int senderId, SuspensionRequest request) {
    if (request.getSuspends()) {
      markingIds.remove(senderId);
      unconfirmedIds.remove(senderId);
      tokensByOrderer.remove(senderId);
      if (storedIds.contains(senderId)) {
        waitingNoncesByOrderer.put(senderId, request.getNonce());
        writeTimer.scheduleWithin(WRITE_DELAY_MS);
        return;
      }
    } else if (request.getEndedToken() == getToken(senderId) && markingIds.add(senderId)) {
      writeTimer.scheduleWithin(WRITE_DELAY_MS);
    }
    sendResponse(senderId, request.getNonce());
  }

  private long getToken(int ordererId) {
    return tokensByOrderer.computeIfAbsent(ordererId, _ -> environment.random().nextLong() | 1);
  }

  private void sendResponse(int ordererId, long nonce) {
    long token = markingIds.contains(ordererId) ? 0 : getToken(ordererId);
    environment
        .sender()
        .send(
            ordererId,
            OrdererMessage.newBuilder()
                .setSuspensionResponse(
                    SuspensionResponse.newBuilder().setNonce(nonce).setToken(token))
                .build());
  }

  private void writeFile() {
    Set<Integer> ids = new TreeSet<>(markingIds);
    ids.addAll(unconfirmedIds);
    if (!isWriting && !ids.equals(storedIds)) {
      isWriting = true;
      storedIds.addAll(ids);
      environment
          .scheduler()
          .executeBlocking(() -> file.write(encodeIds(ids)), () -> finishWrite(ids));
    }
  }

  private void finishWrite(Set<Integer> ids) {
    isWriting = false;
    storedIds.retainAll(ids);
    waitingNoncesByOrderer.forEach(
        (ordererId, nonce) -> {
          if (!ids.contains(ordererId)) {
            sendResponse(ordererId, nonce);
          }
        });
    waitingNoncesByOrderer.keySet().retainAll(ids);
    writeTimer.scheduleWithin(WRITE_DELAY_MS);
  }

  private static byte[] encodeIds(Set<Integer> ids) {
    return new ByteWriter()
        .writeList(List.copyOf(ids), (id, writer) -> writer.writeUvarint(id))
        .toByteArray();
  }
}
