package org.wuhollow.peer.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.storage.FileSystem;

/** Opens an organization's indexes at one of its peers, with the sources that fill their gaps. */
public record IndexFactory(
    FileSystem fileSystem,
    Path dataDirectory,
    Hash networkId,
    int organizationId,
    long memoryBudgetBytes,
    Supplier<OrganizationPeers> peers,
    Consumer<Throwable> onFatalError) {
  /** The filters of an index may take this part of the memory budget. */
  private static final int FILTER_BUDGET_DIVISOR = 8;

  /**
   * How an index derives its entries.
   *
   * @param earlyHeightSource fills the heights of earlier rules versions, which need no blocks
   * @param missingInputs returns the bits of {@link RunEntry#missingInputs} that the peer lacks now
   */
  public record Definition<E extends RunEntry<E>>(
      IndexKind kind,
      RunEntry.Decoder<E> decoder,
      StoredBlockSource.BlockIndexer<E> indexer,
      GapSource<E> earlyHeightSource,
      LongSupplier missingInputs) {}

  public static IndexFactory forNode(
      NodeContext context, int organizationId, Supplier<OrganizationPeers> peers) {
    return new IndexFactory(
        context.getFileSystem(),
        context.getDataDirectory(),
        context.getGenesisConfiguration().getNetworkId(),
        organizationId,
        context.getSettings().getMemoryBudgetBytes(),
        peers,
        context::reportFatalError);
  }

  /**
   * The index starts at the ledger's height. Call it on the commit thread, or while no block is
   * being committed.
   */
  public <E extends RunEntry<E>> RunIndex<E> openIndex(Ledger ledger, Definition<E> definition) {
    IndexKind kind = definition.kind();
    RunDirectory<E> runs;
    try {
      runs = openDirectory(kind, definition.decoder(), memoryBudgetBytes / FILTER_BUDGET_DIVISOR);
      if (kind.isAdditive()) {
        runs.deleteRunsAbove(ledger.getHeight());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot open the " + kind.getLabel() + " index: " + e.getMessage(), e);
    }
    var recent = new RecentEntries<>(ledger.getHeight(), runs::createTable);
    OrganizationPeerSource.RunFilter filter =
        (span, headerPage) ->
            RunHeader.decode(headerPage, kind)
                    .filter(
                        header ->
                            (header.missingInputs() & ~definition.missingInputs().getAsLong()) == 0)
                    .isPresent()
                && (!kind.isAdditive() || recent.flushThrough(span.last()));
    GapSource<E> source =
        selectByGapLength(
            new StoredBlockSource<>(ledger, definition.indexer()),
            new OrganizationPeerSource<>(peers.get(), kind, filter));
    return new RunIndex<>(
        runs,
        recent,
        List.of(definition.earlyHeightSource(), source),
        definition.missingInputs(),
        onFatalError);
  }

  /**
   * Copies the runs above the last local one from the other peers, as far as they have them and up
   * to {@code lastHeight}. The index must not be open.
   */
  public <E extends RunEntry<E>> void copyMissingRuns(
      IndexKind kind, RunEntry.Decoder<E> decoder, LongSupplier lastHeight)
      throws IOException, InterruptedException {
    try (RunDirectory<E> runs = openDirectory(kind, decoder, /* maxFilterBytes= */ 0)) {
      new OrganizationPeerSource<E>(peers.get(), kind, (_, _) -> true)
          .copyLaterRuns(runs, lastHeight);
    }
  }

  private <E extends RunEntry<E>> RunDirectory<E> openDirectory(
      IndexKind kind, RunEntry.Decoder<E> decoder, long maxFilterBytes) throws IOException {
    return new RunDirectory<>(
        fileSystem,
        dataDirectory.resolve(kind.getDirectoryName()),
        new IndexOwner(kind, networkId, organizationId),
        decoder,
        maxFilterBytes);
  }

  /** Blocks are about 70 times the size of a run for the same heights, but need no other peer. */
  private static <E extends RunEntry<E>> GapSource<E> selectByGapLength(
      GapSource<E> blockSource, GapSource<E> peerSource) {
    return (gap, runs) ->
        gap.last() - gap.first() < 4 * RecentEntries.MAX_TABLE_BLOCKS
            ? blockSource.fillGap(gap, runs) || peerSource.fillGap(gap, runs)
            : peerSource.fillGap(gap, runs) || blockSource.fillGap(gap, runs);
  }
}
