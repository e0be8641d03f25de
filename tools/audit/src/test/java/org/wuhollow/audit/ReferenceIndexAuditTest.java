package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.LocalFileSystem;

class ReferenceIndexAuditTest extends AuditTestBase {

  enum RequestHash {
    CORRECT,
    WRONG,
    UNKNOWN
  }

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

    for (AuditReport report : auditHolders(7, List.of(holder))) {
      assertThat(report.failures())
          .hasSize(isCorrect ? 0 : 1)
          .allMatch(failure -> failure.message().contains("its reference index differs"));
    }
  }

  /** A run that a peer merged from state keys and from blocks has both kinds of holder. */
  @ParameterizedTest
  @CsvSource({
    "CORRECT, CORRECT, 9",
    "UNKNOWN, UNKNOWN, 9",
    "UNKNOWN, CORRECT, 9",
    "CORRECT, UNKNOWN, 9",
    "CORRECT, UNKNOWN, 7",
    "CORRECT, WRONG, 9",
    "UNKNOWN, WRONG, 9",
    "WRONG, UNKNOWN, 9",
    "CORRECT, WRONG, 8"
  })
  void onlyAWrongRequestHashFails(RequestHash first, RequestHash second, long lastHeight)
      throws IOException {
    List<ByteBuffer> holders =
        List.of(commitHolder("first", first), commitHolder("second", second));

    for (AuditReport report : auditHolders(lastHeight, holders)) {
      assertThat(report.failures())
          .hasSize(first == RequestHash.WRONG || second == RequestHash.WRONG ? 1 : 0)
          .allMatch(failure -> failure.message().contains("its reference index differs"));
      assertThat(report.warnings()).isEmpty();
    }
  }

  @Test
  void failedDeltaOfRulesVersion1NeedsNoHolder() throws IOException {
    String command = "withdraw_cash bank=bank account=main amount=400";
    var first = network.simulate(TestNetwork.BANK, command);
    var second = network.simulate(TestNetwork.BANK, command);
    second.reference = "overdraft";
    assertThat(network.commit(first, second))
        .containsExactly(ValidityFlag.VALID, ValidityFlag.DELTA_OUT_OF_BOUNDS);

    for (AuditReport report : auditHolders(8, List.of())) {
      assertThat(report.failures()).isEmpty();
    }
  }

  private ByteBuffer commitHolder(String reference, RequestHash requestHash) {
    var draft =
        network.simulate(TestNetwork.BANK, "deposit_cash owner=buyer account=main amount=1");
    draft.reference = reference;
    assertThat(network.commit(draft)).containsExactly(ValidityFlag.VALID);
    var request = new Encoder();
    request.writeNumbers(TestNetwork.CONTRACT_ID, draft.functionId);
    request.writeList(
        draft.arguments.stream().takeWhile(Objects::nonNull).toList(),
        argument -> {
          request.writeNumbers(argument.length() + 1);
          request.writeRaw(ByteString.copyFromUtf8(argument));
        });
    long correctHash =
        Digest.compute(0x15, request.toByteString()).asReadOnlyByteBuffer().getLong();
    ByteString key = Digest.compute(Digest.REFERENCE_KEY, ByteString.copyFromUtf8(reference));
    long position = ((long) network.blocks.size() << 16) + 1;
    return ByteBuffer.allocate(64)
        .put(key.toByteArray(), 0, ReferenceSpan.KEY_BYTES)
        .putLong((position << 8) | ValidityFlag.VALID_VALUE)
        .putLong(
            switch (requestHash) {
              case CORRECT -> correctHash;
              case WRONG -> correctHash + 1;
              case UNKNOWN -> 0;
            })
        .put(draft.transactionId.toByteArray());
  }

  /** Audits a peer with one run of {@code holders}, directly and by its summary. */
  private List<AuditReport> auditHolders(long lastHeight, List<ByteBuffer> holders)
      throws IOException {
    ByteBuffer page = ByteBuffer.allocate(64 * holders.size());
    holders.stream().map(ByteBuffer::array).sorted(Arrays::compareUnsigned).forEach(page::put);
    Path directory = Files.createDirectory(storePeer("only").resolveSibling("reference-index"));
    writeRun(
        directory,
        lastHeight,
        holders.size(),
        index ->
            holders.stream()
                .mapToLong(holder -> 1L << ((holder.getLong(8) >>> (6 * index)) & 63))
                .reduce(0, (left, right) -> left | right),
        page.array());
    Path summary = cluster.resolve("summary.json");
    Auditor.writeSummary(cluster, summary);
    AuditReport localReport = runAudit();
    LocalFileSystem.INSTANCE.deleteRecursively(directory);
    return List.of(
        localReport, Auditor.audit(AuditOptions.of(cluster).withSummaryFiles(List.of(summary))));
  }

  @Test
  void damagedPageFails() throws IOException {
    Path file =
        writeRun(Files.createDirectory(storePeer("only").resolveSibling("reference-index")), 0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[RunFiles.PAGE_BYTES] ^= 1;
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
    return writeRun(directory, 7, holderCount, _ -> filterWord, holder);
  }

  private static Path writeRun(
      Path directory,
      long lastHeight,
      int holderCount,
      IntToLongFunction filterWords,
      byte[] holder)
      throws IOException {
    return RunFiles.writeRun(directory, "WHRF", 1, lastHeight, holderCount, filterWords, holder);
  }
}
