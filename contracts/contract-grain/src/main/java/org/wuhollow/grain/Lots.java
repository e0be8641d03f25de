package org.wuhollow.grain;

import java.util.Optional;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Site;
import org.wuhollow.grain.model.Tickets;

/** Stores each lot under its canonical ticket, and finds it by any spelling. */
final class Lots {
  private Lots() {}

  static void createLot(Request request, int warehouseId, String ticket, Lot lot) {
    GrainState state = request.state();
    String canonicalTicket = Tickets.canonicalize(ticket);
    if (canonicalTicket.isEmpty()) {
      throw new ContractRejection(
          "argument ticket is '" + ticket + "', but must have a letter or a number");
    }
    String key = GrainKeys.buildLotKey(warehouseId, canonicalTicket);
    Optional<StateEntry> existing = request.context().get(key);
    if (existing.isPresent()) {
      throw rejectDuplicate(
          state, warehouseId, ticket, getTicket(key, Lot.decode(existing.get().value())));
    }
    if (!state.getSite(warehouseId, lot.goods().site()).hasCanonicalTickets()) {
      // No lot under another spelling can be created or deleted any more, so no read is needed.
      new TicketSearch(warehouseId, ticket, request.context().getSnapshotKeys()::findFirstKey)
          .findSpelling()
          .ifPresent(
              spelling -> {
                throw rejectDuplicate(state, warehouseId, ticket, spelling);
              });
    }
    request.context().put(key, lot.encode());
  }

  /** Finds the lot of a receipt's ticket, which needs no scan. */
  static Optional<StateEntry> findIssuedLot(
      ContractContext context, int warehouseId, String ticket) {
    return context
        .get(GrainKeys.buildLotKey(warehouseId, ticket))
        .or(() -> context.get(GrainKeys.buildLotKey(warehouseId, Tickets.canonicalize(ticket))));
  }

  /** Finds a lot by any spelling of its ticket. For queries and reports at the current height. */
  static Optional<StateEntry> searchLot(Request request, int warehouseId, String ticket) {
    ContractContext context = request.context();
    var search =
        new TicketSearch(
            warehouseId,
            ticket,
            (startKey, endKey) ->
                context.scan(startKey, endKey, 1).stream().findFirst().map(StateEntry::key));
    return findIssuedLot(context, warehouseId, ticket)
        .or(
            () ->
                hasCanonicalTickets(request, warehouseId)
                    ? Optional.empty()
                    : search
                        .findSpelling()
                        .flatMap(
                            spelling -> context.get(GrainKeys.buildLotKey(warehouseId, spelling))));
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

  private static ContractRejection rejectDuplicate(
      GrainState state, int warehouseId, String ticket, String spelling) {
    return new ContractRejection(
        state.describeRecord("ticket", warehouseId, ticket)
            + " already exists"
            + (spelling.equals(ticket) ? "" : " as " + spelling));
  }
}
