package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Times the history checks alone, on 14 generated histories with 0.65 reads per operation. The
 * arguments are {@code write|check DIRECTORY OPERATION_COUNT}.
 */
final class HistoryBenchmark {
  private static final int FILE_COUNT = 14;
  private static final int BLOCK_SIZE = 500;
  private static final ContractDefinition CONTRACT = HistoryCheckerTest.CONTRACT;

  private final Path directory;
  private final int operationCount;
  private long height;

  private HistoryBenchmark(Path directory, int operationCount) {
    this.directory = directory;
    this.operationCount = operationCount;
  }

  static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    Files.write(directory.resolve("genesis.bin"), new byte[0]);
    var benchmark = new HistoryBenchmark(directory, Integer.parseInt(arguments[2]));
    if (arguments[0].equals("write")) {
      IntStream.range(0, FILE_COUNT).parallel().forEach(benchmark::writeHistory);
    } else {
      long startNanos = System.nanoTime();
      int failureCount = benchmark.checkHistories().getFailures().size();
      System.out.println(
          failureCount + " failures in " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
    }
  }

  private Findings checkHistories() throws IOException {
    HistoryChecker checker =
        HistoryChecker.load(
            directory, IntStream.range(0, FILE_COUNT).mapToObj(this::getFile).toList(), _ -> {});
    var findings = new Findings();
    checker.onStart(new StockEqualToHeight(() -> height), findings);
    checker.onConfiguration(Configuration.newBuilder().addContracts(CONTRACT).build());
    for (int number = 0; number < operationCount; number++) {
      height = number / BLOCK_SIZE + 1L;
      var proposal =
          new Proposal(
              1, "b0", 1, 0, createArguments(number), List.of(), createReference(number), 0, 10, 0);
      checker.onTransaction(
          HistoryCheckerTest.createTransaction(
              createId(number),
              proposal,
              ValidityFlag.VALID,
              height,
              number % BLOCK_SIZE,
              HistoryCheckerTest.CHANGED_KEYS));
      if ((number + 1) % BLOCK_SIZE == 0 || number + 1 == operationCount) {
        checker.onBlockEnd(height);
      }
    }
    checker.onFinish(height);
    return findings;
  }

  private void writeHistory(int fileIndex) {
    try (var output = new BufferedOutputStream(Files.newOutputStream(getFile(fileIndex)))) {
      HistoryCheckerTest.writeHeader(ByteString.EMPTY, output);
      for (int number = fileIndex; number < operationCount; number += FILE_COUNT) {
        writeEvents(number, output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeEvents(int number, OutputStream output) throws IOException {
    long height = number / BLOCK_SIZE + 1L;
    int index = number % BLOCK_SIZE;
    var event = HistoryEvent.newBuilder().setCallId(2L * number);
    var call =
        HistoryEvent.Call.newBuilder().setOrganizationId(1).setIdentity("b0").setSdkInstance(index);
    event
        .setCall(
            call.clone()
                .addAllArguments(createArguments(number))
                .setReferenceBytes(createReference(number)))
        .build()
        .writeDelimitedTo(output);
    event.setSubmittedTransactionId(createId(number)).build().writeDelimitedTo(output);
    var status =
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.DECIDED)
            .setFlag(ValidityFlag.VALID);
    event.setStatus(status.setHeight(height).setIndex(index)).build().writeDelimitedTo(output);
    var result = Result.newBuilder().setHeight(height).setIndex(index);
    event.setResult(result.setKind(Result.Kind.COMMITTED)).build().writeDelimitedTo(output);
    if (number % 20 < 13) {
      call.setFunctionId(1).addAllArguments(List.of("2", "s", "corn"));
      event.setCallId(2L * number + 1).setCall(call).build().writeDelimitedTo(output);
      event
          .setResult(HistoryCheckerTest.createAnswer(height, height))
          .build()
          .writeDelimitedTo(output);
    }
  }

  private Path getFile(int index) {
    return directory.resolve(index + ".history");
  }

  private static List<String> createArguments(int number) {
    return List.of("2", Integer.toString(number));
  }

  private static ByteString createReference(int number) {
    return ByteString.copyFromUtf8(new UUID(0, number).toString());
  }

  private static ByteString createId(int number) {
    return Digest.compute(Digest.TRANSACTION_ID, createReference(number));
  }
}
