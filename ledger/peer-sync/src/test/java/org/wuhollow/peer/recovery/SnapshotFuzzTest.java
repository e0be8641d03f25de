package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateRecord;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.testsupport.PayloadMutator;

/** Mutates a snapshot behind its hashes, as its signers or the author of a backup could. */
class SnapshotFuzzTest {
  private static final Path DIRECTORY = Path.of("/snapshot");

  enum Part {
    MANIFEST,
    CHUNK,
    WINDOW
  }

  private final Random random = new Random(1);
  private final ByteMutator mutator = new ByteMutator(random);
  private final TestChain chain = new TestChain();
  private final List<StoredBlock> blocks = new ArrayList<>();
  private final SnapshotManifest.Builder validManifest = SnapshotManifest.newBuilder();

  @BeforeEach
  void createSnapshot() throws Exception {
    try (TestLedger source = TestLedger.openInMemory(chain)) {
      source.commit(new TestTransaction(1, 10).addWrite("open/a", 1));
      chain.appendWindowUpdate(25);
      source.commit(new TestTransaction(2, 10).addWrite("open/b", 1));
      LongStream.rangeClosed(1, 3).mapToObj(source.get()::readBlock).forEach(blocks::add);
      validManifest
          .setFormatVersion(1)
          .setHeight(3)
          .setNetworkId(chain.getGenesis().getNetworkId().toByteString())
          .setCommitHash(blocks.getLast().getCommitHash())
          .addAllConfigurationUpdates(source.get().listOrderedUpdates(1))
          .addAllWindowBlocks(blocks.stream().map(BlockSummaries::summarize).toList());
    }
  }

  @ParameterizedTest
  @EnumSource
  void snapshotIsInstalledOrRefusedAndTheLedgerReachesTheHead(Part part) throws Exception {
    int refusalCount = 0;
    int iterationCount = ByteMutator.scaleIterationCount(50);
    for (int i = 0; i < iterationCount; i++) {
      var disk = new InMemoryFileSystem();
      try (var target =
          new TestLedger(
              chain,
              disk,
              TestLedger.IN_MEMORY_DIRECTORY,
              StateStores.createFactory(disk, Path.of("/state"), 128 << 10, 0))) {
        target.close();
        stageSnapshot(disk, i == 0 ? null : part);
        refusalCount += tryToInstall(target.createEnvironment()) ? 0 : 1;

        target.reopen();
        target.catchUp();

        assertThat(target.get().getHead().commitHash().toByteString())
            .isEqualTo(validManifest.getCommitHash());
        assertThat(target.get().getConfiguration().getHash())
            .isEqualTo(chain.getConfiguration().getHash());
        try (LedgerSnapshot snapshot = target.get().acquireSnapshot()) {
          assertThat(snapshot.scan(ByteString.EMPTY, StateKeys.createUpperBound(0xff), 100))
              .extracting(StateRow::stateKey)
              .doesNotHaveDuplicates()
              .isSortedAccordingTo(StateKeys::compare);
        }
      } catch (IOException e) {
        // Only the download verifies a block's payloads. Later damage is that of the block log.
        assertThat(part).isEqualTo(Part.WINDOW);
        assertThat(e).hasMessageContaining("/peer/blocks");
      }
    }
    assertThat(refusalCount).isStrictlyBetween(0, iterationCount);
  }

  private static boolean tryToInstall(LedgerEnvironment environment) throws IOException {
    try (StagedSnapshot staged =
        StagedSnapshot.open(environment.fileSystem(), DIRECTORY).orElse(null)) {
      if (staged == null || !staged.isMarkedComplete()) {
        return false;
      }
      staged.install(environment, new RecoveryProgress(), /* store= */ null);
      return true;
    } catch (DamagedFileException | UnsupportedVersionException e) {
      assertThat(e).hasMessageContaining(DIRECTORY.toString());
      return false;
    }
  }

  private void stageSnapshot(InMemoryFileSystem disk, Part mutatedPart) throws IOException {
    ChunkFiles files = StagedSnapshot.resetDirectory(disk, DIRECTORY);
    SnapshotManifest.Builder manifest =
        validManifest.clone().setFormatVersion(1 + random.nextInt(2));
    for (String key : List.of("open/a", "open/b")) {
      var row =
          new StateRow(
              TestTransaction.createKey(key),
              new StateEntry(1, OrganizationSet.of(1), IntegerValues.encode(1)));
      ByteString chunk = encodeChunk(row, manifest.getFormatVersion());
      if (mutatedPart == Part.CHUNK && random.nextBoolean()) {
        chunk = mutator.mutateBytes(chunk);
      }
      ByteString hash = StateChunk.computeHash(chunk).toByteString();
      files.writeChunk(manifest.getStateChunkHashesCount(), hash, chunk);
      manifest.addStateChunkHashes(hash);
    }
    try (StagedSnapshot staged = StagedSnapshot.create(disk, DIRECTORY, manifest.build(), files)) {
      blocks.forEach(staged::appendWindowBlock);
      staged.markComplete();
    }
    if (mutatedPart == Part.MANIFEST) {
      new AtomicFile(disk, DIRECTORY.resolve("manifest"))
          .write(mutateField(manifest.build()).toByteArray());
    } else if (mutatedPart == Part.WINDOW) {
      new PayloadMutator(random).mutateLogRecord(disk, DIRECTORY.resolve("window"));
    }
  }

  private static ByteString encodeChunk(StateRow row, int formatVersion) {
    if (formatVersion == 1) {
      var builder = new StateChunk.Builder();
      builder.add(
          new StateRecord(row.stateKey(), 1, row.entry().storedGuards(), row.entry().value()));
      return builder.build().bytes();
    }
    var encoder = new ChunkEncoder();
    encoder.encodeChunk(
        (startKey, _, _) -> startKey.equals(row.stateKey()) ? List.of(row) : List.of(),
        0,
        row.stateKey());
    return encoder.copyBytes();
  }

  /** Selects among the fields, since the updates have most of the bytes. */
  private ByteString mutateField(SnapshotManifest manifest) {
    var fields = List.copyOf(manifest.getAllFields().keySet());
    var field = fields.get(random.nextInt(fields.size()));
    ByteString encodedField =
        SnapshotManifest.newBuilder()
            .setField(field, manifest.getField(field))
            .build()
            .toByteString();
    return manifest.toBuilder()
        .clearField(field)
        .build()
        .toByteString()
        .concat(random.nextInt(8) == 0 ? ByteString.EMPTY : mutator.mutateBytes(encodedField));
  }
}
