package org.wuhollow.client.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.wuhollow.client.reader.TransactionDecoder.PublicTransaction;
import org.wuhollow.core.block.StoredTransaction;

/**
 * Consecutive valid transactions, decoded once for all streams. A filter costs a look-up in an
 * index per value, however many transactions there are.
 *
 * <p>An installed contract's formatter can hang, so a segment defers the transactions that need
 * one. A stream that can match those reads a {@linkplain #selectVariant variant} that has them
 * decoded. Thread-safe.
 */
final class DecodedSegment {
  /** Consecutive valid transactions of one block. */
  record BlockPart(
      TransactionDecoder decoder,
      long timeMs,
      String cursorHash,
      List<StoredTransaction> transactions) {}

  /**
   * What a stream selects.
   *
   * @param requiresRecords whether a match must wait for a missing formatter
   */
  record Selector(
      List<EventFilter.Condition> conditions,
      boolean requiresRecords,
      Function<List<PartyFinder.Subject>, List<PartyFinder.Parties>> partyFinder) {}

  /** Maps each value of an attribute to the offsets of the events that have it, as far as known. */
  private record Index(
      Map<String, BitSet> offsetsByValue,
      Map<Integer, MissingFormatterException> failuresByOffset) {}

  /** The transactions of a {@link BlockPart} are those from one offset to before the other. */
  private record PartRange(BlockPart part, int startOffset, int endOffset) {
    TransactionDecoder decoder() {
      return part.decoder();
    }
  }

  private final List<PartRange> ranges = new ArrayList<>();
  private final List<PublicTransaction> transactions = new ArrayList<>();
  private final List<SharedEvent> publicEvents = new ArrayList<>();
  private final SharedValue<List<SharedEvent>> revealedEvents = new SharedValue<>();

  private final Map<Integer, MissingFormatterException> failuresByOffset = new HashMap<>();
  private final long creationNanos = System.nanoTime();
  private final Map<EventAttribute, SharedValue<Index>> indexes = new ConcurrentHashMap<>();

  private final BitSet deferredOffsets = new BitSet();
  private final Map<Set<String>, SharedValue<DecodedSegment>> variantsByContracts =
      new ConcurrentHashMap<>();

  DecodedSegment(List<BlockPart> parts) {
    for (BlockPart part : parts) {
      addPart(part, part.decoder().decodePublic(part.transactions(), /* defersJars= */ true));
    }
  }

  /** Each part has its own call of a formatter, whose failure thus affects only one block. */
  private DecodedSegment(DecodedSegment base, Set<String> contracts) {
    Predicate<PublicTransaction> isDue =
        transaction ->
            transaction.isDeferred() && contracts.containsAll(transaction.deferredContracts());
    for (PartRange range : base.ranges) {
      List<PublicTransaction> part =
          base.transactions.subList(range.startOffset(), range.endOffset());
      Iterator<PublicTransaction> decoded =
          range
              .decoder()
              .decodePublic(part.stream().filter(isDue).map(PublicTransaction::stored).toList())
              .iterator();
      addPart(
          range.part(),
          part.stream().map(other -> isDue.test(other) ? decoded.next() : other).toList());
    }
  }

  private void addPart(BlockPart part, List<PublicTransaction> partTransactions) {
    int startOffset = transactions.size();
    for (PublicTransaction transaction : partTransactions) {
      deferredOffsets.set(transactions.size(), transaction.isDeferred());
      var cursor =
          new EventCursor(part.decoder().height(), transaction.stored().index(), part.cursorHash());
      if (transaction.missingFormatter() != null) {
        failuresByOffset.put(transactions.size(), transaction.missingFormatter());
      }
      transactions.add(transaction);
      publicEvents.add(
          new SharedEvent(
              new LedgerEvent(cursor, part.timeMs(), transaction.content()),
              transaction.hasSecrets()));
    }
    ranges.add(new PartRange(part, startOffset, transactions.size()));
  }

  /** Returns a segment with the same offsets, in which no possible match is deferred. */
  DecodedSegment selectVariant(Selector selector, EventCursor cursor) {
    if (deferredOffsets.isEmpty()) {
      return this;
    }
    // Only the parties depend on the records.
    BitSet candidates =
        applyConditions(
            selector,
            selector.conditions().stream()
                .filter(condition -> condition.attribute() != EventAttribute.PARTY)
                .toList(),
            cursor);
    candidates.and(deferredOffsets);
    Set<String> contracts = new HashSet<>();
    candidates.stream()
        .forEach(offset -> contracts.addAll(transactions.get(offset).deferredContracts()));
    return contracts.isEmpty()
        ? this
        : variantsByContracts
            .computeIfAbsent(contracts, key -> new SharedValue<>())
            .getOrCompute(() -> new DecodedSegment(this, contracts));
  }

  EventCursor getCursor(int offset) {
    return publicEvents.get(offset).getEvent().cursor();
  }

  Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - creationNanos);
  }

  /**
   * Returns the offsets of the events after {@code cursor} that match all conditions.
   *
   * @throws MissingFormatterException if the selector needs a record that is undecoded for now
   */
  BitSet findMatches(Selector selector, EventCursor cursor) {
    BitSet matches = applyConditions(selector, selector.conditions(), cursor);
    if (selector.requiresRecords()) {
      requireFormatters(failuresByOffset, matches);
    }
    return matches;
  }

  private BitSet applyConditions(
      Selector selector, List<EventFilter.Condition> conditions, EventCursor cursor) {
    int startOffset = 0;
    while (startOffset < transactions.size() && !getCursor(startOffset).isAfter(cursor)) {
      startOffset++;
    }
    var matches = new BitSet(transactions.size());
    matches.set(startOffset, transactions.size());
    for (EventFilter.Condition condition : conditions) {
      if (!matches.isEmpty()) {
        Index index =
            indexes
                .computeIfAbsent(condition.attribute(), key -> new SharedValue<>())
                .getOrCompute(() -> buildIndex(condition.attribute(), selector));
        requireFormatters(index.failuresByOffset(), matches);
        matches.and(findOffsets(index.offsetsByValue(), condition));
      }
    }
    return matches;
  }

  private static void requireFormatters(
      Map<Integer, MissingFormatterException> failures, BitSet offsets) {
    failures.forEach(
        (offset, failure) -> {
          if (offsets.get(offset)) {
            throw failure;
          }
        });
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
            ? revealedEvents.getOrCompute(() -> revealEvents(listAllOffsets(), revealer))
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
              new SharedEvent(
                  new LedgerEvent(event.cursor(), event.timeMs(), content),
                  !content
                      .secrets()
                      .getValueKeys()
                      .keySet()
                      .containsAll(transactions.get(selected.get(index)).secrets().secrets())));
        }
      }
    }
    return events;
  }

  private BitSet listAllOffsets() {
    var offsets = new BitSet();
    offsets.set(0, transactions.size());
    return offsets;
  }

  private static BitSet findOffsets(Map<String, BitSet> index, EventFilter.Condition condition) {
    var offsets = new BitSet();
    if (condition.attribute() == EventAttribute.PARTY && index.containsKey(PartyFinder.ANY_PARTY)) {
      offsets.or(index.get(PartyFinder.ANY_PARTY));
    }
    for (String value : condition.values()) {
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
  private Index buildIndex(EventAttribute attribute, Selector selector) {
    if (attribute == EventAttribute.PARTY) {
      return buildPartyIndex(selector);
    }
    Map<String, BitSet> index = attribute == EventAttribute.KEY ? new TreeMap<>() : new HashMap<>();
    for (int offset = 0; offset < transactions.size(); offset++) {
      int eventOffset = offset;
      attribute.forEachValue(
          transactions.get(offset).content(),
          value -> index.computeIfAbsent(value, key -> new BitSet()).set(eventOffset));
    }
    return new Index(index, Map.of());
  }

  private Index buildPartyIndex(Selector selector) {
    List<PartyFinder.Subject> subjects = new ArrayList<>(transactions.size());
    for (PartRange range : ranges) {
      transactions
          .subList(range.startOffset(), range.endOffset())
          .forEach(
              transaction -> subjects.add(new PartyFinder.Subject(range.decoder(), transaction)));
    }
    List<PartyFinder.Parties> results = selector.partyFinder().apply(subjects);
    var index = new Index(new HashMap<>(), new HashMap<>());
    for (int offset = 0; offset < results.size(); offset++) {
      PartyFinder.Parties parties = results.get(offset);
      for (String name : parties.names) {
        index.offsetsByValue().computeIfAbsent(name, key -> new BitSet()).set(offset);
      }
      if (parties.missingFormatter != null) {
        index.failuresByOffset().put(offset, parties.missingFormatter);
      }
    }
    return index;
  }

  private static <T> List<T> selectItems(List<T> items, BitSet offsets) {
    return offsets.cardinality() == items.size()
        ? items
        : offsets.stream().mapToObj(items::get).toList();
  }
}
