package org.wuhollow.peer.balance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.PaymentSums;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.peer.run.HeightSpan;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.RunDirectory;
import org.wuhollow.peer.run.RunIndex;

/**
 * Follows a peer's ledger on a thread of its own, so that no commit waits for a decryption. A
 * reader instead waits until the index has reached its snapshot, and subtracts the later blocks.
 */
public final class BalanceIndex implements PaymentSums, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BalanceIndex.class);

  /** Commits wait while the index is this far behind. */
  private static final int MAX_PENDING_BLOCKS = 32;

  /** An account's sum over all blocks up to {@code height}. */
  private record LatestSum(AccountSum sum, long height) {}

  private final PaymentDecoder decoder;
  private final BlockSums blockSums;
  private final RunIndex<AccountSum> index;
  private final BlockingQueue<CommittedBlock> pendingBlocks =
      new ArrayBlockingQueue<>(MAX_PENDING_BLOCKS);
  private final Thread thread;
  private volatile boolean isStopped;
  private volatile @Nullable String lastRefusal;

  /** Call it on the commit thread, or while no block is being committed. */
  public BalanceIndex(IndexFactory factory, Ledger ledger, Keyring keyring) {
    decoder = new PaymentDecoder(keyring, ledger::getConfiguration);
    blockSums = new BlockSums(ledger, decoder);
    index =
        factory.openIndex(
            ledger,
            new IndexFactory.Definition<>(
                IndexKind.BALANCES,
                AccountSum::read,
                (_, block, sums) -> decoder.sumPayments(block, sums),
                this::fillHeightsWithoutPayments,
                decoder::getMissingInputs));
    thread = Threads.createLoop("balance-index", this::indexBlocks, factory.onFatalError());
    thread.start();
    ledger.addCommitListener(this::enqueueBlock);
  }

  public RunIndex<?> getIndex() {
    return index;
  }

  /** Returns why the last failed look-up failed. Its cause can have ended since. */
  public Optional<String> findLastRefusal() {
    return Optional.ofNullable(lastRefusal);
  }

  @Override
  public Optional<BigInteger> findSum(LedgerSnapshot snapshot, ByteString accountKey) {
    LatestSum latest = findLatestSum(accountKey, snapshot.getHeight());
    if (latest == null) {
      return Optional.empty();
    }
    AccountSum sum = latest.sum();
    for (long height = latest.height(); height > snapshot.getHeight(); height--) {
      EntryTable<AccountSum> laterSums = blockSums.findSums(height).orElse(null);
      if (laterSums == null) {
        recordRefusal(snapshot.getHeight(), "it cannot read block " + height);
        return Optional.empty();
      }
      sum = sum.subtractSum(laterSums.findEntry(sum.key()));
    }
    if (sum.missingInputs() != 0) {
      recordRefusal(snapshot.getHeight(), "it cannot decrypt a payment of the account");
    }
    return sum.findUnits();
  }

  /** The next start reads the pending blocks from the log. */
  @Override
  public void close() throws IOException {
    Threads.stopLoop(thread);
    index.close();
  }

  /** Returns null if the index is incomplete. */
  private @Nullable LatestSum findLatestSum(ByteString accountKey, long minHeight) {
    AccountSum zero = AccountSum.createZero(accountKey);
    try {
      RunIndex.Lookup<AccountSum> lookup = index.findEntry(zero.key(), minHeight);
      AccountSum sum = lookup.entry();
      return new LatestSum(sum == null ? zero : zero.combineWith(sum), lookup.height());
    } catch (RunIndex.IncompleteException e) {
      recordRefusal(minHeight, String.valueOf(e.getMessage()));
      return null;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return null;
    }
  }

  private void recordRefusal(long height, String cause) {
    lastRefusal = "the index had no balance at height " + height + ", since " + cause;
  }

  private boolean fillHeightsWithoutPayments(HeightSpan gap, RunDirectory<AccountSum> runs)
      throws IOException, InterruptedException {
    long lastHeight = Math.min(gap.last(), blockSums.getLastHeightWithoutPayments());
    if (lastHeight < gap.first()) {
      return false;
    }
    runs.addTable(new HeightSpan(gap.first(), lastHeight), runs.createTable());
    return true;
  }

  private void enqueueBlock(CommittedBlock block) {
    try {
      if (!isStopped) {
        pendingBlocks.put(block);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void indexBlocks() throws InterruptedException {
    // Every endorsement of a debit waits for this thread.
    ThreadPriorities.raiseCurrentThread();
    long reportedInputs = 0;
    try {
      while (true) {
        CommittedBlock block = pendingBlocks.take();
        EntryTable<AccountSum> sums = BlockSums.createTable();
        if (block.configuration().getRulesVersion() >= ResultSecrets.MIN_RULES_VERSION) {
          decoder.sumPayments(block, sums);
        }
        blockSums.retainSums(block.height(), sums);
        index.addBlock(block.height(), block.storedBlock().getFlags().size(), sums);
        reportMissingInputs(block.height(), sums.getMissingInputs() & ~reportedInputs);
        reportedInputs |= sums.getMissingInputs();
      }
    } finally {
      isStopped = true;
      pendingBlocks.clear();
    }
  }

  private static void reportMissingInputs(long height, long missingInputs) {
    if (missingInputs != 0) {
      LOG.error(
          "Cannot decrypt a payment in block {}, so its account is unavailable at this peer. {}",
          height,
          missingInputs == AccountSum.INVALID_BIT
              ? "A peer of this organization endorsed an invalid amount; audit the ledger."
              : "Restore the missing private encryption key from the member's key backup.");
    }
  }
}
