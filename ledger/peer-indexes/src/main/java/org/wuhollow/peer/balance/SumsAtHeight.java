package org.wuhollow.peer.balance;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Optional;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.run.EntryTable;

/**
 * The sums of many accounts at one height. It reads each later block once, and subtracts their
 * total from the index's latest sum. Not thread-safe.
 */
public final class SumsAtHeight {
  /** They take about 60 MiB. */
  private static final int MAX_CHANGED_ACCOUNTS = 1_000_000;

  private static final int BYTES_PER_CHANGED_ACCOUNT = 100;

  private final BalanceIndex index;
  private final BlockSums blockSums;
  private final long height;

  /** Of the blocks above {@link #height} and up to {@link #lastReadHeight}. */
  private final EntryTable<AccountSum> laterSums = BlockSums.createTable();

  private long lastReadHeight;

  SumsAtHeight(BalanceIndex index, BlockSums blockSums, long height) {
    this.index = index;
    this.blockSums = blockSums;
    this.height = height;
    lastReadHeight = height;
  }

  /**
   * Returns nothing if this peer cannot tell the sum now.
   *
   * @throws IndexNotReadyException after {@code timeout} of reading blocks; the next call continues
   * @throws HistoryUnavailableException if a later block is offline, or too many accounts changed
   */
  public Optional<BigInteger> findSum(ByteString accountKey, Duration timeout) {
    if (height <= blockSums.getLastHeightWithoutPayments()) {
      return Optional.of(BigInteger.ZERO);
    }
    BalanceIndex.LatestSum latest = index.findLatestSum(accountKey, lastReadHeight);
    if (latest == null) {
      return Optional.empty();
    }
    long startNanos = System.nanoTime();
    while (lastReadHeight < latest.height()) {
      readNextBlock();
      if (lastReadHeight < latest.height() && System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new IndexNotReadyException(
            "reading the history of payments: at height " + lastReadHeight);
      }
    }
    return latest.sum().subtractSum(laterSums.findEntry(latest.sum().key())).findUnits();
  }

  public long estimateBytes() {
    return (long) laterSums.getSize() * BYTES_PER_CHANGED_ACCOUNT;
  }

  private void readNextBlock() {
    if (laterSums.getSize() > MAX_CHANGED_ACCOUNTS) {
      throw new HistoryUnavailableException(
          "more than "
              + MAX_CHANGED_ACCOUNTS
              + " of the member's accounts have changed since height "
              + height
              + "; choose a later height");
    }
    laterSums.addAll(
        blockSums
            .findSums(lastReadHeight + 1)
            .orElseThrow(
                () ->
                    new HistoryUnavailableException(
                        "a balance at height "
                            + height
                            + " needs block "
                            + (lastReadHeight + 1)
                            + ", which is offline or damaged at this peer")));
    lastReadHeight++;
  }
}
