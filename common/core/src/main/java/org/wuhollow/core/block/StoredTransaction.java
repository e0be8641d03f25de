package org.wuhollow.core.block;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction of a committed block, with its flag.
 *
 * @param entry null if its bundle is malformed, in which case the flag is not {@code VALID}
 */
public record StoredTransaction(
    int index, ValidityFlag flag, BundleEntry.@Nullable Transaction entry) {
  public static List<StoredTransaction> decodeAll(StoredBlock block) {
    return decodeRange(block, 0, block.getFlags().size());
  }

  /** Returns the transactions from {@code startIndex} up to but excluding {@code endIndex}. */
  public static List<StoredTransaction> decodeRange(
      StoredBlock block, int startIndex, int endIndex) {
    List<StoredTransaction> transactions = new ArrayList<>();
    // The payload of a configuration block is not a batch.
    if (block.getFlags().isEmpty()) {
      return transactions;
    }
    int firstIndex = 0;
    for (ByteString batch : block.getBlock().getPayloadsList()) {
      for (ByteString bundle : Batches.decode(batch)) {
        int nextIndex = firstIndex + Bundle.readTransactionCount(bundle);
        if (firstIndex < endIndex && nextIndex > startIndex) {
          List<BundleEntry.Transaction> entries = decodeEntries(bundle);
          for (int i = Math.max(firstIndex, startIndex); i < Math.min(nextIndex, endIndex); i++) {
            ValidityFlag flag = ValidityFlag.forNumber(block.getFlags().byteAt(i));
            transactions.add(
                new StoredTransaction(
                    i,
                    flag == null ? ValidityFlag.VALIDITY_FLAG_UNSPECIFIED : flag,
                    entries.isEmpty() ? null : entries.get(i - firstIndex)));
          }
        }
        firstIndex = nextIndex;
      }
    }
    return transactions;
  }

  /** Returns the entry if the flag is {@code VALID}, and otherwise null. */
  public BundleEntry.@Nullable Transaction findValidEntry() {
    return flag == ValidityFlag.VALID
        ? Objects.requireNonNull(entry, "a valid transaction is malformed")
        : null;
  }

  private static List<BundleEntry.Transaction> decodeEntries(ByteString bundle) {
    List<BundleEntry.Transaction> entries = new ArrayList<>();
    try {
      for (BundleEntry entry : Bundle.decode(bundle).entries()) {
        if (entry instanceof BundleEntry.Transaction transaction) {
          entries.add(transaction);
        }
      }
      return entries;
    } catch (MalformedDataException e) {
      return List.of();
    }
  }
}
