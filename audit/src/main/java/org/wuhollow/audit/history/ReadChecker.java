package org.wuhollow.audit.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.CheckQueue;
import org.wuhollow.audit.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.grain.QueryAnswers;
import org.wuhollow.protocol.HistoryEvent.Result;

/** Compares each read with the state at the height that it reported. */
final class ReadChecker {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED).build();
  private static final int MAX_QUOTED_LENGTH = 400;

  /** The answerDigest is empty for a rejection. */
  private record Read(CallName name, List<String> arguments, ByteString answerDigest) {}

  private final NavigableMap<Long, List<Read>> readsByHeight = new TreeMap<>();
  private final CheckQueue checks = CheckQueue.createParallel(ForkJoinPool.commonPool());
  private final Findings findings;

  ReadChecker(Findings findings) {
    this.findings = findings;
  }

  /** The result is an answer or a rejection. Returns null if the answer is not JSON. */
  static @Nullable ByteString digestResult(Result result) {
    try {
      return digestAnswer(result.getKind() == Result.Kind.ANSWERED ? parseAnswer(result) : null);
    } catch (IOException e) {
      return null;
    }
  }

  /** The answerDigest is from digestResult. Several threads may call this before the replay. */
  void addRead(
      CallName name, List<String> arguments, long height, @Nullable ByteString answerDigest) {
    if (answerDigest == null) {
      findings.addFailure(null, height, name + ": the answer is not JSON");
      return;
    }
    Read read = new Read(name, List.copyOf(arguments), answerDigest);
    synchronized (readsByHeight) {
      readsByHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(read);
    }
  }

  void checkReadsAt(long height, QueryAnswers answers) {
    for (Read read : readsByHeight.getOrDefault(height, List.of())) {
      try {
        QueryAnswers.Answer answer = answers.prepareAnswer(read.name.function(), read.arguments);
        checks.submitCheck(() -> checkRead(read, height, answer), answer.recordCount());
      } catch (BadDataException e) {
        reportUncheckedRead(read, height, e);
      }
    }
    readsByHeight.remove(height);
  }

  private void checkRead(Read read, long height, QueryAnswers.Answer answer) {
    try {
      JsonNode expected = answer.formatter().get();
      if (!digestAnswer(expected).equals(read.answerDigest)) {
        findings.addFailure(null, height, describeMismatch(read, expected));
      }
    } catch (BadDataException | IndexOutOfBoundsException e) {
      reportUncheckedRead(read, height, e);
    }
  }

  private void reportUncheckedRead(Read read, long height, RuntimeException cause) {
    findings.addFailure(null, height, read.name + " cannot be checked: " + cause.getMessage());
  }

  /** Runs after the last block, whose height is ledgerHeight. */
  void checkRemainingReads(long ledgerHeight) {
    checks.awaitChecks();
    readsByHeight.forEach(
        (height, reads) ->
            findings.addFailure(
                null,
                height,
                reads.getFirst().name
                    + " read at this height, but the ledger ends at block "
                    + ledgerHeight));
  }

  private static String describeMismatch(Read read, @Nullable JsonNode expected) {
    String text = expected == null ? "a rejection" : expected.toString();
    return "%s: the read of %s differs from the state, which gives %s"
        .formatted(
            read.name,
            read.arguments,
            text.substring(0, Math.min(text.length(), MAX_QUOTED_LENGTH)));
  }

  private static JsonNode parseAnswer(Result result) throws IOException {
    InputStream bytes = result.getValue().newInput();
    try (InputStream text = result.getIsCompressed() ? new InflaterInputStream(bytes) : bytes) {
      JsonNode answer = MAPPER.readTree(text);
      for (JsonNode record : answer.findParents(QueryAnswers.DISPLAY_FIELD)) {
        ((ObjectNode) record).remove(QueryAnswers.DISPLAY_FIELD);
      }
      return answer;
    }
  }

  private static ByteString digestAnswer(@Nullable JsonNode answer) {
    if (answer == null) {
      return ByteString.EMPTY;
    }
    try {
      return Digest.compute(
          Digest.AUDIT_SUMMARY, ByteString.copyFrom(MAPPER.writeValueAsBytes(answer)));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
