package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.replica.DatabaseAddress;
import org.wuhollow.replica.ReplicaException;
import org.wuhollow.replica.Replicator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "replicate",
    description =
        "Keeps PostgreSQL tables of what the organization may read in step with the ledger.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ReplicateCommand implements Callable<Integer> {
  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Option(
      names = "--jdbc-url",
      required = true,
      paramLabel = "U",
      description =
          "jdbc:postgresql://HOST:PORT/DATABASE?user=NAME. The password comes from PGPASSWORD or ~/.pgpass.")
  private String url;

  @Option(
      names = "--from-height",
      paramLabel = "H",
      description =
          "A new replica starts with the state after this block, or 'now' (default: 0, the opening state).")
  private String startHeight = "0";

  @Option(names = "--to-height", paramLabel = "H", description = "Exit after this block.")
  private long endHeight = Long.MAX_VALUE;

  @Override
  public Integer call() throws IOException, InterruptedException {
    OptionalLong start =
        startHeight.equals("now")
            ? OptionalLong.empty()
            : OptionalLong.of(
                UsageException.parseArgument("--from-height", startHeight, Long::parseLong));
    if (start.orElse(0) < 0 || endHeight < start.orElse(0)) {
      throw new UsageException("--from-height must be from 0 to --to-height");
    }
    DatabaseAddress address =
        UsageException.callWithArguments(
            () -> new DatabaseAddress(url, System.getenv("PGPASSWORD")));
    ClientIdentity identity = clientOptions.loadIdentity(identityOption.identity);
    long height;
    try (LedgerClient client = clientOptions.openClient();
        LedgerReader reader =
            LedgerReader.open(clientOptions.loadOrganization().getPath(), client)) {
      height =
          new Replicator(
                  client,
                  reader,
                  identity,
                  address,
                  new Replicator.Range(start, endHeight),
                  output::printProgress)
              .replicate();
    } catch (ReplicaException e) {
      throw new IOException(e.getMessage(), e);
    }
    output.printResult(
        Output.JSON.createObjectNode().put("height", height),
        "The replica is at height " + height + ".");
    return ExitCodes.SUCCESS;
  }
}
