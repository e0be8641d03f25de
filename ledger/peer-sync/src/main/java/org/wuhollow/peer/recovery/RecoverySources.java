package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.LedgerDescription;

/**
 * Everything that recovery asks of other nodes, which a simulation replaces. The results are
 * verified. A download throws {@link SourcesUnavailableException} if too few nodes supply it.
 */
interface RecoverySources {
  /** Returns the number of peers in the known configuration, this one included. */
  int getNetworkPeerCount();

  /** Returns 0 while the known configuration does not have this peer. */
  int getOrganizationPeerCount();

  /** Follows the updates that this peer has missed. {@code ledger} is null while it is closed. */
  void learnConfiguration(@Nullable Ledger ledger) throws InterruptedException;

  /** Returns what a ready peer of the same organization reports. */
  Optional<LedgerDescription> describeOwnOrganization(long committedHeight)
      throws InterruptedException;

  /** Returns whether any peer claims to hold the range. */
  boolean hasHolder(long firstHeight, long lastHeight) throws InterruptedException;

  /** Returns whether so many peers claim to hold the range that one of them does. */
  boolean hasTrustedHolder(long firstHeight, long lastHeight) throws InterruptedException;

  Optional<BlockSummary> findConfirmedSummary(long height) throws InterruptedException;

  /** As {@link SnapshotChain#getHash}. */
  Hash fetchChainHash(StagedSnapshot staged, long height) throws IOException, InterruptedException;

  /** {@code ledger} is null while it is closed. Otherwise its live blocks have priority. */
  BlockSupplier createBlockSupplier(@Nullable Ledger ledger);

  /** As {@link SnapshotDownload#stageSnapshot}. */
  long stageSnapshot(long committedHeight, long firstHeight, SnapshotDownload.Observer observer)
      throws IOException, InterruptedException;

  /** As {@link SnapshotDownload#resumeSnapshot}. */
  long resumeSnapshot(long committedHeight, SnapshotDownload.Observer observer)
      throws IOException, InterruptedException;

  void downloadInitialState() throws IOException, InterruptedException;

  /** A later call opens its connection again. */
  void closeConnections();
}
