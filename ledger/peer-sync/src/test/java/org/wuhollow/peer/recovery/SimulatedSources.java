package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** The rest of the network: one intact ledger, behind a link that can fail at any block. */
final class SimulatedSources implements RecoverySources, AutoCloseable {
  final TestChain chain = new TestChain();
  final List<TestTransaction> transactions = new ArrayList<>();
  final TestLedger ledger;

  /** The link fails after this many more blocks. */
  long remainingBlockCount = Long.MAX_VALUE;

  int updateRequestCount;

  private final FileSystem peerDisk;
  private final int organizationPeerCount;

  SimulatedSources(FileSystem peerDisk, int organizationPeerCount) throws IOException {
    this.peerDisk = peerDisk;
    this.organizationPeerCount = organizationPeerCount;
    var disk = new InMemoryFileSystem();
    ledger =
        new TestLedger(
            chain,
            disk,
            Path.of("/source"),
            StateStores.createFactory(disk, Path.of("/state"), 1 << 22, 0));
  }

  void appendBlocks(int count) throws Exception {
    for (int i = 0; i < count; i++) {
      long height = chain.getHeight() + 1;
      transactions.add(new TestTransaction(0, height).addWrite("open/" + height % 7, height));
      chain.appendTransactions(transactions.getLast());
    }
    ledger.catchUp();
  }

  boolean isReachable() {
    return remainingBlockCount > 0;
  }

  @Override
  public int getNetworkPeerCount() {
    return chain.getGenesis().getPeers().size();
  }

  @Override
  public int getOrganizationPeerCount() {
    return organizationPeerCount;
  }

  @Override
  public void learnConfiguration(Ledger openLedger) {
    updateRequestCount++;
  }

  @Override
  public Optional<LedgerDescription> describeOwnOrganization(long committedHeight) {
    return Optional.of(
            LedgerDescription.newBuilder().setIsReady(true).setHeight(chain.getHeight()).build())
        .filter(_ -> isReachable() && organizationPeerCount > 1);
  }

  @Override
  public boolean hasHolder(long firstHeight, long lastHeight) {
    return true;
  }

  @Override
  public boolean hasTrustedHolder(long firstHeight, long lastHeight) {
    return isReachable();
  }

  @Override
  public Optional<BlockSummary> findConfirmedSummary(long height) {
    return ledger.get().findBlock(height).filter(_ -> isReachable()).map(BlockSummaries::summarize);
  }

  @Override
  public Hash fetchChainHash(StagedSnapshot staged, long height) throws IOException {
    return BlockLinks.computeHash(sendBlock(height));
  }

  @Override
  public BlockSupplier createBlockSupplier(Ledger openLedger) {
    return (firstHeight, lastHeight, consumer) -> {
      for (long height = firstHeight; height <= lastHeight; height++) {
        consumer.acceptBlock(sendBlock(height));
      }
    };
  }

  @Override
  public long stageSnapshot(
      long committedHeight, long firstHeight, SnapshotDownload.Observer observer)
      throws IOException {
    long height = chain.getHeight();
    var encoder = new ChunkEncoder();
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      assertThat(encoder.encodeChunk(snapshot, 0, ByteString.fromHex("00"))).isNull();
    }
    var manifest =
        SnapshotManifest.newBuilder()
            .setFormatVersion(PinnedSnapshot.FORMAT_VERSION)
            .setNetworkId(chain.getGenesis().getNetworkId().toByteString())
            .setHeight(height)
            .setCommitHash(sendBlock(height).getCommitHash())
            .addStateChunkHashes(encoder.computeHash().toByteString());
    for (long next = ledger.get().getFirstWindowHeight(height); next <= height; next++) {
      manifest.addWindowBlocks(BlockSummaries.summarize(ledger.get().readBlock(next)));
    }
    Path directory = StagedSnapshot.getDirectory(SimulatedDisks.DATA);
    ChunkFiles chunks = StagedSnapshot.resetDirectory(peerDisk, directory);
    try (var staged = StagedSnapshot.create(peerDisk, directory, manifest.build(), chunks)) {
      staged.writeChunk(0, encoder.copyBytes());
      while (staged.getNextWindowHeight() <= height) {
        staged.appendWindowBlock(sendBlock(staged.getNextWindowHeight()));
      }
      staged.markComplete();
    }
    return height;
  }

  @Override
  public long resumeSnapshot(long committedHeight, SnapshotDownload.Observer observer) {
    return 0;
  }

  @Override
  public void downloadInitialState() {
    throw new AssertionError("the genesis names no initial state");
  }

  @Override
  public void closeConnections() {}

  @Override
  public void close() throws IOException {
    ledger.close();
  }

  private StoredBlock sendBlock(long height) throws SourcesUnavailableException {
    if (!isReachable()) {
      throw new SourcesUnavailableException("the simulated link is down");
    }
    remainingBlockCount--;
    return ledger.get().readBlock(height);
  }
}
