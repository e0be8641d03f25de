package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.wuhollow.audit.grain.GrainRecords.Document;
import org.wuhollow.audit.state.StateValue;

/** A record has exactly the documents that callers signed for it, and never loses one. */
final class DocumentInvariant {
  private static final int MAX_COUNT = 8;

  private DocumentInvariant() {}

  static void check(Effects effects) {
    for (Effects.TitleChange title : effects.titleChanges) {
      boolean isAttaching =
          title.isReceipt()
              ? title.before() == null && effects.isFunction("issue_receipt", "deliver_shipment")
              : effects.isFunction("ship_lot", "accept_shipment");
      checkChange(effects, title.change(), true, isAttaching);
    }
    for (Effects.Change change : effects.otherChanges) {
      if (change.getKeyType().equals("presentation")) {
        boolean isNew = effects.isFunction("present_documents");
        checkChange(effects, change, !isNew, isNew);
      }
    }
  }

  private static void checkChange(
      Effects effects, Effects.Change change, boolean keepsEarlier, boolean isAttaching) {
    List<Document> expected = new ArrayList<>();
    StateValue before = change.before();
    if (keepsEarlier && before != null) {
      expected.addAll(decodeDocuments(change, before));
    }
    if (isAttaching) {
      expected.addAll(parseArgument(effects));
    }
    require(
        decodeDocuments(change, change.after()).equals(expected),
        "a record's documents are not those that were attached to it");
  }

  private static List<Document> decodeDocuments(Effects.Change change, StateValue value) {
    return switch (change.getKeyType()) {
      case "receipt" -> GrainRecords.decodeReceipt(value).documents();
      case "shipment" -> GrainRecords.decodeCarriage(value).documents();
      default -> GrainRecords.decodePresentation(value).documents();
    };
  }

  private static List<Document> parseArgument(Effects effects) {
    String text = effects.findArgument("documents").orElse("");
    List<Document> documents = new ArrayList<>();
    for (String item : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      String[] parts = item.strip().split(":", 2);
      documents.add(
          new Document(
              parts[0], parts[1].toLowerCase(Locale.ROOT), effects.proposal.organizationId()));
    }
    require(documents.size() <= MAX_COUNT, "it attaches too many documents");
    return documents;
  }
}
