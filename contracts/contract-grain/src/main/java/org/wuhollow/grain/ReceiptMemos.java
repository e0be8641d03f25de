package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.wuhollow.contract.ContractContext;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;

/**
 * Stores a receipt's memo, and decides whether it is the warehouse's. Under contract version 1 any
 * holder could replace it, so only a text that was written together with the lot is known to be.
 */
record ReceiptMemos(ContractContext context, Title.OfReceipt title, Receipt receipt) {
  String readMemo() {
    return receipt.memos().hasMemoKey()
        ? context
            .get(GrainKeys.buildMemoKey(title))
            .map(entry -> new String(entry.value(), UTF_8))
            .orElse("")
        : receipt.memos().inlineMemo();
  }

  boolean isFromWarehouse() {
    String key = receipt.memos().hasMemoKey() ? GrainKeys.buildMemoKey(title) : title.buildKey();
    return receipt.memos().isMovedOriginal()
        || Lots.findIssuedLot(context, title.warehouseId(), receipt.ticket())
            .filter(lot -> context.getSnapshotKeys().areWrittenTogether(lot.key(), key))
            .isPresent();
  }

  /** Moves an inline memo to its own key, and returns the texts to store in the receipt. */
  Receipt.Memos moveMemo(String note) {
    Receipt.Memos memos = receipt.memos();
    if (memos.inlineMemo().isEmpty()) {
      return new Receipt.Memos(memos.hasMemoKey(), memos.isMovedOriginal(), "", note);
    }
    boolean isMovedOriginal = context.get(title.buildKey()).isPresent() && isFromWarehouse();
    String key = GrainKeys.buildMemoKey(title);
    // Reports at earlier heights follow the version that a write read.
    var unused = context.get(key);
    context.put(key, memos.inlineMemo().getBytes(UTF_8));
    return new Receipt.Memos(true, isMovedOriginal, "", note);
  }
}
