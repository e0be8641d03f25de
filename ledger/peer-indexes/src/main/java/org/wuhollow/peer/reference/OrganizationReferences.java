package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;

/** Connects the reference index to a peer's ledger, its endorser and its organization's peers. */
public final class OrganizationReferences implements ReferenceChecker, AutoCloseable {
  public static final String DIRECTORY_NAME = "reference-index";

  /** The filters may take this part of the memory budget. */
  private static final int FILTER_BUDGET_DIVISOR = 8;

  private final Ledger ledger;
  private final int organizationId;
  private final ReferenceIndex index;
  private final ReferenceService service;
  private final HolderDescriber describer = new HolderDescriber(this::findBlock);

  /** Call it on the commit thread, or while no block is being committed. */
  public OrganizationReferences(
      NodeContext context, int organizationId, Ledger ledger, OrganizationPeers peers) {
    this.ledger = ledger;
    this.organizationId = organizationId;
    var owner = new RunHeader.Owner(ledger.getConfiguration().getNetworkId(), organizationId);
    List<GapSource> gapSources =
        List.of(
            new StateKeySource(ledger, organizationId, ledger.getLastVersion1Height()),
            selectByGapLength(
                new StoredBlockSource(this::findBlock, owner), new OrganizationPeerSource(peers)));
    try {
      var runs =
          new RunDirectory(
              context.getFileSystem(),
              context.getDataDirectory().resolve(DIRECTORY_NAME),
              owner,
              context.getSettings().getMemoryBudgetBytes() / FILTER_BUDGET_DIVISOR);
      index = new ReferenceIndex(runs, ledger.getHeight(), gapSources, context::reportFatalError);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the reference index: " + e.getMessage(), e);
    }
    service = new ReferenceService(index, organizationId);
    ledger.addCommitListener(this::indexBlock);
    Gauge.builder("wuhollow.reference.index.entries", index::countFlushedHolders)
        .register(context.getMeterRegistry());
  }

  /**
   * Copies the runs above the last local one from {@code peers}, as far as they have them. The
   * index must not be open.
   */
  public static void copyMissingRuns(
      NodeContext context, int organizationId, OrganizationPeers peers)
      throws IOException, InterruptedException {
    try (var runs =
        new RunDirectory(
            context.getFileSystem(),
            context.getDataDirectory().resolve(DIRECTORY_NAME),
            new RunHeader.Owner(
                context.getGenesisConfiguration().getNetworkId(), organizationId))) {
      new OrganizationPeerSource(peers).copyLaterRuns(runs);
    }
  }

  public BindableService getService() {
    return service;
  }

  /**
   * Returns the first and last height of the lowest gap, or no heights if the index is complete.
   */
  public List<Long> listMissingHeights() {
    return listBounds(index.findGap());
  }

  /** Returns the first and last height of the lowest damaged run, or no heights. */
  public List<Long> listDamagedHeights() {
    return listBounds(index.findDamagedSpan());
  }

  private static List<Long> listBounds(Optional<HeightSpan> span) {
    return span.map(bounds -> List.of(bounds.first(), bounds.last())).orElse(List.of());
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
    } catch (ReferenceIndex.IncompleteException e) {
      return createFailure(
          Failure.Code.UNAVAILABLE, "the peer's reference index is incomplete: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return createFailure(Failure.Code.UNAVAILABLE, "the peer is stopping");
    }
  }

  @Override
  public void close() throws IOException {
    service.close();
    index.close();
  }

  private Optional<Holder> findHolder(ByteString reference, long height)
      throws ReferenceIndex.IncompleteException, InterruptedException {
    Optional<Holder> holder = index.findHolder(ReferenceKey.of(reference), height);
    if (holder.isPresent()) {
      return holder;
    }
    ByteString alias = Version1Text.convertText(reference);
    return alias.equals(reference)
        ? holder
        : index.findHolder(ReferenceKey.of(alias), height).filter(this::isOfVersion1);
  }

  private boolean isOfVersion1(Holder holder) {
    return holder.getHeight() <= ledger.getLastVersion1Height();
  }

  /** Blocks are about 70 times the size of a run for the same heights, but need no other peer. */
  private static GapSource selectByGapLength(GapSource blocks, GapSource peers) {
    return (gap, runs) ->
        gap.last() - gap.first() < 4 * RecentHolders.MAX_TABLE_BLOCKS
            ? blocks.fillGap(gap, runs) || peers.fillGap(gap, runs)
            : peers.fillGap(gap, runs) || blocks.fillGap(gap, runs);
  }

  private static Failure createFailure(Failure.Code code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  private void indexBlock(CommittedBlock block) {
    List<Holder> holders = new ArrayList<>();
    for (CommittedTransaction transaction : block.transactions()) {
      if (transaction.organizationId() == organizationId && transaction.takesReference()) {
        holders.add(
            Holder.fromTransaction(
                transaction.proposalView(),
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

  /** A run that was copied from another peer can end above this ledger. */
  private Optional<StoredBlock> findBlock(long height) {
    try {
      return height < ledger.getFirstHeight() || height > ledger.getHeight()
          ? Optional.empty()
          : Optional.of(ledger.readBlock(height));
    } catch (DamagedLogException repairedInBackground) {
      return Optional.empty();
    }
  }
}
