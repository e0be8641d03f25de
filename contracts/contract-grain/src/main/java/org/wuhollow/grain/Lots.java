package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Tickets;

/**
 * Stores each lot under its canonical ticket, and finds it by any spelling. Different tickets with
 * one canonical form, such as "26.10" and "26.01", form a chain of keys: "26-1", "26-1~1" and so
 * on.
 */
final class Lots {
  private Lots() {}

  static void createLot(Request request, int warehouseId, String ticket, Lot lot) {
    GrainState state = request.state();
    String canonicalTicket = Tickets.canonicalize(ticket);
    if (canonicalTicket.isEmpty()) {
      throw new ContractRejection(
          "argument ticket is '" + ticket + "', but must have a letter or a number");
    }
    ContractContext context = request.context();
    Optional<StateEntry> existing = findCanonicalLot(context, warehouseId, ticket);
    if (existing.isEmpty()
        && !state.getSite(warehouseId, lot.goods().site()).hasCanonicalTickets()) {
      existing = findVersionOneLot(context, warehouseId, ticket);
    }
    if (existing.isPresent()) {
      throw rejectDuplicate(state, warehouseId, ticket, getTicket(existing.get()));
    }
    int chainLength = readChain(context, warehouseId, canonicalTicket).size();
    context.put(
        buildChainKey(warehouseId, canonicalTicket, chainLength),
        (chainLength == 0 ? lot : lot.withTicketSpelling(ticket)).encode());
  }

  /** Finds the lot of a receipt's ticket, which needs no scan. */
  static Optional<StateEntry> findIssuedLot(
      ContractContext context, int warehouseId, String ticket) {
    if (!GrainArguments.isIdentifier(ticket)) {
      return Optional.empty();
    }
    return context
        .get(GrainKeys.buildLotKey(warehouseId, ticket))
        .filter(entry -> getTicket(entry).equals(ticket))
        .or(() -> findCanonicalLot(context, warehouseId, ticket));
  }

  /** Finds a lot by any spelling of its ticket. */
  static Optional<StateEntry> searchLot(Request request, int warehouseId, String ticket) {
    return findIssuedLot(request.context(), warehouseId, ticket)
        .or(
            () ->
                hasCanonicalTickets(request, warehouseId)
                    ? Optional.empty()
                    : findVersionOneLot(request.context(), warehouseId, ticket));
  }

  /**
   * Reads every key under which the same ticket can be issued, so that two concurrent issues
   * conflict. Of several matches it returns the closest spelling.
   */
  private static Optional<StateEntry> findCanonicalLot(
      ContractContext context, int warehouseId, String ticket) {
    List<StateEntry> entries = new ArrayList<>();
    for (String form : Tickets.listCanonicalForms(ticket)) {
      entries.addAll(readChain(context, warehouseId, form));
    }
    for (String form : Tickets.listVersionTwoForms(ticket)) {
      String key = GrainKeys.buildLotKey(warehouseId, form);
      // The same ticket is no longer issued under such a key, so its absence needs no read.
      if (context.getSnapshotKeys().containsKey(key)) {
        context.get(key).ifPresent(entries::add);
      }
    }
    entries.removeIf(entry -> !Tickets.isSameTicket(getTicket(entry), ticket));
    return entries.stream()
        .min(Comparator.comparingInt(entry -> rankSpelling(getTicket(entry), ticket)));
  }

  private static int rankSpelling(String spelling, String ticket) {
    if (spelling.equals(ticket)) {
      return 0;
    }
    return Tickets.canonicalizeSeparators(spelling).equals(Tickets.canonicalizeSeparators(ticket))
        ? 1
        : 2;
  }

  /**
   * No lot is created or deleted under a key of version 1 any more, so the search needs no read.
   */
  private static Optional<StateEntry> findVersionOneLot(
      ContractContext context, int warehouseId, String ticket) {
    Function<String, Optional<StateEntry>> lotReader =
        spelling ->
            context
                .get(GrainKeys.buildLotKey(warehouseId, spelling))
                .filter(entry -> Tickets.isSameTicket(getTicket(entry), ticket));
    return new TicketSearch(warehouseId, ticket, context.getSnapshotKeys()::findFirstKey)
        .findSpelling(spelling -> lotReader.apply(spelling).isPresent())
        .flatMap(lotReader);
  }

  private static List<StateEntry> readChain(
      ContractContext context, int warehouseId, String canonicalTicket) {
    List<StateEntry> chain = new ArrayList<>();
    while (true) {
      Optional<StateEntry> next =
          context.get(buildChainKey(warehouseId, canonicalTicket, chain.size()));
      if (next.isEmpty()) {
        return chain;
      }
      chain.add(next.get());
    }
  }

  private static String buildChainKey(int warehouseId, String canonicalTicket, int index) {
    return GrainKeys.buildLotKey(
        warehouseId, index == 0 ? canonicalTicket : canonicalTicket + "~" + index);
  }

  /** All sites of a warehouse agree on this, so any one of them tells. */
  static boolean hasCanonicalTickets(Request request, int warehouseId) {
    String prefix = GrainKeys.buildSiteKey(warehouseId, "");
    // A recorded scan would make concurrent registrations conflict, and the answer never changes.
    return request
        .context()
        .getSnapshotKeys()
        .findFirstKey(prefix, GrainKeys.buildPrefixEnd(prefix))
        .map(
            key ->
                request
                    .state()
                    .findRecord(key, Site::decode)
                    .filter(Site::hasCanonicalTickets)
                    .isPresent())
        .orElse(true);
  }

  /** Returns the ticket as the warehouse gave it. */
  static String getTicket(String key, Lot lot) {
    return lot.ticketSpelling().isEmpty() ? KeySegments.parse(key).getName() : lot.ticketSpelling();
  }

  /**
   * A malformed lot, which its guard can write, must not fail the reports of its receipt's holder.
   */
  private static String getTicket(StateEntry entry) {
    try {
      return getTicket(entry.key(), Lot.decode(entry.value()));
    } catch (IllegalArgumentException unused) {
      return KeySegments.parse(entry.key()).getName();
    }
  }

  private static ContractRejection rejectDuplicate(
      GrainState state, int warehouseId, String ticket, String spelling) {
    return new ContractRejection(
        state.describeRecord("ticket", warehouseId, ticket)
            + " already exists"
            + (spelling.equals(ticket) ? "" : " as " + spelling));
  }
}
