package org.wuhollow.grain;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Tickets;

/** Finds receipts, shipments, loans and credits of all members by a part of their names. */
final class SearchReport {
  private static final int MAX_MATCH_COUNT = 100;
  private static final Pattern SERIAL = Pattern.compile("[0-9]{1,12}");

  private enum Kind {
    RECEIPT("receipt"),
    SHIPMENT("shipment"),
    LOAN("loan-terms"),
    CREDIT("credit-terms");

    private final String keyType;

    Kind(String keyType) {
      this.keyType = keyType;
    }
  }

  private record Match(Kind kind, String key, boolean isExact) {}

  private final Request request;
  private final String text;
  private final List<Organization> warehouses;

  /** The keys of the receipts that match, best first, and whether each does so exactly. */
  private final Map<String, Boolean> isExactByReceiptKey = new LinkedHashMap<>();

  private SearchReport(Request request) {
    this.request = request;
    text = request.arguments().getIdentifier("text");
    warehouses = Parties.listParties(request.context());
  }

  static void listMatches(Request request, ReportSource source, JsonObject json) {
    var report = new SearchReport(request);
    List<Match> matches =
        ReportArguments.findConstant(request, "kind", Kind.class)
            .map(Stream::of)
            .orElseGet(() -> Stream.of(Kind.values()))
            .flatMap(
                kind ->
                    kind == Kind.RECEIPT ? report.findReceipts() : report.findByName(source, kind))
            .sorted(Comparator.comparing(match -> !match.isExact()))
            .toList();
    var rows = new RecordRows(request, source);
    json.putRows(
        source,
        source.selectPage(
            matches.stream()
                .filter(match -> match.kind() == Kind.RECEIPT || rows.isWritable(match.key()))
                .toList()),
        (match, row) -> {
          row.putConstant("kind", match.kind());
          rows.writeRecord(request.context().get(match.key()).orElseThrow(), row);
        });
  }

  private Stream<Match> findByName(ReportSource source, Kind kind) {
    return source
        .readEntries(
            TermRange.ofPrefix(RecordListing.buildNamePrefix(kind.keyType, text)), MAX_MATCH_COUNT)
        .stream()
        .map(StateEntry::key)
        .distinct()
        .map(key -> new Match(kind, key, KeySegments.parse(key).getName().equalsIgnoreCase(text)));
  }

  /** The keys of receipts and lots are in order, so they need no index. */
  private Stream<Match> findReceipts() {
    boolean isSerial = SERIAL.matcher(text).matches();
    for (Organization warehouse : warehouses) {
      if (isSerial) {
        addReceipt(GrainKeys.buildReceiptKey(warehouse.id(), Long.parseLong(text)), true);
      }
      Lots.searchLot(request, warehouse.id(), text).ifPresent(lot -> addLot(lot.key(), true));
    }
    if (isSerial && Long.parseLong(text) > 0) {
      addLongerSerials(Long.parseLong(text));
    }
    String ticketPrefix = Tickets.canonicalizeSeparators(text);
    for (Organization warehouse : ticketPrefix.isEmpty() ? List.<Organization>of() : warehouses) {
      String prefix = GrainKeys.buildLotKey(warehouse.id(), ticketPrefix);
      visitKeys(prefix, TermRange.ofPrefix(prefix).endTerm(), key -> addLot(key, false));
    }
    return isExactByReceiptKey.entrySet().stream()
        .map(match -> new Match(Kind.RECEIPT, match.getKey(), match.getValue()));
  }

  private void addLongerSerials(long leadingDigits) {
    for (long factor = 10; leadingDigits * factor <= GrainKeys.MAX_SERIAL; factor *= 10) {
      for (Organization warehouse : warehouses) {
        visitKeys(
            GrainKeys.buildReceiptKey(warehouse.id(), leadingDigits * factor),
            GrainKeys.buildReceiptKey(warehouse.id(), (leadingDigits + 1) * factor - 1) + '\0',
            key -> addReceipt(key, false));
      }
    }
  }

  /** Malformed records add no match, so the count of visits is bounded too. */
  private void visitKeys(String startKey, String endKey, Consumer<String> visitor) {
    String nextKey = startKey;
    for (int count = 0;
        count < MAX_MATCH_COUNT && isExactByReceiptKey.size() < MAX_MATCH_COUNT;
        count++) {
      Optional<String> key = request.context().getSnapshotKeys().findFirstKey(nextKey, endKey);
      if (key.isEmpty()) {
        return;
      }
      visitor.accept(key.get());
      nextKey = key.get() + '\0';
    }
  }

  private void addLot(String key, boolean isExact) {
    request
        .state()
        .findRecord(key, Lot::decode)
        .filter(lot -> lot.serial() <= GrainKeys.MAX_SERIAL)
        .ifPresent(
            lot ->
                addReceipt(
                    GrainKeys.buildReceiptKey(GrainIndexer.parseIssuerId(key), lot.serial()),
                    isExact));
  }

  private void addReceipt(String key, boolean isExact) {
    if (GrainKeys.hasPaddedSerial(key)
        && request.state().findRecord(key, Receipt::decode).isPresent()) {
      isExactByReceiptKey.putIfAbsent(key, isExact);
    }
  }
}
