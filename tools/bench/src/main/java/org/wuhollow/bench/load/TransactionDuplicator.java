package org.wuhollow.bench.load;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.client.internal.grpc.ClientFactory;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.SharedEventLoop;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.protocol.TransactionStatus;

/** Sends the transactions of marked operations, unchanged, through a second orderer too. */
public final class TransactionDuplicator {
  private final Set<Hash> markedIds = ConcurrentHashMap.newKeySet();

  private record MarkingListener(AttemptListener delegate, Set<Hash> markedIds)
      implements AttemptListener {
    @Override
    public void onSubmit(Hash transactionId, long expiryHeight) {
      markedIds.add(transactionId);
      delegate.onSubmit(transactionId, expiryHeight);
    }

    @Override
    public void onStatus(TransactionStatus status) {
      markedIds.remove(Hash.fromBytes(status.getTransactionId()));
      delegate.onStatus(status);
    }

    @Override
    public void onFinish(OperationTrace trace) {
      delegate.onFinish(trace);
    }
  }

  /** Opens a client whose callbacks run on its event loop, so they must not block. */
  public LedgerClient openClient(Path organizationDirectory) throws IOException {
    return openClient(organizationDirectory, SharedEventLoop.selectNext());
  }

  public LedgerClient openClient(Path organizationDirectory, EventLoop loop) throws IOException {
    return ClientFactory.openClient(
        organizationDirectory,
        loop,
        Runnable::run,
        (connector, configuration) -> new DuplicatingConnector(connector, configuration, this));
  }

  /** Call this after {@link Operation#withListener}, which would replace the mark. */
  public Operation markOperation(Operation operation) {
    return operation.withListener(new MarkingListener(operation.listener(), markedIds));
  }

  /**
   * Returns a bundle of only the marked transactions, if there are any, and removes their marks.
   */
  @Nullable ByteString extractMarkedTransactions(ByteString encodedBundle, Hash networkId) {
    if (markedIds.isEmpty()) {
      return null;
    }
    Bundle bundle = Bundle.decode(encodedBundle);
    List<BundleEntry> entries = new ArrayList<>(bundle.entries());
    Set<Hash> retainedIds = new HashSet<>();
    BitSet retainedIndexes = new BitSet();
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index) instanceof BundleEntry.Transaction entry) {
        Hash id = entry.computeId(networkId);
        if (markedIds.remove(id)) {
          retainedIds.add(id);
          retainedIndexes.set(index);
        } else {
          Hash leafHash = BundleEntry.computeLeafHash(id, entry.authorization(), entry.result());
          entries.set(index, new BundleEntry.BareHash(leafHash));
        }
      }
    }
    if (retainedIds.isEmpty()) {
      return null;
    }
    SessionSignature session = bundle.session();
    return new Bundle(
            entries,
            bundle.endorsements().stream()
                .filter(endorsement -> endorsement.subset().intersects(retainedIndexes))
                .toList(),
            session == null
                ? null
                : session.retainIds(bundle.computeDelegatedIds(networkId), retainedIds::contains))
        .encode();
  }
}
