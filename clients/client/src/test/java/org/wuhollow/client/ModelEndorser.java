package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleTree;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SignedProposal;

/** Endorses every proposal for a {@link CpuBoundPeer}, with one Merkle root per window. */
final class ModelEndorser {
  private static final Hash NETWORK_ID = CpuBoundNetwork.CONFIGURATION.getNetworkId();
  private static final long ROOT_WINDOW_MS = 42;
  private static final int MEAN_KEY_AGE_BLOCKS = 2_000;

  private record PendingResponse(
      Hash digest, EndorseResponse.Builder response, Consumer<EndorseResponse.Builder> callback) {}

  private final CpuBoundNetwork network;
  private final int peerId;
  private final SigningKey key;
  private final List<PendingResponse> pendingResponses = new ArrayList<>();
  private long rootTimeMs;

  ModelEndorser(CpuBoundNetwork network, int peerId) {
    this.network = network;
    this.peerId = peerId;
    this.key = TestConfigurations.createKey(peerId);
  }

  void endorseProposals(
      EndorseRequest request, long height, Consumer<EndorseResponse.Builder> callback) {
    EndorseResponse.Builder response = EndorseResponse.newBuilder();
    List<Hash> leafHashes = new ArrayList<>();
    if (request.getProposals(0).getExpectedLeafHash().isEmpty()) {
      executeProposals(request, height, response, leafHashes);
    } else {
      for (SignedProposal signed : request.getProposalsList()) {
        leafHashes.add(Hash.fromBytes(signed.getExpectedLeafHash()));
        network.debits.recordEndorsement(leafHashes.getLast(), peerId, height);
        response.addOutcomes(ProposalOutcome.getDefaultInstance());
      }
    }
    if (pendingResponses.isEmpty()) {
      network.loop.schedule(rootTimeMs + ROOT_WINDOW_MS - network.loop.getTimeMs(), this::signRoot);
    }
    Hash sessionDigest = network.sessionDigestsByLeafHash.get(leafHashes.getFirst().toByteString());
    pendingResponses.add(
        new PendingResponse(
            Endorsement.computeSubsetDigest(sessionDigest, leafHashes), response, callback));
  }

  private void signRoot() {
    rootTimeMs = network.loop.getTimeMs();
    MerkleTree tree =
        new MerkleTree(pendingResponses.stream().map(PendingResponse::digest).toList());
    ByteString signature = key.sign(SignatureDomain.ENDORSEMENT_ROOT, NETWORK_ID, tree.getRoot());
    for (int index = 0; index < pendingResponses.size(); index++) {
      PendingResponse pending = pendingResponses.get(index);
      pending
          .response()
          .getRootSignatureBuilder()
          .setPeerId(peerId)
          .setLeafIndex(index)
          .setLeafCount(pendingResponses.size())
          .setPath(tree.createProof(index).path())
          .setSignature(signature);
      pending.callback().accept(pending.response());
    }
    pendingResponses.clear();
  }

  private void executeProposals(
      EndorseRequest request,
      long height,
      EndorseResponse.Builder response,
      List<Hash> leafHashes) {
    List<Hash> delegatedIds = new ArrayList<>();
    for (SignedProposal signed : request.getProposalsList()) {
      Proposal proposal = Proposal.decode(signed.getProposal());
      Hash id =
          Proposal.computeTransactionId(
              NETWORK_ID, Hash.fromBytes(signed.getNonce()), signed.getProposal());
      var transaction = new CpuBoundNetwork.Transaction(proposal.organizationId());
      network.transactionsById.put(id.toByteString(), transaction);
      Authorization authorization = new Authorization.Direct(signed.getSignature());
      if (!signed.getDelegation().isEmpty()) {
        authorization = Authorization.decode(signed.getDelegation());
        delegatedIds.add(id);
      }
      ByteString result = createResult(proposal, height, transaction).encode();
      ProposalOutcome.Builder outcome = response.addOutcomesBuilder().setResult(result);
      leafHashes.add(BundleEntry.computeLeafHash(id, authorization, result));
      if (transaction.debit != null) {
        network.debits.recordExecution(leafHashes.getLast(), transaction.debit);
        if (signed.getHasConflicted()) {
          outcome.addRecentDebits(network.debits.getRecentDebit(transaction.debit));
        }
      }
    }
    if (!request.getSession().isEmpty()) {
      SessionSignature session = SessionSignature.decode(delegatedIds.size(), request.getSession());
      Hash digest = session.computeSessionDigest(session.computeIdsDigest(delegatedIds));
      leafHashes.forEach(hash -> network.sessionDigestsByLeafHash.put(hash.toByteString(), digest));
    }
  }

  /** The key seeds the choice of the required organizations, so a retry needs the same ones. */
  private TransactionResult createResult(
      Proposal proposal, long height, CpuBoundNetwork.Transaction transaction) {
    String counterKey = proposal.arguments().getFirst().orElseThrow().toStringUtf8();
    SplittableRandom random = new SplittableRandom(Long.parseLong(counterKey));
    OrganizationSet required =
        HarvestLoad.drawRequiredOrganizations(proposal.organizationId(), random);
    long ageBlocks =
        (long) (random.nextExponential() * MEAN_KEY_AGE_BLOCKS / network.operationWeight);
    if (network.hasDebits) {
      transaction.debit = ModelDebits.drawDebit(proposal.organizationId(), required, random);
    }
    KeyEntry entry =
        new KeyEntry(
            StateKeys.create(
                TestConfigurations.CONTRACT_ID,
                transaction.debit == null ? "counter/" + counterKey : transaction.debit.key()),
            ageBlocks < height ? Versions.of(height - ageBlocks, 0) : Versions.ABSENT,
            new Change.Write(ByteString.EMPTY, null));
    return new TransactionResult(
        1, Versions.INITIAL, required, List.of(entry), List.of(), List.of(), ByteString.EMPTY);
  }
}
