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
import java.util.stream.IntStream;
import org.wuhollow.client.reader.TransactionDecoder.PublicTransaction;
import org.wuhollow.core.block.StoredTransaction;

/**
 * Consecutive valid transactions, decoded once for all streams. A filter costs a look-up in an
 * index per value, however many transactions there are. Thread-safe.
 */
final class DecodedSegment {
  /** Consecutive valid transactions of one block. */
  record BlockPart(TransactionDecoder decoder, long timeMs, List<StoredTransaction> transactions) {}

  /** The transactions of a {@link BlockPart} are those from one offset to before the other. */
  private record PartRange(TransactionDecoder decoder, int startOffset, int endOffset) {}

  private final List<PartRange> ranges = new ArrayList<>();
  private final List<PublicTransaction> transactions = new ArrayList<>();
  private final List<SharedEvent> publicEvents = new ArrayList<>();
  private final SharedValue<List<SharedEvent>> revealedEvents = new SharedValue<>();

  /** Each maps a value to the offsets of the events that have it. */
  private final Map<EventAttribute, SharedValue<Map<String, BitSet>>> indexes =
      new ConcurrentHashMap<>();

  /** Each part has its own call of a formatter, whose failure thus affects only one block. */
  DecodedSegment(List<BlockPart> parts) {
    for (BlockPart part : parts) {
      int startOffset = transactions.size();
      for (PublicTransaction transaction : part.decoder().decodePublic(part.transactions())) {
        var cursor = new EventCursor(part.decoder().height(), transaction.stored().index());
        transactions.add(transaction);
        publicEvents.add(
            new SharedEvent(new LedgerEvent(cursor, part.timeMs(), transaction.content())));
      }
      ranges.add(new PartRange(part.decoder(), startOffset, transactions.size()));
    }
  }

  EventCursor getCursor(int offset) {
    return publicEvents.get(offset).getEvent().cursor();
  }

  /** Returns the offsets of the events after {@code cursor} that match all conditions. */
  BitSet findMatches(List<EventFilter.Condition> conditions, EventCursor cursor) {
    int startOffset = 0;
    while (startOffset < transactions.size() && !getCursor(startOffset).isAfter(cursor)) {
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
    return selectItems(
        isShared
            ? revealedEvents.getOrCompute(
                () -> revealEvents(findMatches(List.of(), EventCursor.START), revealer))
            : revealEvents(offsets, revealer),
        offsets);
  }

  /** Returns all events, of which those at {@code offsets} have their secrets. */
  private List<SharedEvent> revealEvents(BitSet offsets, SecretRevealer revealer) {
    RevealedSecrets secrets =
        revealer.revealTransactions(
            ranges.getLast().decoder().configuration(),
            offsets.stream().mapToObj(offset -> transactions.get(offset).secrets()).toList());
    List<SharedEvent> events = new ArrayList<>(publicEvents);
    for (PartRange range : ranges) {
      List<Integer> selected =
          IntStream.range(range.startOffset(), range.endOffset())
              .filter(offset -> offsets.get(offset) && transactions.get(offset).hasSecrets())
              .boxed()
              .toList();
      List<TransactionContent> contents =
          range
              .decoder()
              .revealContents(selected.stream().map(transactions::get).toList(), secrets);
      for (int index = 0; index < contents.size(); index++) {
        TransactionContent content = contents.get(index);
        if (!content.secrets().equals(RevealedSecrets.NONE)) {
          LedgerEvent event = events.get(selected.get(index)).getEvent();
          events.set(
              selected.get(index),
              new SharedEvent(new LedgerEvent(event.cursor(), event.timeMs(), content)));
        }
      }
    }
    return events;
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
          ranges.getFirst().decoder().records(),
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
