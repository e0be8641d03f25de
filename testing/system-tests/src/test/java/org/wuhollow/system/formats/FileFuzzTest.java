package org.wuhollow.system.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.PayloadMutator;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;

/** Mutates the files of a fixture. Each reader gives the stored content or its documented error. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0-raft.zip.xz", "0.2.0-raft.zip.xz"})
final class FileFuzzTest {
  private final ByteMutator mutator = new ByteMutator(new Random(1));

  @Parameter private String archiveName;
  @TempDir private Path directory;
  private Fixture fixture;

  @BeforeEach
  void unpackFixture() throws IOException {
    fixture = Fixture.unpackArchive(Fixture.ARCHIVE_DIRECTORY.resolve(archiveName), directory);
  }

  @Test
  void mutatedFileOfANodeIsRefusedByName() throws IOException {
    NodeDirectory node = fixture.getCluster().getNode(Fixture.SORTED_RUNS_PEER);
    NetworkConfiguration genesis = node.loadGenesisConfiguration();

    assertRefusedByName(node.getSettingsFile(), node::loadSettings);
    assertRefusedByName(node.getSigningKeyFile(), node::loadSigningKey);
    assertRefusedByName(
        node.getCredentialFile(),
        () -> TlsCredential.read(node.getCredentialFile()).getOrganizationName());
    assertRefusedByName(
        node.getGenesisApprovalFile(), () -> node.loadApprovedConfiguration(genesis));
    assertRefusedByName(
        node.path().resolve(UpdatesFile.FILE_NAME),
        () -> UpdatesFile.applyUpdates(node.path(), genesis));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "initial-state.bin",
        "nodes/bank1-peer1/initial-state.bin",
        "nodes/bank1-peer1/data/blocks/00000000000000000001.log"
      })
  void auditReportsEveryMutation(String name) throws IOException {
    Path network = fixture.getCluster().path();
    Path file = network.resolve(name);
    ByteString original = ByteString.copyFrom(Files.readAllBytes(file));

    fuzzFile(
        file,
        10,
        mutated -> {
          AuditReport audit = Auditor.audit(AuditOptions.of(network));
          assertThat(audit.failures().isEmpty()).isEqualTo(mutated.equals(original));
        },
        IOException.class);
  }

  @Test
  void summaryReportsEveryMutationOfTheInitialState() throws IOException {
    Path nodes = fixture.getCluster().path().resolve("nodes");
    Path file = nodes.resolve("bank1-peer1/initial-state.bin");
    ByteString original = ByteString.copyFrom(Files.readAllBytes(file));
    Path summary = directory.resolve("summary.json");
    AuditOptions options =
        AuditOptions.of(nodes.resolve("trader1-peer1")).withSummaryFiles(List.of(summary));

    fuzzFile(
        file,
        5,
        mutated -> {
          Auditor.writeSummary(nodes.resolve("bank1-peer1"), summary);
          assertThat(Auditor.audit(options).failures())
              .hasSize(mutated.equals(original) ? 0 : 1)
              .allMatch(failure -> failure.message().contains("initial-state.bin"));
        },
        IOException.class);
  }

  @Test
  void auditReportsMutatedBlocksWithCorrectChecksums() throws IOException {
    Path blocks = fixture.createLedgerEnvironment(Fixture.SORTED_RUNS_PEER).getBlockDirectory();
    Path original = directory.resolve("original-blocks");
    Fixture.copyFiles(blocks, original);
    var payloadMutator = new PayloadMutator(new Random(1));
    int reportedCount = 0;
    int iterationCount = ByteMutator.scaleIterationCount(10);

    for (int i = 0; i < iterationCount; i++) {
      payloadMutator.mutateLogRecord(LocalFileSystem.INSTANCE, blocks);
      reportedCount +=
          Auditor.audit(AuditOptions.of(fixture.getCluster().path())).failures().isEmpty() ? 0 : 1;
      LocalFileSystem.INSTANCE.deleteRecursively(blocks);
      Fixture.copyFiles(original, blocks);
    }

    // A few mutations give another encoding of the same block.
    assertThat(reportedCount).isGreaterThanOrEqualTo(iterationCount * 9 / 10);
  }

  @Test
  void mutatedStatusIndexNeverGivesAWrongStatus() throws IOException {
    Fixture.Expectation expected = fixture.readExpectation();
    Hash id = Hash.fromHex(expected.firstDepositId());
    Path file =
        Fixture.listFiles(
                fixture.createLedgerEnvironment(Fixture.SORTED_RUNS_PEER).getStatusIndexDirectory())
            .getFirst();
    Set<TransactionStatus.State> states = new HashSet<>();

    fuzzFile(
        file,
        30,
        _ -> {
          try (Ledger ledger =
              Ledger.open(fixture.createLedgerEnvironment(Fixture.SORTED_RUNS_PEER))) {
            states.add(ledger.getTransactionStatus(id, 0, expected.height()).getState());
          }
        });

    assertThat(states)
        .containsOnly(TransactionStatus.State.DECIDED, TransactionStatus.State.UNKNOWN);
  }

  @Test
  void mutatedStateStoreGivesTheStoredRowsOrIsDamaged() throws IOException {
    Path state =
        fixture.getCluster().getNode(Fixture.ROCKSDB_PEER).getDataDirectory().resolve("state");
    Path original = directory.resolve("original-state");
    Fixture.copyFiles(state, original);
    List<StateRow> expectedRows = readRows(Fixture.ROCKSDB_PEER);

    for (Path file : Fixture.listFiles(original)) {
      fuzzFile(
          file,
          3,
          _ -> {
            LocalFileSystem.INSTANCE.deleteRecursively(state);
            Fixture.copyFiles(original, state);
            assertThat(readRows(Fixture.ROCKSDB_PEER)).as("%s", file).isEqualTo(expectedRows);
          },
          StateDamagedException.class);
    }
  }

  private List<StateRow> readRows(String peerName) throws IOException {
    try (Ledger ledger = Ledger.open(fixture.createLedgerEnvironment(peerName));
        LedgerSnapshot snapshot = ledger.acquireSnapshot()) {
      return snapshot.scan(ByteString.fromHex("00"), ByteString.fromHex("ffff"), 100_000);
    }
  }

  private void assertRefusedByName(Path file, Callable<?> reader) throws IOException {
    List<String> messages = new ArrayList<>();
    fuzzFile(
        file,
        300,
        _ -> {
          try {
            reader.call();
          } catch (IOException | UnsupportedVersionException e) {
            messages.add(e.getMessage());
          }
        });
    assertThat(messages)
        .isNotEmpty()
        .filteredOn(message -> !message.contains(file.toString()))
        .isEmpty();
  }

  private void fuzzFile(
      Path file, int quickCount, ByteMutator.Target target, Class<?>... documentedErrors)
      throws IOException {
    byte[] original = Files.readAllBytes(file);
    mutator.countRefusals(
        ByteString.copyFrom(original),
        quickCount,
        mutated -> {
          Files.write(file, mutated.toByteArray());
          target.acceptBytes(mutated);
        },
        documentedErrors);
    Files.write(file, original);
  }
}
