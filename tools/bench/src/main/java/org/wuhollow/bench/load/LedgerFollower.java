package org.wuhollow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.wuhollow.bench.preload.GrainRecords;
import org.wuhollow.bench.preload.RecordChange;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Keeps the model equal to the ledger by reading committed blocks. That is how a run continues from
 * any earlier one, and how a load host learns of the receipts, offers and pledges that other hosts'
 * organizations pass to its own.
 */
final class LedgerFollower implements AutoCloseable {
  private static final int MAX_QUEUED_BLOCKS = 64;
  private static final long PROGRESS_INTERVAL_NANOS = 5_000_000_000L;

  private final BlockSource source;
  private final GrainRecords records;
  private final Consumer<String> progress;
  private final List<Thread> threads = new ArrayList<>();
  private long height;

  LedgerFollower(BlockSource source, GrainRecords records, Consumer<String> progress) {
    this.source = source;
    this.records = records;
    this.progress = progress;
  }

  /** Applies the blocks up to endHeight to the model, and waits up to blockTimeout for each. */
  void replayBlocks(long endHeight, LoadModel model, Duration blockTimeout)
      throws IOException, InterruptedException {
    long progressNanos = System.nanoTime();
    while (height < endHeight) {
      if (System.nanoTime() - progressNanos >= 0) {
        progress.accept("reading the blocks of earlier runs: " + height + " of " + endHeight);
        progressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
      }
      for (RecordChange change : awaitChanges(blockTimeout)) {
        switch (change) {
          case RecordChange.Receipt(int slot, var state) ->
              model.table().applyChange(slot, state, height);
          case RecordChange.Inflow(int balance, long quantity) ->
              model.stocks().recordIssue(balance, quantity);
        }
      }
    }
  }

  private List<RecordChange> awaitChanges(Duration timeout)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return takeChanges();
      } catch (IOException e) {
        if (System.nanoTime() - startNanos >= timeout.toNanos()) {
          throw e;
        }
        progress.accept("retrying: " + e.getMessage());
      }
    }
  }

  /** Passes the receipt changes of all later blocks to the loop. */
  void startFollowing(LoadLoop loop) {
    threads.add(
        Thread.ofPlatform().daemon().name("bench-follower").start(() -> followBlocks(loop)));
  }

  private void followBlocks(LoadLoop loop) {
    var queueSlots = new Semaphore(MAX_QUEUED_BLOCKS);
    while (!Thread.currentThread().isInterrupted()) {
      try {
        List<RecordChange> changes = takeChanges();
        long blockHeight = height;
        long seenNanos = System.nanoTime();
        queueSlots.acquire();
        loop.executeTask(
            () -> {
              queueSlots.release();
              for (RecordChange change : changes) {
                if (change instanceof RecordChange.Receipt(int slot, var state)) {
                  loop.getDispatcher().applyLedgerChange(slot, state, blockHeight, seenNanos);
                }
              }
            });
      } catch (IOException e) {
        progress.accept("retrying: " + e.getMessage());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private List<RecordChange> takeChanges() throws IOException, InterruptedException {
    StoredBlock stored = source.takeBlock();
    BlockHeader header = BlockHeader.decode(stored.getBlock().getSignedHeader().getHeader());
    height = header.height();
    List<RecordChange> changes = new ArrayList<>();
    if (header.kind() == BlockHeader.Kind.BATCHES) {
      int index = 0;
      for (ByteString batch : stored.getBlock().getPayloadsList()) {
        for (ByteString bundle : Batches.decode(batch)) {
          int endIndex = index + Bundle.readTransactionCount(bundle);
          addChanges(bundle, stored.getFlags().substring(index, endIndex), changes);
          index = endIndex;
        }
      }
    }
    return changes;
  }

  private void addChanges(ByteString bundle, ByteString flags, List<RecordChange> changes) {
    // Only a bundle with a valid transaction is certain to be well formed.
    if (IntStream.range(0, flags.size()).noneMatch(i -> isValid(flags, i))) {
      return;
    }
    int index = 0;
    for (BundleEntry entry : Bundle.decode(bundle).entries()) {
      if (entry instanceof BundleEntry.Transaction transaction && isValid(flags, index++)) {
        ProposalView proposal = ProposalView.parse(transaction.proposal());
        if (proposal.contractId() == records.getContract().getId()) {
          ResultView result =
              ResultView.parse(proposal, transaction.result(), NetworkConfiguration.RULES_VERSION);
          var identity =
              new String(
                  proposal.bytes(), proposal.identityOffset(), proposal.identityLength(), UTF_8);
          for (KeyView key : result.keys()) {
            decodeChange(identity, result, key).ifPresent(changes::add);
          }
        }
      }
    }
  }

  private Optional<RecordChange> decodeChange(String identity, ResultView result, KeyView key) {
    // Only receipts and balances are tracked, and the first byte excludes most other keys.
    byte initial = result.bytes()[key.getKeyOffset()];
    if (!key.isChanged() || key.isDeleted() || initial != (key.hasDeltas() ? 'b' : 'r')) {
      return Optional.empty();
    }
    var text = new String(result.bytes(), key.getKeyOffset(), key.getKeyLength(), UTF_8);
    return key.hasDeltas()
        ? records.decodeInflow(text, key.getDeltas().stream().mapToLong(Delta::amount).sum())
        : records.decodeReceipt(
            text,
            Arrays.copyOfRange(
                key.getValueBytes(),
                key.getValueOffset(),
                key.getValueOffset() + key.getValueLength()),
            identity);
  }

  private static boolean isValid(ByteString flags, int index) {
    return flags.byteAt(index) == ValidityFlag.VALID_VALUE;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    source.close();
  }
}
