package org.wuhollow.peer.benchmark;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.ChainHead;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.CommitListener;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.LogReader;

/** Submits stored blocks to a ledger as a peer's receiver does, and times each to its commit. */
final class BlockFeeder implements CommitListener {
  private final LogReader source;
  private final Ledger ledger;
  private final ChainVerifier verifier;
  private final Queue<Long> pendingStartNanos = new ConcurrentLinkedQueue<>();
  private final List<Long> latencyNanos = new ArrayList<>();
  private ByteString storedCommitHash = ByteString.EMPTY;

  BlockFeeder(LogReader source, Ledger ledger) {
    this.source = source;
    this.ledger = ledger;
    this.verifier = ledger.createChainVerifier();
  }

  /**
   * Commits blocks until they hold {@code minTransactions} or the source ends, and returns their
   * transaction count. With a {@code rate}, a block's latency counts from its scheduled time.
   */
  long commitBlocks(long minTransactions, long rate) throws IOException, InterruptedException {
    latencyNanos.clear();
    long startNanos = System.nanoTime();
    long count = 0;
    byte[] record;
    while (count < minTransactions && (record = source.readNext()) != null) {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(record).newCodedInput();
      input.enableAliasing(true);
      StoredBlock block = StoredBlock.parseFrom(input);
      long dueNanos = rate == 0 ? System.nanoTime() : startNanos + (long) (count * 1e9 / rate);
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      pendingStartNanos.add(dueNanos);
      submitBlock(block);
      count += block.getFlags().size();
    }
    ledger.awaitCommit();
    return count;
  }

  @Override
  public void onBlockCommitted(CommittedBlock block) {
    latencyNanos.add(System.nanoTime() - pendingStartNanos.remove());
  }

  /** Returns the latencies of the last {@link #commitBlocks} in ascending order. */
  List<Long> listLatencyNanos() {
    return latencyNanos.stream().sorted().toList();
  }

  /** The commit hash covers all earlier flags and changes, so one comparison checks them all. */
  void checkCommitHash(ChainHead head) throws IOException {
    if (!head.commitHash().toByteString().equals(storedCommitHash)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "validation gives the commit hash %s at height %d, but the peer stored %s; run audit",
              head.commitHash(),
              head.height(),
              Hash.fromBytes(storedCommitHash)));
    }
  }

  private void submitBlock(StoredBlock block) throws IOException, InterruptedException {
    try {
      ledger.submitBlock(verifier.verifyNextBlock(block.getBlock()));
      storedCommitHash = block.getCommitHash();
    } catch (InvalidBlockException e) {
      throw new IOException(
          "stored block " + (verifier.getHeight() + 1) + " is invalid: " + e.getMessage(), e);
    }
  }
}
