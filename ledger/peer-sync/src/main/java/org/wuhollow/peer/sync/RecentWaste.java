package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.WasteReports;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The recent payloads that held transactions without a final verdict. Orderers cannot see that
 * themselves, and limit a flooding lane by it. Thread-safe.
 */
final class RecentWaste {
  private final Deque<PayloadWaste> payloads = new ArrayDeque<>();

  synchronized void recordBlock(long height, StoredBlock block) {
    if (countWasted(block.getFlags(), 0, block.getFlags().size()) > 0) {
      addPayloads(height, block);
    }
    while (payloads.size() > WasteReports.MAX_PAYLOAD_COUNT
        || (!payloads.isEmpty()
            && payloads.getFirst().getHeight() <= height - WasteReports.BLOCK_COUNT)) {
      payloads.removeFirst();
    }
  }

  synchronized List<PayloadWaste> listPayloads() {
    return List.copyOf(payloads);
  }

  private void addPayloads(long height, StoredBlock block) {
    int flagIndex = 0;
    for (int index = 0; index < block.getBlock().getPayloadsCount(); index++) {
      int transactionCount = 0;
      long sizeBytes = 0;
      for (ByteString bundle : Batches.decode(block.getBlock().getPayloads(index))) {
        int declaredCount = Bundle.readTransactionCount(bundle);
        int wastedCount = countWasted(block.getFlags(), flagIndex, flagIndex + declaredCount);
        flagIndex += declaredCount;
        transactionCount += wastedCount;
        sizeBytes += (long) bundle.size() * wastedCount / declaredCount;
      }
      if (transactionCount > 0) {
        payloads.add(
            PayloadWaste.newBuilder()
                .setHeight(height)
                .setPayloadIndex(index)
                .setTransactionCount(transactionCount)
                .setSizeBytes(Math.toIntExact(sizeBytes))
                .build());
      }
    }
  }

  private static int countWasted(ByteString flags, int startIndex, int endIndex) {
    int count = 0;
    for (int index = startIndex; index < endIndex; index++) {
      count += ValidityFlags.isFinal(ValidityFlag.forNumber(flags.byteAt(index))) ? 0 : 1;
    }
    return count;
  }
}
