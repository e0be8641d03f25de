package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.peer.commit.Savepoint;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.state.RowScanner;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.runs.SortedRunStateStoreFactory;
import org.wuhollow.storage.LocalFileSystem;

/** Audits the state store that a peer's own code has written. */
class StateStoreAuditTest {
  private final TestChain chain = TestChain.createWithRulesVersion(3);
  @TempDir Path peer;
  @TempDir Path otherHost;
  @TempDir Path checkpoint;

  @BeforeEach
  void commitBlocks() throws Exception {
    var generator = new RandomBlockGenerator(chain, 1);
    generator.disableDelegations();
    for (Path directory : List.of(peer, otherHost)) {
      Files.write(directory.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
      Files.writeString(
          directory.resolve("node.yaml"), "role: peer\nname: " + directory.getFileName());
      try (TestLedger ledger = TestLedger.openOnDisk(chain, directory.resolve("data"))) {
        if (chain.getHeight() == 0) {
          generator.appendBlocks(20, ledger);
        }
        ledger.catchUp();
      }
    }
    assertThat(runAudits()).allMatch(AuditReport::isPassed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "version", "guards", "missing", "surplus"})
  void wrongRowBehindRightChecksumsFails(String defect) throws IOException {
    rewriteStore(_ -> {});
    assertThat(runAudits()).allMatch(AuditReport::isPassed);

    rewriteStore(
        rows -> {
          ByteString key = rows.lastKey();
          StateEntry entry = rows.get(key);
          switch (defect) {
            case "value" ->
                rows.put(
                    key,
                    new StateEntry(
                        entry.version(),
                        entry.storedGuards(),
                        ByteString.copyFrom(new byte[3_000])));
            case "version" -> rows.put(key, new StateEntry(1, entry.storedGuards(), entry.value()));
            case "guards" ->
                rows.put(
                    key, new StateEntry(entry.version(), OrganizationSet.of(99), entry.value()));
            case "missing" -> rows.remove(key);
            default -> rows.put(key.concat(key), entry);
          }
        });

    assertEveryAuditFails("differs from the re-validated");
  }

  @ParameterizedTest
  @ValueSource(strings = {".keys", ".values", "manifest-2"})
  void damagedOrMissingFileFails(String suffix) throws IOException {
    rewriteStore(_ -> {});
    Path file =
        peer.resolve("data/state")
            .toFile()
            .listFiles((_, name) -> name.endsWith(suffix))[0]
            .toPath();
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertEveryAuditFails(suffix + " fails its checksum");

    Files.delete(file);
    assertEveryAuditFails(suffix + " is missing");
  }

  @Test
  void comparesTheSummaryOfAStateAtEveryHeight(@TempDir Path host) throws Exception {
    Files.copy(peer.resolve("genesis.bin"), host.resolve("genesis.bin"));
    List<Path> summaries = new ArrayList<>();
    for (int height = 1; height <= chain.getHeight(); height++) {
      Files.writeString(host.resolve("node.yaml"), "role: peer\nname: peer" + height);
      try (TestLedger ledger = TestLedger.openOnDisk(chain, host.resolve("data"))) {
        ledger.catchUpTo(height);
      }
      summaries.add(host.resolve(height + ".json"));
      Auditor.writeSummary(host, summaries.getLast());
      assertThat(summaries.getLast()).content().contains("\"height\":" + height + ",\"digest\"");
    }
    Path wrongSummary = summaries.get(9);
    Files.writeString(
        wrongSummary, Files.readString(wrongSummary).replace("\"digest\":\"", "\"digest\":\"0"));

    assertThat(
            Auditor.audit(
                    AuditOptions.of(otherHost).withSummaryFiles(summaries).withMaxPassHeapBytes(1))
                .failures())
        .singleElement()
        .hasToString("peer peer10: block 10: its state differs from the re-validated one");
  }

  @Test
  void logThatEndsBelowTheStateFails() throws IOException {
    File[] files = peer.resolve("data/blocks").toFile().listFiles();
    Arrays.sort(files);
    Files.delete(files[files.length - 1].toPath());
    Files.delete(files[files.length - 2].toPath());

    assertEveryAuditFails("the log must reach block " + chain.getHeight());
  }

  private void rewriteStore(Consumer<NavigableMap<ByteString, StateEntry>> change)
      throws IOException {
    var factory =
        new SortedRunStateStoreFactory(
            LocalFileSystem.INSTANCE,
            peer.resolve("data/state"),
            1 << 26,
            1 << 26,
            bytes -> Savepoint.decode(bytes).height());
    NavigableMap<ByteString, StateEntry> rows =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    byte[] savepoint;
    try (StateStore store = factory.open().orElseThrow();
        StateSnapshot snapshot = store.createSnapshot()) {
      savepoint = store.getSavepoint();
      snapshot.visitRows(
          RowScanner.WHOLE_STATE,
          ByteString.EMPTY,
          row -> rows.put(row.copyKey(), row.copyEntry()) == null);
    }
    change.accept(rows);
    factory.create(sink -> rows.forEach(sink::addRow), savepoint).close();
  }

  private void assertEveryAuditFails(String expectedMessage) throws IOException {
    assertThat(runAudits())
        .allSatisfy(report -> assertThat(report.failures()).asString().contains(expectedMessage));
  }

  /** Audits the peer from the genesis, from a checkpoint, and by its summary. */
  private List<AuditReport> runAudits() throws IOException {
    Path summary = otherHost.resolve("summary.json");
    Auditor.writeSummary(peer, summary);
    return List.of(
        Auditor.audit(AuditOptions.of(peer)),
        Auditor.audit(AuditOptions.of(peer).withCheckpointDirectory(checkpoint)),
        Auditor.audit(AuditOptions.of(otherHost).withSummaryFiles(List.of(summary))));
  }
}
