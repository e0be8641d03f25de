package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.gateway.access.Revocations;
import org.wuhollow.gateway.access.TokenRecord;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Manages the bearer tokens of an organization's gateway.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.Revoke.class,
      TokenCommand.ListAll.class
    })
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class TokenCommand {
  private static final int MAX_VALIDITY_DAYS = 3_650;

  private TokenCommand() {}

  @Command(
      name = "create",
      description = "Prints a new token that acts as an identity. It is shown only once.")
  static final class Create implements Callable<Integer> {
    @Mixin private ClientOptions clientOptions;
    @Mixin private Output output;

    @Parameters(
        paramLabel = "IDENTITY",
        description = "An enrolled identity whose key is here, or admin.")
    private String identity;

    @Option(names = "--read-only", description = "Allow no transactions.")
    private boolean isReadOnly;

    @Option(
        names = "--governance",
        description = "Also allow it to approve proposals with the admin key. Only for admin.")
    private boolean mayApprove;

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Days until the token expires. Default: 365, or 1 with --governance.")
    private @Nullable Integer dayCount;

    @Override
    public Integer call() throws IOException {
      if (mayApprove && (isReadOnly || !identity.equals(ClientIdentity.ADMIN_NAME))) {
        throw new UsageException(
            "--governance requires the identity admin, and excludes --read-only");
      }
      int validityDays = Objects.requireNonNullElse(dayCount, mayApprove ? 1 : 365);
      if (validityDays < 1 || validityDays > MAX_VALIDITY_DAYS) {
        throw new UsageException(
            String.format(
                Locale.ROOT,
                "--days is %d, but must be from 1 to %d",
                validityDays,
                MAX_VALIDITY_DAYS));
      }
      ClientIdentity signer = clientOptions.loadIdentity(identity);
      Duration validity = Duration.ofDays(validityDays);
      TokenStore store = openStore(clientOptions);
      store.createDirectory();
      store.bindTokensToMembership(clientOptions.loadOrganization());
      TokenStore.CreatedToken token =
          mayApprove
              ? store.createGovernanceToken(validity)
              : store.createToken(signer, isReadOnly, validity);
      output.printResult(describeToken(token.stored()).put("token", token.text()), token.text());
      output.printProgress(
          "Token %s acts as %s until %s"
              .formatted(token.stored().id(), identity, token.stored().expires()));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "revoke", description = "Revokes a token at every gateway of the organization.")
  static final class Revoke implements Callable<Integer>, OutcomeCommand {
    @Mixin private ClientOptions clientOptions;
    @Mixin private Output output;

    @Parameters(paramLabel = "ID", description = "ID of the token, from 'token list'.")
    private String id;

    @Option(
        names = "--foreign",
        description = "The token is not in this directory: take its ID from an access log.")
    private boolean isForeign;

    @Override
    public Integer call() throws IOException {
      TokenStore store = openStore(clientOptions);
      if (!isForeign) {
        store.revokeToken(id);
      } else if (!TokenStore.isId(id)) {
        throw new UsageException("a token's ID has 16 lowercase hexadecimal digits");
      }
      Path adminKeyFile =
          clientOptions.loadOrganization().getPath().resolve(OrganizationDirectory.ADMIN_KEY_FILE);
      String signerName =
          Files.exists(adminKeyFile)
              ? ClientIdentity.ADMIN_NAME
              : store.findIdentity(id).orElse(ClientIdentity.ADMIN_NAME);
      try (LedgerClient client = clientOptions.openClient()) {
        String cause =
            switch (client
                .cancel(clientOptions.loadIdentity(signerName), Revocations.formatReference(id))
                .join()) {
              case Outcome.Settled _ -> null;
              case Outcome.Unsettled unsettled -> unsettled.message();
              case Outcome.Failed failed -> failed.message();
            };
        if (cause != null) {
          output.printProgress(
              "error: gateways on other directories can still accept the token; repeat the command. Cause: "
                  + cause);
          return ExitCodes.UNSETTLED;
        }
        if (!RulesFeature.TOKEN_LOOKUPS.isActiveUnder(
            client.refreshConfiguration().join().getRulesVersion())) {
          output.printProgress(
              "error: a gateway of release 0.3.0 on another directory still accepts the token. Upgrade that gateway, or run this command in its directory. Until the members activate a later release, this command cannot exclude such a gateway.");
          return ExitCodes.UNSETTLED;
        }
      }
      output.printResult(Map.of("revoked", id), "Revoked " + id);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(name = "list", description = "Lists the tokens that are not revoked.")
  static final class ListAll implements Callable<Integer> {
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

    @Mixin private ClientOptions clientOptions;
    @Mixin private Output output;

    @Override
    public Integer call() throws IOException {
      List<TokenRecord> tokens = omitRevokedTokens(openStore(clientOptions).listTokens());
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("ID", "IDENTITY", "ACCESS", "CREATED", "EXPIRES"));
      for (TokenRecord token : tokens) {
        rows.add(
            List.of(
                token.id(),
                token.identity(),
                token.readOnly() ? "read-only" : token.governance() ? "governance" : "full",
                token.created(),
                token.expires()));
      }
      output.printResult(
          Map.of("tokens", tokens.stream().map(TokenCommand::describeToken).toList()),
          Output.formatTable(rows));
      return ExitCodes.SUCCESS;
    }

    /** A token can have been revoked from another directory, or through a gateway. */
    private List<TokenRecord> omitRevokedTokens(List<TokenRecord> tokens) throws IOException {
      if (tokens.isEmpty()) {
        return tokens;
      }
      Map<String, CompletableFuture<Optional<Outcome.Settled>>> lookups = new HashMap<>();
      try (LedgerClient client = clientOptions.openClient()) {
        for (TokenRecord token : tokens) {
          lookups.put(token.id(), startLookup(client, token));
        }
        CompletableFuture.allOf(lookups.values().toArray(CompletableFuture<?>[]::new))
            .exceptionally(_ -> null)
            .join();
      }
      List<TokenRecord> listed = new ArrayList<>();
      List<String> uncheckedIds = new ArrayList<>();
      for (TokenRecord token : tokens) {
        var lookup = Objects.requireNonNull(lookups.get(token.id()));
        if (lookup.isCompletedExceptionally()) {
          uncheckedIds.add(token.id());
        }
        if (lookup.isCompletedExceptionally() || lookup.join().isEmpty()) {
          listed.add(token);
        }
      }
      if (!uncheckedIds.isEmpty()) {
        output.printProgress(
            "warning: no peer has told whether these tokens were revoked elsewhere: "
                + String.join(", ", uncheckedIds));
      }
      return listed;
    }

    private CompletableFuture<Optional<Outcome.Settled>> startLookup(
        LedgerClient client, TokenRecord token) {
      try {
        return client
            .findOutcome(
                clientOptions.loadIdentity(token.identity()),
                Revocations.formatReference(token.id()))
            .orTimeout(LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (IOException | UsageException e) {
        // The identity's key has left the directory.
        return CompletableFuture.failedFuture(e);
      }
    }
  }

  private static TokenStore openStore(ClientOptions clientOptions) throws IOException {
    return new TokenStore(clientOptions.loadOrganization().getPath(), InstantSource.system());
  }

  private static ObjectNode describeToken(TokenRecord token) {
    return Output.JSON
        .createObjectNode()
        .put("id", token.id())
        .put("identity", token.identity())
        .put("read_only", token.readOnly())
        .put("governance", token.governance())
        .put("created", token.created())
        .put("expires", token.expires());
  }
}
