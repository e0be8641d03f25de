package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.RunIndex;
import org.wuhollow.peer.run.StoredBlockSource;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.StoredBlock;

/** Connects the reference index to a peer's ledger, its endorser and its organization's peers. */
public final class OrganizationReferences implements ReferenceChecker, AutoCloseable {
  private final Ledger ledger;
  private final int organizationId;
  private final RunIndex<Holder> index;
  private final HolderDescriber describer;

  /** Call it on the commit thread, or while no block is being committed. */
  public OrganizationReferences(IndexFactory factory, Ledger ledger, Keyring keyring) {
    this.ledger = ledger;
    organizationId = factory.organizationId();
    describer =
        new HolderDescriber(
            height -> StoredBlockSource.findBlock(ledger, height),
            keyring,
            ledger::getConfiguration);
    var stateKeys = new StateKeySource(ledger, organizationId, ledger.getLastHeightBelowRules(2));
    index =
        factory.openIndex(
            ledger,
            new IndexFactory.Definition<>(
                IndexKind.REFERENCES,
                Holder::read,
                this::indexStoredBlock,
                stateKeys,
                /* missingInputs= */ () -> 0));
    ledger.addCommitListener(this::indexBlock);
  }

  public RunIndex<?> getIndex() {
    return index;
  }

  @Override
  public @Nullable Failure checkReference(Proposal proposal, long height) {
    if (proposal.reference().isEmpty()) {
      return null;
    }
    if (proposal.checkedHeight() > height) {
      return createFailure(
          Failure.Code.BEHIND,
          "checked_height " + proposal.checkedHeight() + " is above the peer's height " + height);
    }
    try {
      return findHolder(proposal.reference(), height)
          .map(holder -> describer.describeHolder(holder, isOfVersion1(holder), proposal))
          .orElse(null);
    } catch (RunIndex.IncompleteException e) {
      return createFailure(
          Failure.Code.UNAVAILABLE, "the peer's reference index is incomplete: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return createFailure(Failure.Code.UNAVAILABLE, "the peer is stopping");
    }
  }

  @Override
  public void close() throws IOException {

    index.close();
  }

  private Optional<Holder> findHolder(ByteString reference, long height)
      throws RunIndex.IncompleteException, InterruptedException {
    Optional<Holder> holder = findExactHolder(reference, height);
    if (holder.isPresent()) {
      return holder;
    }
    ByteString alias = Version1Text.convertText(reference);
    return alias.equals(reference)
        ? holder
        : findExactHolder(alias, height).filter(this::isOfVersion1);
  }

  private Optional<Holder> findExactHolder(ByteString reference, long height)
      throws InterruptedException {
    return Holder.findHolder(index, Holder.computeKey(reference), height);
  }

  private boolean isOfVersion1(Holder holder) {
    return holder.getHeight() <= ledger.getLastHeightBelowRules(2);
  }

  private static Failure createFailure(Failure.Code code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  private void indexBlock(CommittedBlock block) {
    EntryTable<Holder> holders = index.createTable();
    for (CommittedTransaction transaction : block.transactions()) {
      if (transaction.organizationId() == organizationId && transaction.takesReference()) {
        holders.addEntry(
            Holder.fromTransaction(
                transaction.proposalView(),
                transaction.encodedResult(),
                transaction.id(),
                transaction.flag(),
                Versions.of(block.height(), transaction.index())));
      }
    }
    try {
      index.addBlock(block.height(), block.storedBlock().getFlags().size(), holders);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void indexStoredBlock(long height, StoredBlock block, EntryTable<Holder> holders) {
    Hash networkId = ledger.getConfiguration().getNetworkId();
    for (StoredTransaction transaction : StoredTransaction.decodeAll(block)) {
      BundleEntry.Transaction entry = transaction.entry();
      if (entry == null || !ValidityFlags.isFinal(transaction.flag())) {
        continue;
      }
      ProposalView proposal = ProposalView.parse(entry.proposal());
      if (proposal.organizationId() == organizationId
          && proposal.takesReference(transaction.flag())) {
        holders.addEntry(
            Holder.fromTransaction(
                proposal,
                entry.result(),
                entry.computeId(networkId),
                transaction.flag(),
                Versions.of(height, transaction.index())));
      }
    }
  }
}
