package org.wuhollow.peer.session;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.CommitListener;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;

/** A ledger whose state and blocks a test sets directly. It is its own snapshot. */
final class FakeLedger implements LedgerView, LedgerSnapshot {
  final NavigableMap<ByteString, StateEntry> state =
      new ConcurrentSkipListMap<>(StateKeys::compare);
  volatile boolean isReady = true;
  volatile boolean hasReadLease = true;
  volatile boolean isStatusUnreadable;
  private final NetworkConfiguration configuration;
  private volatile long height;
  private CommitListener listener;

  FakeLedger(NetworkConfiguration configuration) {
    this.configuration = configuration;
  }

  /** Makes a height visible, as the ledger does before it calls its listeners. */
  void publishHeight(long publishedHeight) {
    height = publishedHeight;
  }

  void commitBlock(CommittedTransaction... transactions) {
    publishHeight(height + 1);
    announceBlock(height, transactions);
  }

  void announceBlock(long blockHeight, CommittedTransaction... transactions) {
    listener.onBlockCommitted(
        new CommittedBlock(
            blockHeight,
            configuration,
            List.of(transactions),
            StoredBlock.getDefaultInstance(),
            new int[0]));
  }

  @Override
  public long getHeight() {
    return height;
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return configuration;
  }

  @Override
  public LedgerSnapshot acquireSnapshot() {
    return this;
  }

  @Override
  public StateEntry get(ByteString stateKey) {
    return state.get(stateKey);
  }

  @Override
  public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
    return state.subMap(startKey, endKey).entrySet().stream()
        .limit(rowLimit)
        .map(row -> new StateRow(row.getKey(), row.getValue()))
        .toList();
  }

  @Override
  public TransactionStatus getTransactionStatus(Hash id, long expiryHeight, long statusHeight) {
    if (isStatusUnreadable) {
      throw new UncheckedIOException(new IOException("Input/output error"));
    }
    return TransactionStatus.newBuilder()
        .setTransactionId(id.toByteString())
        .setState(
            expiryHeight <= statusHeight
                ? TransactionStatus.State.EXPIRED
                : TransactionStatus.State.PENDING)
        .build();
  }

  @Override
  public List<ByteString> getConfigurationUpdates(long knownNumber, int maxCount) {
    return List.of();
  }

  @Override
  public Optional<SignedHeader> findConfigurationHeader(long number) {
    return Optional.empty();
  }

  @Override
  public Optional<StoredBlock> findBlock(long blockHeight) {
    return Optional.empty();
  }

  @Override
  public long getBacklogAgeNanos() {
    return 0;
  }

  @Override
  public boolean hasReadLease() {
    return hasReadLease;
  }

  @Override
  public long getReadLeaseMs() {
    return hasReadLease ? 1_234 : 0;
  }

  @Override
  public boolean isReady() {
    return isReady;
  }

  @Override
  public void addCommitListener(CommitListener commitListener) {
    listener = commitListener;
  }

  @Override
  public void close() {}
}
