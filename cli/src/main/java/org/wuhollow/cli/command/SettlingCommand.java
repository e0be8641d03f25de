package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Outcome;
import picocli.CommandLine.Mixin;

/** A command whose exit codes 0 and 1 state the final outcome of a reference. */
abstract class SettlingCommand implements Callable<Integer>, OutcomeCommand {
  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin SignerOptions signer = new SignerOptions();
  @Mixin Output output = new Output();

  private int errorExitCode = ExitCodes.INVALID_REQUEST;

  @Override
  public final int getErrorExitCode(Throwable failure, int defaultExitCode) {
    return errorExitCode;
  }

  final Outcome sendRequest(Function<LedgerClient, CompletableFuture<Outcome>> request)
      throws IOException {
    try (LedgerClient client = openClient()) {
      return request.apply(client).join();
    }
  }

  /** From here on, an error says nothing about the outcome. */
  final LedgerClient openClient() throws IOException {
    LedgerClient client = clientOptions.openClient();
    errorExitCode = ExitCodes.UNSETTLED;
    return client;
  }

  /** An unset shell variable must not turn a repeat into a second operation. */
  static String checkReference(String reference) {
    if (reference.isEmpty()) {
      throw new UsageException("the reference is empty; give 1 to 128 bytes of text");
    }
    return reference;
  }
}
