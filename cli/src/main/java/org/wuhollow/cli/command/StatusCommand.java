package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.TransactionHandle;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReferenceStatus;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.governance.ConfigurationText;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Shows the status of a transaction.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class StatusCommand implements Callable<Integer>, OutcomeCommand {
  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Parameters(
      paramLabel = "TRANSACTION_ID",
      arity = "0..1",
      description =
          "64 hexadecimal digits, or the handle of an unresolved outcome. Only a handle can show an expiry.")
  private @Nullable String transactionId;

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "The organization's own reference, instead of an ID.")
  private @Nullable String reference;

  @Option(
      names = "--min-height",
      paramLabel = "H",
      description = "With --reference: look at a state that includes this block.")
  private long minHeight;

  @Option(
      names = "--expiry-height",
      paramLabel = "H",
      description =
          "With an ID: below this height, an undecided transaction is 'pending', not 'unknown'.")
  private long expiryHeight;

  /** This command never exits with 1, which a script would take for "never applied". */
  @Override
  public int getErrorExitCode(Throwable failure, int defaultExitCode) {
    return defaultExitCode == ExitCodes.FAILURE ? ExitCodes.UNSETTLED : defaultExitCode;
  }

  @Override
  public Integer call() throws IOException {
    try {
      return printStatus();
    } catch (LedgerException | CompletionException e) {
      return new OutcomePrinter(output, "").printFailedRead(e);
    }
  }

  private int printStatus() throws IOException {
    if (reference != null && transactionId == null) {
      return printReferenceStatus(SettlingCommand.checkReference(reference));
    }
    if (reference != null || transactionId == null) {
      throw new UsageException("give either TRANSACTION_ID or --reference");
    }
    TransactionHandle handle =
        TransactionHandle.isHandleText(transactionId)
            ? UsageException.parseArgument(
                "TRANSACTION_ID", transactionId, TransactionHandle::parse)
            : null;
    Hash id =
        handle != null
            ? handle.getTransactionId()
            : UsageException.parseArgument("TRANSACTION_ID", transactionId, Hash::fromHex);
    TransactionStatus status;
    try (LedgerClient client = clientOptions.openClient()) {
      status =
          UsageException.callWithArguments(
                  () ->
                      handle != null
                          ? client.getStatus(handle)
                          : client.getStatus(id, expiryHeight))
              .join();
    }
    String state = status.getState().name().toLowerCase(Locale.ROOT);
    ObjectNode document =
        Output.JSON.createObjectNode().put("transaction_id", id.toHex()).put("state", state);
    if (status.getState() != TransactionStatus.State.DECIDED) {
      output.printResult(document, state);
      return status.getState() == TransactionStatus.State.EXPIRED
          ? ExitCodes.SUCCESS
          : ExitCodes.UNSETTLED;
    }
    Optional<String> explanation =
        status.getFlag() == ValidityFlag.VALID ? Optional.empty() : findExplanation(id);
    explanation.ifPresent(text -> document.put("explanation", text));
    output.printResult(
        document
            .put("flag", status.getFlag().name())
            .put("height", status.getHeight())
            .put("index", status.getIndex()),
        String.format(
            Locale.ROOT,
            "%s at height %d, index %d%s",
            status.getFlag(),
            status.getHeight(),
            status.getIndex(),
            explanation.map(text -> ": " + ConfigurationText.escapeText(text)).orElse("")));
    return ExitCodes.SUCCESS;
  }

  /**
   * Unlike the status, this needs an identity's key, and a block that the peer has not archived.
   */
  private Optional<String> findExplanation(Hash id) {
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      return reader.findTransaction(id).map(TransactionView::explanation);
    } catch (IOException | LedgerException e) {
      output.printProgress("The flag has no explanation: " + e.getMessage());
      return Optional.empty();
    }
  }

  private int printReferenceStatus(String text) throws IOException {
    ReferenceStatus status;
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      status = reader.getReferenceStatus(text, minHeight);
    }
    ObjectNode document =
        Output.JSON.createObjectNode().put("reference", text).put("read_height", status.height());
    if (status.flag().isPresent() && status.commit().isEmpty()) {
      String flag = status.flag().get().name();
      output.printResult(
          document.put("state", "decided").put("flag", flag),
          flag + ": the operation is never applied");
      return ExitCodes.SUCCESS;
    }
    if (status.commit().isEmpty()) {
      output.printResult(
          document.put("state", "unknown"),
          "Not settled: no transaction up to height " + status.height() + " took this reference");
      return ExitCodes.UNSETTLED;
    }
    ReferenceStatus.Commit commit = status.commit().get();
    output.printResult(
        document
            .put("state", "decided")
            .put("flag", "VALID")
            .put("transaction_id", commit.transactionId().toHex())
            .put("height", commit.height())
            .put("index", commit.index()),
        String.format(
            Locale.ROOT,
            "VALID at height %d, index %d: transaction %s",
            commit.height(),
            commit.index(),
            commit.transactionId().toHex()));
    return ExitCodes.SUCCESS;
  }
}
