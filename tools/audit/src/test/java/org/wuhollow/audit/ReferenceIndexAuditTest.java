package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

class ReferenceIndexAuditTest extends AuditTestBase {
  private static final int PAGE_BYTES = 4_096;

  @Test
  void holderThatTheBlocksLackFails() throws IOException {
    Path directory = Files.createDirectory(storePeer("only").resolveSibling("reference-index"));
    writeRun(directory, 0);
    assertThat(runAudit().failures()).isEmpty();

    writeRun(directory, 1);

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .contains("its reference index differs");
  }

  /** Release 0.2.0 wrote such runs while it caught up under rules version 1. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void holderAboveItsRunPassesOnlyIfItsBlockHasIt(boolean isCorrect) throws IOException {
    var draft =
        network.simulate(TestNetwork.BANK, "deposit_cash owner=buyer account=main amount=1");
    draft.reference = "payment";
    assertThat(network.commit(draft)).containsExactly(ValidityFlag.VALID);
    ByteString key = Digest.compute(Digest.REFERENCE_KEY, ByteString.copyFromUtf8(draft.reference));
    ByteBuffer holder =
        ByteBuffer.allocate(64)
            .put(key.toByteArray(), 0, ReferenceSpan.KEY_BYTES)
            .putLong((((8L << 16) + 1) << 8) | ValidityFlag.VALID_VALUE)
            .putLong(0)
            .put(isCorrect ? draft.transactionId.toByteArray() : new byte[Digest.BYTES]);
    Path directory = Files.createDirectory(storePeer("only").resolveSibling("reference-index"));
    writeRun(
        directory, 1, index -> 1L << ((holder.getLong(8) >>> (6 * index)) & 63), holder.array());
    Path summary = cluster.resolve("summary.json");
    Auditor.writeSummary(cluster, summary);
    AuditReport localReport = runAudit();
    LocalFileSystem.INSTANCE.deleteRecursively(directory);
    AuditReport summaryReport =
        Auditor.audit(AuditOptions.of(cluster).withSummaryFiles(List.of(summary)));

    for (AuditReport report : List.of(localReport, summaryReport)) {
      assertThat(report.failures())
          .hasSize(isCorrect ? 0 : 1)
          .allMatch(failure -> failure.message().contains("its reference index differs"));
    }
  }

  @Test
  void damagedPageFails() throws IOException {
    Path file =
        writeRun(Files.createDirectory(storePeer("only").resolveSibling("reference-index")), 0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[PAGE_BYTES] ^= 1;
    Files.write(file, bytes);

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .endsWith("page 1 fails its checksum");
  }

  @Test
  void filterThatHidesAHolderFails() throws IOException {
    writeRun(Files.createDirectory(storePeer("only").resolveSibling("reference-index")), 1, 0);

    assertThat(runAudit().failures()).singleElement().asString().contains("its filter");
  }

  private static Path writeRun(Path directory, int holderCount) throws IOException {
    // The holder's key is 0, which sets the lowest bit of each word.
    return writeRun(directory, holderCount, holderCount);
  }

  /** Writes the bank's run for blocks 1 to 7. Its holder, if it has one, is in block 3. */
  private static Path writeRun(Path directory, int holderCount, long filterWord)
      throws IOException {
    byte[] holder = ByteBuffer.allocate(64).putLong(16, ((3L << 16) + 1) << 8).array();
    return writeRun(directory, holderCount, _ -> filterWord, holder);
  }

  private static Path writeRun(
      Path directory, int holderCount, IntToLongFunction filterWords, byte[] holder)
      throws IOException {
    int pageCount = 2 + holderCount;
    ByteBuffer run = ByteBuffer.allocate(pageCount * PAGE_BYTES);
    run.put("WHRF".getBytes(UTF_8))
        .putInt(1)
        .putLong(holderCount)
        .putLong(1)
        .put(new byte[32])
        .putInt(TestNetwork.BANK);
    run.put(PAGE_BYTES, holder);
    for (int index = 0; index < 8; index++) {
      run.putLong(
          (pageCount - 1) * PAGE_BYTES + index * Long.BYTES, filterWords.applyAsLong(index));
    }
    for (int page = 0; page < pageCount; page++) {
      var checksum = new CRC32C();
      checksum.update(ByteBuffer.allocate(24).putLong(1).putLong(7).putLong(page).flip());
      checksum.update(run.array(), page * PAGE_BYTES, PAGE_BYTES - 4);
      run.putInt((page + 1) * PAGE_BYTES - 4, (int) checksum.getValue());
    }
    return Files.write(
        directory.resolve("00000000000000000001-00000000000000000007.run"), run.array());
  }
}
