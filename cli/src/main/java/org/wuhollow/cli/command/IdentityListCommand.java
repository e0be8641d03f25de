package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.IdentityAdministration;
import org.wuhollow.client.LedgerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "list", description = "Lists one page of the organization's client identities.")
final class IdentityListCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private Output output = new Output();

  @Option(names = "--after", paramLabel = "NAME", description = "Start after this identity.")
  private @Nullable String after;

  @Override
  public Integer call() throws IOException {
    ClientIdentity admin = clientOptions.loadIdentity(ClientIdentity.ADMIN_NAME);

    try (LedgerClient client = clientOptions.openClient()) {
      var identities = new IdentityAdministration(client, admin);
      QueryCommand.printQueryResult(
          output,
          (after == null ? identities.listIdentities() : identities.listIdentitiesAfter(after))
              .join());
    }
    return ExitCodes.SUCCESS;
  }
}
