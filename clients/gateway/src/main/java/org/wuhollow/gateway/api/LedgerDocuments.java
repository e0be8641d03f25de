package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import org.wuhollow.client.reader.BlockSummary;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.gateway.http.Json;

/** The JSON form of blocks, transactions and events. 64-bit values are strings. */
final class LedgerDocuments {
  private LedgerDocuments() {}

  static ObjectNode describeBlock(BlockSummary block) {
    return Json.createObject()
        .put("height", Long.toString(block.height()))
        .put("time", Instant.ofEpochMilli(block.timeMs()).toString())
        .put("hash", block.hash().toHex())
        .put("previous_hash", block.previousHash().toHex())
        .put("commit_hash", block.commitHash().toHex())
        .put("configuration", block.isConfiguration())
        .put("size_bytes", block.sizeBytes())
        .put("transaction_count", block.transactionCount())
        .put("invalid_count", block.invalidCount());
  }

  static ObjectNode describeTransaction(TransactionView transaction) {
    ObjectNode json =
        Json.createObject()
            .put("height", Long.toString(transaction.height()))
            .put("index", transaction.index())
            .put("flag", transaction.flag().name())
            .put("explanation", transaction.explanation());
    transaction
        .content()
        .ifPresent(content -> json.set("content", TransactionDocuments.describeContent(content)));
    return json;
  }

  static ObjectNode describeEvent(LedgerEvent event) {
    return Json.createObject()
        .put("cursor", event.cursor().toString())
        .put("height", Long.toString(event.cursor().height()))
        .put("index", event.cursor().index())
        .put("time", Instant.ofEpochMilli(event.timeMs()).toString())
        .setAll(TransactionDocuments.describeContent(event.content()));
  }
}
