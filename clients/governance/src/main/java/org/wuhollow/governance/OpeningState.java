package org.wuhollow.governance;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileReader;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;
import org.wuhollow.transport.PublicFiles;

/**
 * Builds an initial state by running contract calls in memory, so that it holds only records that
 * the contracts could have written.
 */
public final class OpeningState {
  private static final String CALLS_FILE = "opening.jsonl";

  /** Tells a built state file, whose organization IDs can be outdated, from a supplied one. */
  private static final String MARKER_FILE = "initial-state.generated";

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final long INITIAL_VERSION = 1;

  private record Call(
      @Nullable String as,
      @Nullable String contract,
      @Nullable String function,
      @Nullable Map<String, String> arguments,
      @Nullable String time) {}

  private final Configuration configuration;
  private final Map<String, ContractHarness> harnesses = new HashMap<>();
  private final Map<String, Caller> admins = new HashMap<>();

  private OpeningState(Configuration configuration) {
    this.configuration = configuration;
    for (Contract contract : ServiceLoader.load(Contract.class)) {
      var harness = ContractHarness.createForOpeningState(contract);
      harness.setCommodities(OrganizationDirectories.listCommodities(configuration));
      // The harness numbers organizations from 1 in this order, as a genesis does.
      for (Organization organization : configuration.getOrganizationsList()) {
        admins.put(
            organization.getName(),
            harness.addOrganization(
                organization.getName(), organization.getRolesList().toArray(String[]::new)));
      }
      harnesses.put(contract.getDescriptor().name(), harness);
    }
  }

  /**
   * Builds the directory's state file if it has calls, and returns its hash, or empty if it has
   * none.
   */
  static ByteString prepareStateFile(Path directory, Configuration configuration)
      throws IOException {
    Path stateFile = directory.resolve(NodeDirectory.INITIAL_STATE_FILE_NAME);
    Path markerFile = directory.resolve(MARKER_FILE);
    if (Files.exists(directory.resolve(CALLS_FILE))) {
      var state = new OpeningState(configuration);
      state.runCalls(directory.resolve(CALLS_FILE));
      PublicFiles.writeFile(markerFile, new byte[0]);
      state.writeStateFile(stateFile);
    } else if (!Files.exists(stateFile)) {
      Files.deleteIfExists(markerFile);
    } else if (Files.exists(markerFile)) {
      throw new IOException(
          "%s was built from %s, which is gone; restore that file, or delete %s and %s"
              .formatted(stateFile, CALLS_FILE, stateFile.getFileName(), MARKER_FILE));
    }
    return Files.exists(stateFile) ? computeHash(stateFile).toByteString() : ByteString.EMPTY;
  }

  static Hash computeHash(Path stateFile) throws IOException {
    return readRecords(stateFile, _ -> {});
  }

  /** Passes each record to {@code consumer}, and returns the file's hash. */
  public static Hash readRecords(Path stateFile, Consumer<StateRecord> consumer)
      throws IOException {
    try (var reader = StateFileReader.open(LocalFileSystem.INSTANCE, stateFile)) {
      return reader.readRecords(consumer);
    } catch (DamagedFileException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void runCalls(Path file) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      int lineNumber = 1;
      for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
        try {
          if (!line.isBlank()) {
            runCall(JSON.readValue(line, Call.class));
          }
        } catch (JsonProcessingException e) {
          throw new IOException(
              String.format(
                  Locale.ROOT,
                  "%s, line %d: %s; each line must be one JSON object with as, contract, function and arguments",
                  file,
                  lineNumber,
                  e.getOriginalMessage()));
        } catch (ContractRejection | IllegalArgumentException | DateTimeException e) {
          throw new IOException(
              String.format(Locale.ROOT, "%s, line %d: %s", file, lineNumber, e.getMessage()), e);
        }
      }
    }
  }

  private void runCall(@Nullable Call call) {
    if (call == null || call.as() == null || call.contract() == null || call.function() == null) {
      throw new IllegalArgumentException("a call needs as, contract and function");
    }
    ContractHarness harness = harnesses.get(call.contract());
    Caller caller = admins.get(call.as());
    if (harness == null || caller == null) {
      throw new IllegalArgumentException(
          harness == null
              ? "no bundled contract is named " + call.contract()
              : "no founder is named " + call.as());
    }
    // A clock would make the state differ between founders.
    harness.setTime(call.time() == null ? Instant.EPOCH : Instant.parse(call.time()));
    var _ =
        harness.invoke(
            caller,
            call.function(),
            Objects.requireNonNullElse(call.arguments(), Map.<String, String>of())
                .entrySet()
                .stream()
                .filter(argument -> argument.getValue() != null)
                .map(argument -> argument.getKey() + "=" + argument.getValue())
                .toArray(String[]::new));
  }

  private void writeStateFile(Path file) {
    try (var writer = new StateFileWriter(LocalFileSystem.INSTANCE, file)) {
      for (ContractDefinition contract : configuration.getContractsList()) {
        ContractHarness harness = harnesses.get(contract.getName());
        for (StateEntry entry : harness == null ? List.<StateEntry>of() : harness.listEntries()) {
          writer.add(
              new StateRecord(
                  StateKeys.create(contract.getId(), entry.key()),
                  INITIAL_VERSION,
                  OrganizationSet.copyOf(entry.guards()),
                  ByteString.copyFrom(entry.value())));
        }
      }
      var _ = writer.finish();
    }
  }
}
