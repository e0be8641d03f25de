package org.wuhollow.audit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.CheckQueue;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.model.ContractModel;

/** Compares each read with the state at the height that it reported. */
final class ReadChecker implements AutoCloseable {
  private static final int MAX_QUOTED_LENGTH = 400;
  private static final int BATCH_SIZE = 256;

  /** Below this, waking other threads takes longer than the look-ups. */
  private static final int MIN_PARALLEL_BATCH_SIZE = 32;

  /** A read that was answered or rejected. */
  record Read(CallName name, int callerId, List<String> arguments, AnswerDigest answerDigest)
      implements SpillFile.Encodable {
    static Read readFrom(CodedInputStream input) throws IOException {
      CallName name = CallName.readFrom(input);
      List<String> arguments = new ArrayList<>();
      for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
        arguments.add(input.readString());
      }
      return new Read(
          name,
          input.readUInt32(),
          arguments,
          new AnswerDigest(input.readFixed64(), input.readFixed64()));
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
      name.writeTo(output);
      output.writeUInt32NoTag(arguments.size());
      for (String argument : arguments) {
        output.writeStringNoTag(argument);
      }
      output.writeUInt32NoTag(callerId);
      output.writeFixed64NoTag(answerDigest.publicHash());
      output.writeFixed64NoTag(answerDigest.secretHash());
    }
  }

  /** A comparison that no longer needs the state. */
  private record Check(Runnable task, int weight) {}

  private final SpillFile readsByHeight = new SpillFile();
  private final CheckQueue checks = CheckQueue.createParallel(ForkJoinPool.commonPool());
  private final CallFindings findings;
  private final ContractModel model;

  ReadChecker(CallFindings findings, ContractModel model) {
    this.findings = findings;
    this.model = model;
  }

  ContractModel getModel() {
    return model;
  }

  /** Returns a writer of {@link Read} records, whose partition is the reported height. */
  SpillFile.Writer createWriter() {
    return readsByHeight.createWriter();
  }

  void checkReadsAt(long height, CallModel calls) {
    List<Read> batch = new ArrayList<>();
    readsByHeight.takeRecords(
        height,
        input -> {
          batch.add(Read.readFrom(input));
          if (batch.size() == BATCH_SIZE) {
            submitChecks(batch, height, calls);
            batch.clear();
          }
        });
    submitChecks(batch, height, calls);
  }

  private void submitChecks(List<Read> reads, long height, CallModel calls) {
    Stream<Read> stream =
        reads.size() < MIN_PARALLEL_BATCH_SIZE ? reads.stream() : reads.parallelStream();
    for (Check check : stream.map(read -> prepareCheck(read, height, calls)).toList()) {
      checks.submitCheck(check.task, check.weight);
    }
  }

  private Check prepareCheck(Read read, long height, CallModel calls) {
    try {
      CallModel.Answer answer =
          calls.prepareAnswer(read.callerId, findings.getFunctionName(read.name), read.arguments);
      return new Check(() -> checkRead(read, height, answer, calls), answer.recordCount());
    } catch (BadDataException e) {
      return new Check(() -> reportUncheckedRead(read, height, e), 1);
    }
  }

  private void checkRead(Read read, long height, CallModel.Answer answer, CallModel calls) {
    try {
      JsonNode expected = answer.formatter().get();
      if (!AnswerDigest.digestAnswer(expected, model).matchesDigest(read.answerDigest)
          && calls.listSizeLimitedPages(expected).stream()
              .noneMatch(
                  page ->
                      AnswerDigest.digestAnswer(page, model).matchesDigest(read.answerDigest))) {
        findings.addFailure(read.name, height, describeMismatch(read, expected));
      }
    } catch (BadDataException | IndexOutOfBoundsException e) {
      reportUncheckedRead(read, height, e);
    }
  }

  private void reportUncheckedRead(Read read, long height, RuntimeException cause) {
    findings.addFailure(read.name, height, "it cannot be checked: " + cause.getMessage());
  }

  /** Runs after the last block, whose height is ledgerHeight. */
  void checkRemainingReads(long ledgerHeight) {
    checks.awaitChecks();
    String message = "read at this height, but the ledger ends at block " + ledgerHeight;
    for (long height : readsByHeight.listPartitions()) {
      readsByHeight.takeRecords(
          height, input -> findings.addFailure(Read.readFrom(input).name, height, message));
    }
  }

  /** Replaces the amounts in {@code expected}, since any member may get the report. */
  private String describeMismatch(Read read, @Nullable JsonNode expected) {
    if (read.answerDigest.equals(AnswerDigest.NOT_JSON)) {
      return "the answer is not JSON";
    }
    boolean isPublicPartEqual =
        AnswerDigest.digestAnswer(expected, model).publicHash() == read.answerDigest.publicHash();
    for (String field : model.listSecretFields()) {
      for (JsonNode parent : expected == null ? List.<JsonNode>of() : expected.findParents(field)) {
        if (isPublicPartEqual) {
          return "the read of %s differs from the state in a %s".formatted(read.arguments, field);
        }
        if (parent instanceof ObjectNode object && object.hasNonNull(field)) {
          object.put(field, CallModel.UNKNOWN_AMOUNT);
        }
      }
    }
    String text = expected == null ? "a rejection" : expected.toString();
    return "the read of %s differs from the state, which gives %s"
        .formatted(read.arguments, text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH)));
  }

  @Override
  public void close() {
    readsByHeight.close();
  }
}
