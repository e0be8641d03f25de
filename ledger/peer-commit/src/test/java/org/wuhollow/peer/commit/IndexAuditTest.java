package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;

/** Audits the duplicate and status index files that the peer's own code writes. */
class IndexAuditTest {
  @TempDir Path peer;

  @BeforeEach
  void writeIntactIndexes() throws Exception {
    writeLedger(peer, 0);
    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"duplicate-index, .decisions", "duplicate-index, .tables", "status-index, .idx"})
  void damagedFileGetsAWarning(String directoryName, String suffix) throws IOException {
    Path file = listFiles(peer, directoryName, suffix).getFirst();
    byte[] content = Files.readAllBytes(file);
    byte[] truncatedContent = Arrays.copyOf(content, content.length - 1);
    content[content.length * 3 / 4] ^= 1;

    for (byte[] damagedContent : List.of(content, truncatedContent)) {
      Files.write(file, damagedContent);
      AuditReport report = runAudit();
      assertThat(report.failures()).isEmpty();
      assertThat(report.warnings()).singleElement().asString().contains(file + " is damaged");
    }
  }

  @ParameterizedTest
  @CsvSource({"duplicate-index, .decisions", "status-index, .idx"})
  void indexOfAnotherLedgerFails(String directoryName, String suffix, @TempDir Path otherPeer)
      throws Exception {
    writeLedger(otherPeer, 1_000);
    for (Path file : listFiles(otherPeer, directoryName, suffix)) {
      Files.copy(
          file, peer.resolve(otherPeer.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(runAudit().failures()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void indexesOfRandomBlocksPassAfterRestartsAndRebuilds(long seed, @TempDir Path otherPeer)
      throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(1);
    Files.write(otherPeer.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    var generator = new RandomBlockGenerator(chain, seed);
    generator.disableDelegations();
    List<String> rebuiltDirectories = List.of("status-index", "duplicate-index", "state");
    try (TestLedger ledger = TestLedger.openOnDisk(chain, otherPeer.resolve("data"))) {
      for (int round = 0; round < 9; round++) {
        if (round == 3 || round == 6) {
          chain.appendUpdate(next -> next.setRulesVersion(next.getRulesVersion() + 1));
        }
        generator.appendBlocks(15, ledger);
        assertThat(Auditor.audit(AuditOptions.of(otherPeer)).failures()).isEmpty();
        ledger.close();
        LocalFileSystem.INSTANCE.deleteRecursively(
            otherPeer.resolve("data").resolve(rebuiltDirectories.get(round % 3)));
        ledger.reopen();
      }
    }

    assertThat(listFiles(otherPeer, "status-index", ".idx")).isNotEmpty();
    assertThat(Auditor.audit(AuditOptions.of(otherPeer)).failures()).isEmpty();
  }

  /** A field is an offset in the payload; the tables begin at 96. */
  @ParameterizedTest
  @CsvSource({"secret, 44, 1", "last_position, 68, 1", "min_expiry, 76, 16", "max_expiry, 84, 14"})
  void duplicateIndexWithAFalseSummaryFails(String field, int offset, long value)
      throws IOException {
    var file =
        new AtomicFile(
            LocalFileSystem.INSTANCE, listFiles(peer, "duplicate-index", ".tables").getFirst());
    file.write(ByteBuffer.wrap(file.read().orElseThrow()).putLong(offset, value).array());

    assertThat(runAudit().failures())
        .as(field)
        .singleElement()
        .asString()
        .contains("duplicate-index");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void lookupTableWithoutOneEntryFails(int tableIndex) throws IOException {
    var file =
        new AtomicFile(
            LocalFileSystem.INSTANCE, listFiles(peer, "duplicate-index", ".tables").getFirst());
    ByteBuffer payload = ByteBuffer.wrap(file.read().orElseThrow());
    int offset = 96 + tableIndex * (payload.limit() - 96) / 2;
    while (payload.getInt(offset) == 0) {
      offset += Integer.BYTES;
    }
    file.write(payload.putInt(offset, 0).array());

    assertThat(runAudit().failures()).singleElement().asString().contains("the lookup tables of");
  }

  /** The subject is at offset 40 of a decision, the reference at 45, and the checksum at 65. */
  @ParameterizedTest
  @CsvSource({"43, 44, 1", "45, 65, 0"})
  void decisionWithAFalseSubjectOrReferenceFails(int startOffset, int endOffset, byte value)
      throws IOException {
    Path file = listFiles(peer, "duplicate-index", ".decisions").getFirst();
    byte[] content = Files.readAllBytes(file);
    Arrays.fill(content, startOffset, endOffset, value);
    ByteBuffer.wrap(content).putInt(65, Checksums.computeCrc32c(content, 0, 65));
    Files.write(file, content);

    assertThat(runAudit().failures()).singleElement().asString().contains(file + " differ");
  }

  private AuditReport runAudit() throws IOException {
    return Auditor.audit(AuditOptions.of(peer));
  }

  /** A transaction's ID depends on its salt, but not on its writes. */
  private static void writeLedger(Path directory, int firstSalt) throws Exception {
    var chain = new TestChain();
    Files.write(directory.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory.resolve("data"))) {
      for (int height = 1; height <= 10; height++) {
        ledger.commit(
            IntStream.range(10 * height, 10 * height + 10)
                .mapToObj(
                    number ->
                        new TestTransaction(firstSalt + number, 15)
                            .setReference("reference" + number)
                            .addWrite("open/a" + number, 1))
                .toArray(TestTransaction[]::new));
      }
      waitUntil(
          "the indexes are saved",
          () ->
              !listFiles(directory, "status-index", ".idx").isEmpty()
                  && !listFiles(directory, "duplicate-index", ".tables").isEmpty());
    }
  }

  private static List<Path> listFiles(Path peerDirectory, String directoryName, String suffix) {
    Path directory = peerDirectory.resolve("data").resolve(directoryName);
    return Stream.of(directory.toFile().list((_, name) -> name.endsWith(suffix)))
        .sorted()
        .map(directory::resolve)
        .toList();
  }
}
