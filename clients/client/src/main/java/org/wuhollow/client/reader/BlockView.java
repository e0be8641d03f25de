package org.wuhollow.client.reader;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.StoredBlock;

/**
 * A committed block. A configuration block has no transactions. A transaction is decoded at each
 * access, since it can then take fifty times its size.
 */
public record BlockView(BlockSummary summary, List<TransactionView> transactions) {
  static BlockView decode(
      NetworkConfiguration configuration,
      StoredBlock block,
      Function<List<StoredTransaction>, IntFunction<RevealedSecrets>> revealer) {
    List<StoredTransaction> transactions = StoredTransaction.decodeAll(block);
    IntFunction<RevealedSecrets> secrets = revealer.apply(transactions);
    BlockSummary summary = BlockSummary.decode(block);
    Map<Integer, Integer> subjectsByIndex = new HashMap<>();
    block
        .getFlagSubjectsList()
        .forEach(
            subject -> subjectsByIndex.put(subject.getTransactionIndex(), subject.getSubject()));
    return new BlockView(
        summary,
        Collections.unmodifiableList(
            Lists.transform(
                transactions,
                stored ->
                    TransactionView.decode(
                        configuration,
                        summary.height(),
                        stored,
                        subjectsByIndex.getOrDefault(stored.index(), 0),
                        secrets.apply(stored.index())))));
  }
}
