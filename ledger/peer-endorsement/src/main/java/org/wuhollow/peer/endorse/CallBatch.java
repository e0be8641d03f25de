package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.SignedProposal;

/**
 * Decodes the proposals of one request, and reads their predicted keys together. A single read is a
 * chain of cache misses, and those of a batch overlap.
 */
final class CallBatch {
  /** Bounds the memory of the values that are read ahead. */
  static final int CHUNK_SIZE = StateSnapshot.PAGE_ROWS;

  /** {@code snapshot} equals the request's. */
  record Call(Proposal proposal, LedgerSnapshot snapshot) {}

  private record PrefetchedSnapshot(
      LedgerSnapshot snapshot, ByteString prefetchedKey, @Nullable StateEntry entry)
      implements LedgerSnapshot {
    @Override
    public @Nullable StateEntry get(ByteString stateKey) {
      return stateKey.equals(prefetchedKey) ? entry : snapshot.get(stateKey);
    }

    @Override
    public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
      return snapshot.scan(startKey, endKey, rowLimit);
    }

    @Override
    public long getHeight() {
      return snapshot.getHeight();
    }

    @Override
    public NetworkConfiguration getConfiguration() {
      return snapshot.getConfiguration();
    }

    @Override
    public void close() {}
  }

  private final FunctionRunner runner;
  private final LedgerSnapshot snapshot;
  private final List<SignedProposal> proposals;

  /** Has null for a malformed proposal. */
  private final List<@Nullable Call> chunk = new ArrayList<>();

  private int chunkStartIndex;

  CallBatch(FunctionRunner runner, LedgerSnapshot snapshot, List<SignedProposal> proposals) {
    this.runner = runner;
    this.snapshot = snapshot;
    this.proposals = proposals;
  }

  /** Throws {@link RequestFailure} for a malformed proposal. */
  Call loadCall(int index) {
    if (index < chunkStartIndex || index >= chunkStartIndex + chunk.size()) {
      loadChunk(index, Math.min(proposals.size(), index + CHUNK_SIZE));
    }
    Call call = chunk.get(index - chunkStartIndex);
    return call != null ? call : decodeCall(index);
  }

  private void loadChunk(int startIndex, int endIndex) {
    chunkStartIndex = startIndex;
    chunk.clear();
    List<ByteString> keys = new ArrayList<>(endIndex - startIndex);
    int[] chunkIndexes = new int[endIndex - startIndex];
    for (int index = startIndex; index < endIndex; index++) {
      try {
        Call call = decodeCall(index);
        ByteString key = runner.predictStateKey(call.proposal(), snapshot.getConfiguration());
        if (key != null) {
          chunkIndexes[keys.size()] = chunk.size();
          keys.add(key);
        }
        chunk.add(call);
      } catch (RequestFailure reportedInProposalOrder) {
        chunk.add(null);
      }
    }
    @Nullable StateEntry[] entries = snapshot.getAll(keys);
    for (int i = 0; i < entries.length; i++) {
      Proposal proposal = Objects.requireNonNull(chunk.get(chunkIndexes[i])).proposal();
      chunk.set(
          chunkIndexes[i],
          new Call(proposal, new PrefetchedSnapshot(snapshot, keys.get(i), entries[i])));
    }
  }

  private Call decodeCall(int index) {
    ByteString bytes = proposals.get(index).getProposal();
    NetworkConfiguration configuration = snapshot.getConfiguration();
    boolean isCancellation = proposals.get(index).getIsCancellation();
    boolean fitsEarlierLimit =
        isCancellation
            ? bytes.size() < configuration.getMaxBundleBytes(1)
            : bytes.size() <= configuration.getMaxRepeatBytes();
    Proposal proposal =
        fitsEarlierLimit
            ? FunctionRunner.decodeProposal(bytes)
            : FunctionRunner.decodeProposal(bytes, configuration);
    // Endorser checks a proposal with a reference after the look-up of its holder.
    if (!isCancellation && proposal.reference().isEmpty()) {
      FunctionRunner.checkProposalSize(bytes, configuration);
    }
    return new Call(proposal, snapshot);
  }
}
