package org.wuhollow.client.reader;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.protocol.StoredBlock;

/**
 * A committed block. A configuration block has no transactions. A transaction is decoded at each
 * access, since it can then take fifty times its size.
 */
public record BlockView(BlockSummary summary, List<TransactionView> transactions) {
  /** Reveals the secrets of the transactions whose index {@code isRevealed} accepts. */
  static BlockView decode(
      TransactionDecoder decoder,
      StoredBlock block,
      SecretRevealer revealer,
      IntPredicate isRevealed) {
    List<StoredTransaction> transactions = StoredTransaction.decodeAll(block);
    Map<Integer, RevealedSecrets> secretsByIndex =
        decoder.revealSecrets(
            transactions.stream().filter(stored -> isRevealed.test(stored.index())).toList(),
            revealer);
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
                        decoder,
                        stored,
                        subjectsByIndex.getOrDefault(stored.index(), 0),
                        secretsByIndex.getOrDefault(stored.index(), RevealedSecrets.NONE)))));
  }
}
