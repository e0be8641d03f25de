package org.wuhollow.client.reader;

import java.util.Optional;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.FlagDescriber;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction of a block, valid or not.
 *
 * @param explanation the flag's reason, with the key or organization that caused it
 * @param content empty if the transaction is malformed
 */
public record TransactionView(
    long height,
    int index,
    ValidityFlag flag,
    String explanation,
    Optional<TransactionContent> content) {
  static TransactionView decode(
      TransactionDecoder decoder,
      StoredTransaction stored,
      int flagSubject,
      RevealedSecrets secrets) {
    NetworkConfiguration configuration = decoder.configuration();
    BundleEntry.Transaction entry = stored.entry();
    TransactionContent content;
    TransactionResult result;
    try {
      content =
          entry == null
              ? null
              : TransactionContent.decode(
                  configuration, entry.salt(), entry.proposal(), entry.result(), secrets);
      result =
          entry == null || entry.isCancellation()
              ? null
              : TransactionResult.decode(Proposal.decode(entry.proposal()), entry.result());
    } catch (MalformedDataException e) {
      content = null;
      result = null;
    }
    Optional<String> message =
        result != null && stored.flag() == ValidityFlag.REJECTED
            ? secrets.findText(result.returnValue())
            : Optional.empty();
    return new TransactionView(
        decoder.height(),
        stored.index(),
        stored.flag(),
        message.orElse(FlagDescriber.describe(stored.flag(), flagSubject, result, configuration)),
        Optional.ofNullable(content).map(decoder::decodeRecords));
  }
}
