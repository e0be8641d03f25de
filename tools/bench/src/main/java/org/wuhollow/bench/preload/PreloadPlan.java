package org.wuhollow.bench.preload;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.workload.Workload;

/**
 * The parameters from which, with the genesis configuration, the whole initial state follows. Each
 * organization's and peer's directory holds a copy.
 */
public record PreloadPlan(
    int formatVersion,
    long seed,
    int receiptCount,
    int balanceCount,
    int accountCount,
    int clientCount,
    double accountZipf,
    double organizationZipf,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int customerCount,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasBankAccounts) {
  static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "preload.json";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  void writeFile(Path directory) throws IOException {
    MAPPER.writerWithDefaultPrettyPrinter().writeValue(directory.resolve(FILE_NAME).toFile(), this);
  }

  public static PreloadPlan readFile(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new BenchException(
          file
              + " is missing, so the network has no preloaded state; create one in a new"
              + " directory with: wuhollow cluster up --dir D --workload F [--keys N]");
    }
    try {
      ObjectNode fields =
          MAPPER.createObjectNode().put("customer_count", 0).put("has_bank_accounts", false);
      fields.setAll(MAPPER.readValue(file.toFile(), ObjectNode.class));
      PreloadPlan plan = MAPPER.treeToValue(fields, PreloadPlan.class);
      if (plan.formatVersion != FORMAT_VERSION) {
        throw new BenchException(
            String.format(
                Locale.ROOT,
                "%s has format_version %d; use the release that created the network",
                file,
                plan.formatVersion));
      }
      return plan;
    } catch (JsonProcessingException e) {
      throw new BenchException(
          file + " is damaged; copy it from another organization: " + e.getOriginalMessage(), e);
    }
  }

  /** Refuses a workload that needs more records of some type than were preloaded. */
  public void checkSupports(Workload workload) {
    checkCount("hot.key_count", workload.hot().keyCount(), balanceCount);
    checkCount("account_count", workload.accountCount(), accountCount);
    checkCount("client_count", workload.clientCount(), clientCount);
    checkCount("customer_count", workload.customerCount(), customerCount);
    if (workload.needsBankAccounts() && !hasBankAccounts) {
      throw new BenchException(
          "mix.loan and cross_bank_fraction need the banks' own accounts, which were not preloaded;"
              + " create a network in a new directory with cluster up --workload and this workload");
    }
  }

  private static void checkCount(String field, int requiredCount, int preloadedCount) {
    if (requiredCount > preloadedCount) {
      throw new BenchException(
          String.format(
                  Locale.ROOT,
                  "the workload's %s is %d, but the network was preloaded with %d; lower it, or create a",
                  field,
                  requiredCount,
                  preloadedCount)
              + " network in a new directory with cluster up --workload and this workload");
    }
  }
}
