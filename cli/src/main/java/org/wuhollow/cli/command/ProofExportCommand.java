package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.transport.FileModes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description =
        "Writes a file that proves a valid transaction, or a receipt's holder at a height.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ProofExportCommand implements Callable<Integer> {
  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Option(names = "--transaction", paramLabel = "ID", description = "The transaction to prove.")
  private @Nullable String transactionId;

  @Option(
      names = "--disclose",
      paramLabel = "NAME",
      description =
          "With --transaction: reveal this secret argument, or the secrets of this changed key. Repeatable.")
  private Set<String> disclosedNames = new HashSet<>();

  @Option(
      names = "--receipt",
      paramLabel = "WAREHOUSE/SERIAL",
      description = "The receipt to prove.")
  private @Nullable String receipt;

  @Option(
      names = "--height",
      paramLabel = "H",
      description = "With --receipt: the height (default: the current one).")
  private @Nullable Long height;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "F",
      description = "The file to create.")
  private Path outputFile;

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "Timeout for each organization (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException {
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      byte[] bytes = exportProof(reader);
      Files.write(FileModes.createPrivateFile(outputFile), bytes);
      ProofVerifyCommand.printProof(
          output, ProofVerifier.verifyProof(bytes, reader.getGenesisHash()));
    }
    return ExitCodes.SUCCESS;
  }

  private byte[] exportProof(LedgerReader reader) throws IOException {
    Duration timeout = SignerOptions.checkTimeout(timeoutSeconds);
    if (transactionId != null && receipt == null && height == null) {
      return reader.exportTransactionProof(
          UsageException.parseArgument("--transaction", transactionId, Hash::fromHex),
          disclosedNames,
          timeout);
    }
    if (transactionId != null || receipt == null || !disclosedNames.isEmpty()) {
      throw new UsageException(
          "give either --transaction with an optional --disclose, or --receipt with an optional --height");
    }
    String[] parts = receipt.split("/", -1);
    if (parts.length != 2) {
      throw new UsageException(
          "--receipt is '" + receipt + "', but must have the form WAREHOUSE/SERIAL");
    }
    ReportQuery query =
        ReportQuery.of("grain", "receipt", Map.of("warehouse", parts[0], "serial", parts[1]))
            .withTimeout(timeout);
    return reader.exportReportProof(
        UsageException.callWithArguments(() -> height == null ? query : query.withHeight(height)));
  }
}
