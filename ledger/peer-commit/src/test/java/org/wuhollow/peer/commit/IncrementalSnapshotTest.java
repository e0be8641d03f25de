package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.peer.state.ChunkDecoder;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.ByteMutator;

/** Applies the changes from height 2 on, a deletion among them, to a ledger that is behind. */
class IncrementalSnapshotTest {
  private final TestChain chain = new TestChain();
  private final SnapshotManifest.Builder manifest = SnapshotManifest.newBuilder();
  private final ChunkEncoder encoder = new ChunkEncoder();
  private TestLedger source;
  private TestLedger target;

  @BeforeEach
  void createSnapshot(@TempDir Path directory) throws Exception {
    // Its memtable is never flushed, so no merge drops the deletion.
    StateStoreFactory sourceStore =
        StateStores.createFactory(LocalFileSystem.INSTANCE, directory.resolve("state"), 1 << 26, 0);
    source =
        new TestLedger(chain, LocalFileSystem.INSTANCE, directory.resolve("source"), sourceStore);
    target = TestLedger.openOnDisk(chain, directory.resolve("target"));
    source.commit(
        new TestTransaction(0, 9)
            .addWrite("open/a", 1)
            .addWrite("open/b", 2)
            .addWrite("open/c", 3));
    source.commit(new TestTransaction(1, 9).addDelta("open/a", 10));
    target.catchUp();
    target.close();
    source.commit(new TestTransaction(2, 9).addDelta("open/a", 100).addDelete("open/b"));
    try (LedgerSnapshot snapshot = source.get().acquireSnapshot()) {
      assertThat(encoder.encodeChunk(snapshot, 2, ByteString.fromHex("00"))).isNull();
    }
    manifest
        .setFormatVersion(PinnedSnapshot.FORMAT_VERSION)
        .setFirstHeight(2)
        .setHeight(3)
        .setRowCount(2)
        .setBaseCommitHash(source.get().readBlock(1).getCommitHash())
        .setCommitHash(source.get().readBlock(3).getCommitHash())
        .addWindowBlocks(BlockSummaries.summarize(source.get().readBlock(3)));
  }

  @AfterEach
  void closeLedgers() throws IOException {
    source.close();
    target.close();
  }

  @Test
  void repeatedInstallationGivesTheSourcesState() throws Exception {
    installSnapshot();
    installSnapshot();

    target.reopen();
    assertThat(target.get().getHeight()).isEqualTo(3);
    assertThat(listRows(target)).hasSize(2).isEqualTo(listRows(source));
  }

  @Test
  void snapshotThatDoesNotContinueTheStateChangesNothing() throws Exception {
    manifest.setBaseCommitHash(manifest.getCommitHash());
    assertThatThrownBy(this::installSnapshot)
        .hasMessageContaining("another commit hash at height 1");
    manifest.setFirstHeight(4);
    assertThatThrownBy(this::installSnapshot).hasMessageContaining("the state is at height 2");

    target.reopen();
    assertThat(target.get().getHeight()).isEqualTo(2);
    assertThat(target.readInteger("open/a")).isEqualTo(11);
  }

  /** The snapshot's signers can give any chunk a correct hash. */
  @ParameterizedTest
  @MethodSource("listFuzzSeeds")
  void mutatedChunkIsInstalledOrRefusedAndTheLedgerReachesTheHead(int seed) throws Exception {
    boolean isRefused = false;
    try {
      installChunk(new ByteMutator(new SplittableRandom(seed)).mutateBytes(encoder.copyBytes()));
    } catch (MalformedDataException e) {
      isRefused = true;
    }
    target.reopen();
    target.catchUp();

    assertThat(target.get().getHead().commitHash()).isEqualTo(source.get().getHead().commitHash());
    assertThat(listRows(target))
        .extracting(StateRow::stateKey)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(StateKeys::compare);
    if (isRefused) {
      assertThat(listRows(target)).isEqualTo(listRows(source));
    }
  }

  static IntStream listFuzzSeeds() {
    return IntStream.range(0, ByteMutator.scaleIterationCount(20));
  }

  private void installSnapshot() throws IOException {
    installChunk(encoder.copyBytes());
  }

  private void installChunk(ByteString chunk) throws IOException {
    SnapshotInstaller.installSnapshot(
        target.createEnvironment(),
        manifest.build(),
        source.get()::readBlock,
        sink -> new ChunkDecoder(ChunkDecoder.Format.CHANGES).decodeChunk(chunk, sink));
  }

  private static List<StateRow> listRows(TestLedger ledger) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return snapshot.scan(ByteString.EMPTY, StateKeys.createUpperBound(0xff), 100);
    }
  }
}
