package org.wuhollow.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.wuhollow.bench.BenchException;
import org.wuhollow.node.YamlDocuments;

/** Parses workload files and supplies the default of each omitted field. */
public final class WorkloadParser {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final double MAX_ZIPF = 10;
  private static final double MAX_WEIGHT = 1e9;
  private static final int MAX_MEMO_BYTES = 1 << 20;
  private static final long MAX_REFERENCE_COUNT = 100_000_000_000L;

  private WorkloadParser() {}

  public static Workload parseFile(Path file) throws IOException {
    if (!Files.exists(file) || Files.isDirectory(file)) {
      throw new BenchException(
          "workload " + file + " is not a file; name one such as workloads/harvest-peak.yaml");
    }
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new BenchException("workload " + file + " exceeds " + MAX_FILE_BYTES + " bytes");
    }
    try {
      return parseText(Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new BenchException("workload " + file + " is not UTF-8 text; save it as UTF-8", e);
    } catch (BenchException e) {
      throw new BenchException("workload " + file + ": " + e.getMessage(), e);
    }
  }

  public static Workload parseText(String text) {
    JsonNode document;
    try {
      document = YamlDocuments.parseMapping(text);
    } catch (IllegalArgumentException e) {
      throw new BenchException(String.valueOf(e.getMessage()), e);
    }
    Workload workload = readWorkload(document);
    checkConsistency(workload);
    return workload;
  }

  private static Workload readWorkload(JsonNode document) {
    var fields =
        new FieldReader(
            document,
            "",
            "seed",
            "key_count",
            "phases",
            "mix",
            "hot",
            "receipt_zipf",
            "account_zipf",
            "account_count",
            "customer_count",
            "organization_zipf",
            "client_count",
            "cross_bank_fraction",
            "chain_fraction",
            "race_fraction",
            "duplicate_fraction",
            "reference_fraction",
            "preloaded_reference_count",
            "memo_bytes",
            "reads");
    fields.requireField("phases");
    FieldReader memo = fields.readMapping("memo_bytes", "p50", "p99");
    int memoP50 = memo.readInt("p50", 0, 0, MAX_MEMO_BYTES);
    FieldReader reads = fields.readMapping("reads", "point_rate", "range_rate", "account_fraction");
    return new Workload(
        fields.readLong("seed", 1, Long.MIN_VALUE, Long.MAX_VALUE),
        fields.readInt("key_count", 40_000_000, 1, Workload.MAX_KEY_COUNT),
        readPhases(document.path("phases")),
        readMix(fields),
        readHot(fields),
        fields.readNumber("receipt_zipf", 0, 0, MAX_ZIPF),
        fields.readNumber("account_zipf", 0.8, 0, MAX_ZIPF),
        fields.readInt("account_count", 10_000, 1, 10_000_000),
        fields.readInt("customer_count", 0, 0, 10_000_000),
        fields.readNumber("organization_zipf", 0.5, 0, MAX_ZIPF),
        fields.readInt("client_count", 1000, 1, 10_000_000),
        fields.readFraction("cross_bank_fraction", 0),
        fields.readFraction("chain_fraction", 0),
        fields.readFraction("race_fraction", 0),
        fields.readFraction("duplicate_fraction", 0),
        fields.readFraction("reference_fraction", 1),
        fields.readLong("preloaded_reference_count", 0, 0, MAX_REFERENCE_COUNT),
        new Workload.MemoBytes(memoP50, memo.readInt("p99", memoP50, memoP50, MAX_MEMO_BYTES)),
        new Workload.Reads(
            reads.readNumber("point_rate", 0, 0, Workload.MAX_RATE),
            reads.readNumber("range_rate", 0, 0, Workload.MAX_RATE),
            reads.readFraction("account_fraction", 0)));
  }

  private static List<Workload.Phase> readPhases(JsonNode list) {
    if (!list.isArray() || list.isEmpty()) {
      throw new BenchException("phases must be a list such as [{duration_s: 60, rate: 1000}]");
    }
    List<Workload.Phase> phases = new ArrayList<>();
    for (JsonNode item : list) {
      String path = "phases[" + phases.size() + "]";
      var fields = new FieldReader(item, path, "duration_s", "rate", "end_rate", "warmup");
      fields.requireField("duration_s");
      fields.requireField("rate");
      double rate = fields.readNumber("rate", 0, 0, Workload.MAX_RATE);
      phases.add(
          new Workload.Phase(
              fields.readNumber("duration_s", 0, 0.001, Workload.MAX_DURATION_S),
              rate,
              fields.readNumber("end_rate", rate, 0, Workload.MAX_RATE),
              fields.readBoolean("warmup")));
    }
    return List.copyOf(phases);
  }

  private static Workload.Mix readMix(FieldReader parent) {
    Stream<String> names =
        Stream.concat(
            Stream.of(
                "transfer_receipt",
                "settle_trade",
                "split_receipt",
                "pledge_receipt",
                "release_pledge"),
            Arrays.stream(Procedure.values()).map(Procedure::getFieldName));
    FieldReader fields = parent.readMapping("mix", names.toArray(String[]::new));
    SortedMap<Procedure, Double> procedures = new TreeMap<>();
    for (Procedure procedure : Procedure.values()) {
      procedures.put(procedure, fields.readNumber(procedure.getFieldName(), 0, 0, MAX_WEIGHT));
    }
    return new Workload.Mix(
        fields.readNumber("transfer_receipt", 40, 0, MAX_WEIGHT),
        fields.readNumber("settle_trade", 30, 0, MAX_WEIGHT),
        fields.readNumber("split_receipt", 10, 0, MAX_WEIGHT),
        fields.readNumber("pledge_receipt", 10, 0, MAX_WEIGHT),
        fields.readNumber("release_pledge", 10, 0, MAX_WEIGHT),
        Collections.unmodifiableSortedMap(procedures));
  }

  private static Workload.Hot readHot(FieldReader parent) {
    FieldReader fields =
        parent.readMapping(
            "hot", "fraction", "key_count", "zipf", "read_fraction", "shift_interval_s");
    return new Workload.Hot(
        fields.readFraction("fraction", 0.03),
        fields.readInt("key_count", 300, 1, 10_000_000),
        fields.readNumber("zipf", 0.99, 0, MAX_ZIPF),
        fields.readFraction("read_fraction", 0),
        fields.readNumber("shift_interval_s", 0, 0, Workload.MAX_DURATION_S));
  }

  private static void checkConsistency(Workload workload) {
    if (workload.customerCount() == 1) {
      throw new BenchException(
          "customer_count is 1, but a payment needs 2; raise it, or set it to 0");
    }
    if (workload.hot().fraction() == 1) {
      return;
    }
    if (workload.mix().getTotalWeight() == 0) {
      throw new BenchException("every weight in mix is 0; raise one, or set hot.fraction to 1");
    }
    if (workload.accountCount() < 2 && workload.mix().settle() > 0) {
      throw new BenchException(
          "account_count is 1, but a settlement needs 2; raise it, or set mix.settle_trade to 0");
    }
  }
}
