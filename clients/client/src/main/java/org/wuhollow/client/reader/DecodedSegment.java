package org.wuhollow.client.reader;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.client.reader.TransactionDecoder.PublicTransaction;
import org.wuhollow.core.block.StoredTransaction;

/**
 * Consecutive valid transactions of a block, decoded once for all streams. A filter costs a look-up
 * in an index per value, however many transactions there are. Thread-safe.
 */
final class DecodedSegment {
  private final TransactionDecoder decoder;
  private final List<PublicTransaction> transactions;
  private final List<SharedEvent> publicEvents;
  private final SharedValue<List<SharedEvent>> revealedEvents = new SharedValue<>();

  /** Each maps a value to the offsets of the events that have it. */
  private final Map<EventAttribute, SharedValue<Map<String, BitSet>>> indexes =
      new ConcurrentHashMap<>();

  DecodedSegment(TransactionDecoder decoder, long timeMs, List<StoredTransaction> stored) {
    this.decoder = decoder;
    transactions = decoder.decodePublic(stored);
    publicEvents =
        transactions.stream()
            .map(
                transaction ->
                    new SharedEvent(
                        new LedgerEvent(
                            new EventCursor(decoder.height(), transaction.stored().index()),
                            timeMs,
                            transaction.content())))
            .toList();
  }

  /** Returns the offsets of the events from {@code startIndex} on that match all conditions. */
  BitSet findMatches(List<EventFilter.Condition> conditions, int startIndex) {
    int startOffset = 0;
    while (startOffset < transactions.size()
        && transactions.get(startOffset).stored().index() < startIndex) {
      startOffset++;
    }
    var matches = new BitSet(transactions.size());
    matches.set(startOffset, transactions.size());
    for (EventFilter.Condition condition : conditions) {
      if (!matches.isEmpty()) {
        matches.and(findOffsets(condition.attribute(), condition.values()));
      }
    }
    return matches;
  }

  /**
   * Returns the events at {@code offsets} with their secrets. If {@code isShared}, the first call
   * reveals those of the whole segment, for all later ones.
   */
  List<SharedEvent> listEvents(BitSet offsets, SecretRevealer revealer, boolean isShared) {
    if (offsets.stream().noneMatch(offset -> transactions.get(offset).hasSecrets())) {
      return selectItems(publicEvents, offsets);
    }
    return isShared
        ? selectItems(
            revealedEvents.getOrCompute(() -> revealEvents(transactions, publicEvents, revealer)),
            offsets)
        : revealEvents(
            selectItems(transactions, offsets), selectItems(publicEvents, offsets), revealer);
  }

  private List<SharedEvent> revealEvents(
      List<PublicTransaction> selected, List<SharedEvent> events, SecretRevealer revealer) {
    List<TransactionContent> contents = decoder.revealContents(selected, revealer);
    List<SharedEvent> revealed = new ArrayList<>(events);
    for (int offset = 0; offset < contents.size(); offset++) {
      TransactionContent content = contents.get(offset);
      if (!content.secrets().equals(RevealedSecrets.NONE)) {
        LedgerEvent event = events.get(offset).getEvent();
        revealed.set(
            offset, new SharedEvent(new LedgerEvent(event.cursor(), event.timeMs(), content)));
      }
    }
    return revealed;
  }

  private BitSet findOffsets(EventAttribute attribute, Set<String> values) {
    Map<String, BitSet> index =
        indexes
            .computeIfAbsent(attribute, key -> new SharedValue<>())
            .getOrCompute(() -> buildIndex(attribute));
    var offsets = new BitSet();
    for (String value : values) {
      if (index instanceof NavigableMap<String, BitSet> keys) {
        for (Map.Entry<String, BitSet> entry : keys.tailMap(value, true).entrySet()) {
          if (!entry.getKey().startsWith(value)) {
            break;
          }
          offsets.or(entry.getValue());
        }
      } else if (index.containsKey(value)) {
        offsets.or(index.get(value));
      }
    }
    return offsets;
  }

  /** The index of keys is sorted, since filters select them by prefix. */
  private Map<String, BitSet> buildIndex(EventAttribute attribute) {
    Map<String, BitSet> index = attribute == EventAttribute.KEY ? new TreeMap<>() : new HashMap<>();
    for (int offset = 0; offset < transactions.size(); offset++) {
      int eventOffset = offset;
      attribute.forEachValue(
          transactions.get(offset).content(),
          decoder.records(),
          value -> index.computeIfAbsent(value, key -> new BitSet()).set(eventOffset));
    }
    return index;
  }

  private static <T> List<T> selectItems(List<T> items, BitSet offsets) {
    return offsets.cardinality() == items.size()
        ? items
        : offsets.stream().mapToObj(items::get).toList();
  }
}
