package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.Optional;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.endorse.RecordedDelegations;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.history.HistoryView;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.protocol.Statement;
import org.wuhollow.protocol.StoredBlock;

/** Collects from the ledger the chain of signatures by which an identity sent a transaction. */
record AuthorizationReader(BlockSource blocks, History history) {
  Statement.AuthorizationChain readChain(
      LedgerSnapshot snapshot, StoredBlock block, int index, BundleEntry.Transaction entry) {
    Statement.AuthorizationChain.Builder chain = Statement.AuthorizationChain.newBuilder();
    Authorization authorization =
        entry.authorization() instanceof Authorization.RecordedDelegation(long position)
            ? RecordedDelegations.readDelegation(blocks, position, snapshot.getHeight())
            : entry.authorization();
    if (authorization == null) {
      throw createUnavailable("the delegation");
    }
    chain.setAuthorization(authorization.encode());
    if (authorization.isDelegated()) {
      Hash networkId = snapshot.getConfiguration().getNetworkId();
      Bundle bundle = findBundle(block, index);
      chain.setSession(bundle.extractSession(networkId, entry.computeId(networkId)).encode());
    }
    Proposal proposal = Proposal.decode(entry.proposal());
    if (!proposal.identity().equals(Proposal.ADMIN_IDENTITY)) {
      long version = TransactionResult.decode(proposal, entry.result()).identityVersion();
      chain.setIdentityRecord(readRecord(snapshot, proposal.createIdentityKey(), version));
    }
    return chain.build();
  }

  private ByteString readRecord(LedgerSnapshot snapshot, ByteString stateKey, long version) {
    StateEntry current = snapshot.get(stateKey);
    if (current != null && current.version() == version) {
      return current.value();
    }
    if (version == Versions.INITIAL) {
      try (HistoryView view = history.openView(snapshot, StateKeys.IDENTITY_CONTRACT_ID, 0)) {
        return Optional.ofNullable(view.findRow(StateKeys.getContractKey(stateKey)))
            .orElseThrow(() -> createUnavailable("the identity record"))
            .value();
      }
    }
    BundleEntry.Transaction writer =
        version == Versions.ABSENT
            ? null
            : OriginReader.findValidEntry(
                blocks.readBlock(Versions.getHeight(version)),
                Versions.getTransactionIndex(version));
    if (writer != null) {
      for (KeyEntry key :
          TransactionResult.decode(Proposal.decode(writer.proposal()), writer.result()).keys()) {
        if (key.stateKey().equals(stateKey) && key.change() instanceof Change.Write write) {
          return write.value();
        }
      }
    }
    throw createUnavailable("the identity record");
  }

  private static Bundle findBundle(StoredBlock block, int index) {
    int endIndex = 0;
    for (ByteString batch : block.getBlock().getPayloadsList()) {
      for (ByteString bundle : Batches.decode(batch)) {
        endIndex += Bundle.readTransactionCount(bundle);
        if (index < endIndex) {
          return Bundle.decode(bundle);
        }
      }
    }
    throw new IllegalArgumentException("the block has no transaction at index " + index);
  }

  private static StatusRuntimeException createUnavailable(String subject) {
    return Status.UNAVAILABLE
        .withDescription("the peer's blocks lack " + subject + " that the transaction names")
        .asRuntimeException();
  }
}
