package org.wuhollow.peer.endorse;

import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SignedProposal;
import org.wuhollow.transport.Budget;

/** An organization's endorser, which a client of organization 1 calls. */
record TestEndorser(int organizationId, TestLedger ledger, KeyClaims claims) {
  static KeyClaims createClaims(int organizationId) {
    return new KeyClaims(organizationId, new ConflictSketch(() -> 0), () -> 0, (_, _) -> {});
  }

  static SignedProposal.Builder signProposal(TestChain chain, TestTransaction transaction) {
    BundleEntry.Transaction entry = transaction.toEntry(chain.getGenesis().getNetworkId());
    return SignedProposal.newBuilder()
        .setNonce(Proposal.computeNonce(entry.salt()).toByteString())
        .setProposal(entry.proposal())
        .setSignature(((Authorization.Direct) entry.authorization()).signature())
        .setRecordsRejection(true);
  }

  List<ProposalOutcome> executeProposals(EndorseRequest request, ContractRuntime runtime) {
    var endorser =
        new Endorser(
            organizationId,
            ledger.get(),
            new Authenticator(
                InstantSource.fixed(Instant.EPOCH),
                new BlockSource(() -> 1, ledger.get()::readBlock),
                new Budget(1 << 20)),
            new FunctionRunner(runtime, MemberSecrets.createEmpty(organizationId)),
            (_, _) -> null,
            claims,
            new Reservations(() -> 1, () -> 0));
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return endorser
          .executeProposals(
              snapshot, new OwnRequester(), request, System.nanoTime() + Long.MAX_VALUE / 2)
          .outcomes();
    }
  }

  static final class OwnRequester implements Requester {
    @Override
    public int getOrganizationId() {
      return 1;
    }

    @Override
    public void sendKeyTurns(List<Hash> transactionIds) {}
  }
}
