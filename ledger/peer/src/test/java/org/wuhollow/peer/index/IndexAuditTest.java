package org.wuhollow.peer.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.testsupport.ExpectedFailure;

/** Audits the duplicate, status and report index files that the peer's own code writes. */
class IndexAuditTest {
  @TempDir Path peer;

  @BeforeEach
  void writeIntactIndexes() throws Exception {
    writeLedger(peer, "open/a");
    Path reportIndex = Files.createDirectories(peer.resolve("data/report-index/grain"));
    ChecksummedFile.writeFile(
        reportIndex.resolve("manifest"), ChecksummedFile.createWriter().writeRaw(new byte[70_000]));
    AuditReport report = runAudit();
    assertThat(report.failures()).isEmpty();
    assertThat(report.warnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "duplicate-index, .decisions",
    "duplicate-index, .tables",
    "status-index, .idx",
    "report-index/grain, manifest"
  })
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

  @Test
  @ExpectedFailure("the audit does not compare the entries of a status index with the blocks")
  void statusIndexOfAnotherLedgerFails(@TempDir Path otherPeer) throws Exception {
    writeLedger(otherPeer, "open/b");
    for (Path file : listFiles(otherPeer, "status-index", ".idx")) {
      Files.copy(
          file, peer.resolve(otherPeer.relativize(file)), StandardCopyOption.REPLACE_EXISTING);
    }

    assertThat(runAudit().failures()).isNotEmpty();
  }

  private AuditReport runAudit() throws IOException {
    return Auditor.audit(AuditOptions.of(peer));
  }

  private static void writeLedger(Path directory, String key) throws Exception {
    var chain = new TestChain();
    Files.write(directory.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    try (TestLedger ledger = TestLedger.openOnDisk(chain, directory.resolve("data"))) {
      for (int height = 1; height <= 10; height++) {
        ledger.commit(
            IntStream.range(10 * height, 10 * height + 10)
                .mapToObj(number -> new TestTransaction(number, 15).addWrite(key + number, 1))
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
