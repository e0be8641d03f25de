package org.wuhollow.client.reader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.StoredBlock;

/** A committed block. A configuration block has no transactions. */
public record BlockView(BlockSummary summary, List<TransactionView> transactions) {
  static BlockView decode(NetworkConfiguration configuration, StoredBlock block) {
    BlockSummary summary = BlockSummary.decode(block);
    Map<Integer, Integer> subjectsByIndex = new HashMap<>();
    block
        .getFlagSubjectsList()
        .forEach(
            subject -> subjectsByIndex.put(subject.getTransactionIndex(), subject.getSubject()));
    return new BlockView(
        summary,
        StoredTransaction.decodeAll(block).stream()
            .map(
                stored ->
                    TransactionView.decode(
                        configuration,
                        summary.height(),
                        stored,
                        subjectsByIndex.getOrDefault(stored.index(), 0)))
            .toList());
  }
}
