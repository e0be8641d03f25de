package org.wuhollow.peer.reference;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.run.EntryTable;
import org.wuhollow.peer.run.IndexFactory;
import org.wuhollow.peer.run.IndexKind;
import org.wuhollow.peer.run.RunIndex;
import org.wuhollow.peer.run.RunKey;
import org.wuhollow.peer.run.StoredBlockSource;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.StoredBlock;

/** Connects the reference index to a peer's ledger, its endorser and its organization's peers. */
public final class OrganizationReferences implements ReferenceChecker, AutoCloseable {
  private final Ledger ledger;
  private final int organizationId;
  private final RunIndex<Holder> index;
  private final HolderDescriber describer;
  private final IdentityCustomers customers;

  /** Call it on the commit thread, or while no block is being committed. */
  public OrganizationReferences(IndexFactory factory, Ledger ledger, Keyring keyring) {
    this.ledger = ledger;
    organizationId = factory.organizationId();
    customers = new IdentityCustomers(ledger, organizationId);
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
    if (TokenRevocations.namesToken(proposal.reference())
        && !proposal.isReferenceCall()
        && customers.findCustomer(proposal.identity()).isPresent()) {
      // Its look-up and its cancellation would be in the member's scope, and miss the operation.
      return createFailure(
          Failure.Code.INVALID_REQUEST, "the reference is reserved for the revocation of a token");
    }
    try {
      return findHolder(proposal, height)
          .map(holder -> describeHolder(holder, proposal))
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
  public boolean isKnownAsTaken(Proposal proposal, long height) {
    try {
      return findHolder(proposal, height).isPresent();
    } catch (RunIndex.IncompleteException e) {
      return false;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() throws IOException {

    index.close();
  }

  private Optional<Holder> findHolder(Proposal proposal, long height)
      throws RunIndex.IncompleteException, InterruptedException {
    Optional<String> customer =
        TokenRevocations.isRevocationCall(proposal)
            ? Optional.empty()
            : customers.findCustomer(proposal.identity());
    Optional<Holder> holder = findMemberHolder(proposal.reference(), height);
    // A customer's reference from before the activation is in the member's part of the index.
    return customer.isEmpty() || holder.filter(found -> isShared(found.getHeight())).isPresent()
        ? holder
        : Holder.findHolder(index, Holder.computeKey(customer.get(), proposal.reference()), height);
  }

  private Failure describeHolder(Holder holder, Proposal repeat) {
    Optional<String> customer = customers.findCustomer(repeat.identity());
    Failure failure = describer.describeHolder(holder, isOfVersion1(holder), repeat, customer);
    boolean canBeOfOtherCustomer =
        isShared(holder.getHeight())
            && !TokenRevocations.isRevocationCall(repeat)
            && (!isBelowFeature(holder.getHeight(), RulesFeature.IDENTITY_LIMITS)
                || customer.isPresent());
    return canBeOfOtherCustomer
        ? new SharedReferences(customers).restrictFailure(failure, repeat)
        : failure;
  }

  /** Returns whether confined identities shared the member's references at {@code height}. */
  private boolean isShared(long height) {
    return isBelowFeature(height, RulesFeature.CUSTOMER_REFERENCES);
  }

  private boolean isBelowFeature(long height, RulesFeature feature) {
    return height <= ledger.getLastHeightBelowRules(feature.getRulesVersion());
  }

  /** A token's revocation holds for the whole member, also if a confined identity signs out. */
  private RunKey computeKey(ProposalView proposal, boolean isShared) {
    ByteString reference = proposal.decodeReference();
    Optional<String> customer =
        isShared || TokenRevocations.isRevocationCall(proposal)
            ? Optional.empty()
            : customers.findCustomer(
                new String(
                    proposal.bytes(),
                    proposal.identityOffset(),
                    proposal.identityLength(),
                    ISO_8859_1));
    return customer.isEmpty()
        ? Holder.computeKey(reference)
        : Holder.computeKey(customer.get(), reference);
  }

  private Optional<Holder> findMemberHolder(ByteString reference, long height)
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
    boolean isShared = isShared(block.height());
    for (CommittedTransaction transaction : block.transactions()) {
      if (transaction.organizationId() == organizationId && transaction.takesReference()) {
        holders.addEntry(
            Holder.fromTransaction(
                computeKey(transaction.proposalView(), isShared),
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
    boolean isShared = isShared(height);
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
                computeKey(proposal, isShared),
                proposal,
                entry.result(),
                entry.computeId(networkId),
                transaction.flag(),
                Versions.of(height, transaction.index())));
      }
    }
  }
}
