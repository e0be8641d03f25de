package org.wuhollow.cli.command;

import java.io.IOException;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.IdentityAdministration;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.gateway.access.TokenStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "revoke",
    description = "Revokes a client identity and its tokens, also for its transactions in flight.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class IdentityRevokeCommand implements Callable<Integer>, OutcomeCommand {
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Parameters(paramLabel = "NAME", description = "Name of the identity.")
  private String name;

  @Override
  public Integer call() throws IOException {
    ClientIdentity admin = clientOptions.loadIdentity(ClientIdentity.ADMIN_NAME);
    // The ledger refuses to revoke admin, whose tokens then stay too.
    if (!name.equals(ClientIdentity.ADMIN_NAME)) {
      new TokenStore(clientOptions.loadOrganization().getPath(), InstantSource.system())
          .revokeIdentityTokens(name);
    }
    try (LedgerClient client = clientOptions.openClient()) {
      return new OutcomePrinter(output, "")
          .printOutcome(new IdentityAdministration(client, admin).revokeIdentity(name).join());
    }
  }
}
