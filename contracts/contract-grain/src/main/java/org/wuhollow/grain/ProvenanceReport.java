package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;

/** Traces a receipt through splits, merges and shipments to the lots that it comes from. */
final class ProvenanceReport {
  private static final int MAX_RECORD_COUNT = 10_000;

  /** A record of the graph, identified by its key. */
  private sealed interface Node {}

  private record ReceiptNode(Title.OfReceipt title) implements Node {}

  private record LotNode(int warehouseId, String ticket) implements Node {}

  private record ShipmentNode(Title.OfShipment title) implements Node {}

  private record Row(Node node, List<Node> sources, Consumer<JsonObject> fields) {}

  private ProvenanceReport() {}

  /** Lists the records breadth first, each once. */
  static void listRecords(Request request, ReportSource source, JsonObject json) {
    List<Node> nodes =
        new ArrayList<>(List.of(new ReceiptNode(request.arguments().getReceiptTitle())));
    Set<Node> seenNodes = new HashSet<>(nodes);
    // Only the page's records are retained, since their texts could fill the heap.
    for (int index = 0; index < nodes.size(); index++) {
      if (nodes.size() > MAX_RECORD_COUNT) {
        throw new ContractRejection(
            "the provenance has more than "
                + MAX_RECORD_COUNT
                + " records; ask for that of each of the receipt's parents");
      }
      loadRow(request, nodes.get(index)).sources().stream()
          .filter(seenNodes::add)
          .forEach(nodes::add);
    }
    json.putRows(
        source,
        source.selectPage(nodes),
        (pageNode, item) -> {
          Row row = loadRow(request, pageNode);
          String id = formatId(request.state(), row.node());
          item.putText("id", id);
          item.putText("kind", id.substring(0, id.indexOf('/')));
          item.putTexts(
              "sources",
              row.sources().stream().map(node -> formatId(request.state(), node)).toList());
          row.fields().accept(item);
          if (pageNode instanceof ReceiptNode(Title.OfReceipt title)) {
            ReceiptReports.writeLoadOuts(source, title, request.state().getReceipt(title), item);
          }
        });
  }

  private static Row loadRow(Request request, Node node) {
    GrainState state = request.state();
    return switch (node) {
      case ReceiptNode(Title.OfReceipt title) -> {
        Receipt receipt = state.getReceipt(title);
        yield new Row(
            node,
            listSources(request, title.warehouseId(), receipt),
            json -> RecordQueries.writeReceipt(state, title, receipt, json));
      }
      case LotNode(int warehouseId, String ticket) -> {
        StateEntry entry = Lots.findIssuedLot(request.context(), warehouseId, ticket).orElseThrow();
        Lot lot = Lot.decode(entry.value());
        yield new Row(
            node,
            lot.shipment() == null ? List.of() : List.of(new ShipmentNode(lot.shipment())),
            json -> new RecordJson(state, json).writeLot(entry.key(), lot));
      }
      case ShipmentNode(Title.OfShipment title) -> {
        Shipment shipment = state.getShipment(title);
        yield new Row(
            node,
            List.of(new ReceiptNode(shipment.origin())),
            json -> new RecordJson(state, json).writeShipment(title, shipment));
      }
    };
  }

  private static List<Node> listSources(Request request, int warehouseId, Receipt receipt) {
    List<Node> sources = new ArrayList<>();
    receipt
        .parentSerials()
        .forEach(serial -> sources.add(new ReceiptNode(new Title.OfReceipt(warehouseId, serial))));
    // A receipt of the initial state can name a ticket that has no lot.
    if (!receipt.ticket().isEmpty()
        && Lots.findIssuedLot(request.context(), warehouseId, receipt.ticket()).isPresent()) {
      sources.add(new LotNode(warehouseId, receipt.ticket()));
    }
    return sources;
  }

  private static String formatId(GrainState state, Node node) {
    return switch (node) {
      case ReceiptNode(Title.OfReceipt title) ->
          "receipt/" + state.getName(title.warehouseId()) + "/" + title.serial();
      case LotNode(int warehouseId, String ticket) ->
          "lot/" + state.getName(warehouseId) + "/" + ticket;
      case ShipmentNode(Title.OfShipment title) ->
          "shipment/" + state.getName(title.shipperId()) + "/" + title.shipment();
    };
  }
}
