package org.wuhollow.cli.command;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.IdentityAdministration;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.contract.Caller;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.IdentityLimits;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.grain.Roles;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "enroll",
    description = "Enrolls a client identity or changes it, and generates its key if it has none.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class IdentityEnrollCommand implements Callable<Integer>, OutcomeCommand {
  @Mixin private Pkcs11Option pkcs11;
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;
  @Mixin private LimitOptions limitOptions;

  @Parameters(paramLabel = "NAME", description = "Name of the identity.")
  private String name;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description =
          "Roles of the identity, from those of its organization. Required without --customer.")
  private List<String> roles = List.of();

  @Option(
      names = "--customer",
      paramLabel = "ID",
      description =
          "Confine the identity to this customer: it can act only on that customer's assets, and read no other confidential amount.")
  private @Nullable String customer;

  @Option(
      names = "--public-key",
      paramLabel = "HEX",
      description = "Enroll this Ed25519 key, whose private half stays with its owner.")
  private @Nullable String publicKeyHex;

  @Override
  public Integer call() throws IOException {
    if (roles.isEmpty() && customer == null) {
      throw new UsageException(
          "give --roles, or --customer for an identity that acts for one customer");
    }
    ClientIdentity admin = clientOptions.loadIdentity(ClientIdentity.ADMIN_NAME);
    try (LedgerClient client = clientOptions.openClient()) {
      checkRoles(client);
      VerifyingKey publicKey = UsageException.callWithArguments(() -> getPublicKey());
      var identities = new IdentityAdministration(client, admin);
      if (limitOptions.isAnyPresent() || customer != null) {
        // Both need an activation, which the directory's updates.bin can lack.
        limitOptions.checkEnforcement(client.refreshConfiguration().join().getMessage());
      }
      if (limitOptions.isAnyPresent()) {
        identities = identities.withLimitsChange(this::changeLimits);
      }
      return new OutcomePrinter(output, "")
          .printOutcome(
              (customer == null
                      ? identities.enrollIdentity(name, publicKey, roles)
                      : identities.enrollConfinedIdentity(name, publicKey, roles, customer))
                  .join());
    }
  }

  /** A role that has no effect for this organization is a mistake. */
  private void checkRoles(LedgerClient client) throws IOException {
    List<String> memberRoles = listMemberRoles(client.getConfiguration());
    for (String role : roles) {
      // Any organization can give the role trader, for its own titles and cash.
      if (!role.strip().equals(Roles.TRADER)
          && Caller.findCustomer(List.of(role.strip())).isEmpty()
          && !memberRoles.contains(role.strip())) {
        // The directory's updates.bin can lack the update that added the role.
        memberRoles = listMemberRoles(client.refreshConfiguration().join());
        if (!memberRoles.contains(role.strip())) {
          throw new UsageException(
              "--roles has \"%s\", but the organization has only %s".formatted(role, memberRoles));
        }
      }
    }
  }

  private List<String> listMemberRoles(NetworkConfiguration configuration) throws IOException {
    Organization member = configuration.findOrganization(clientOptions.loadMember().getName());
    return member == null ? List.of() : member.getRolesList();
  }

  private IdentityLimits changeLimits(IdentityLimits current) {
    try {
      return limitOptions.applyOptions(current);
    } catch (IllegalArgumentException e) {
      throw new UsageException(String.valueOf(e.getMessage()));
    }
  }

  private VerifyingKey getPublicKey() throws IOException {
    Pkcs11Uri token = pkcs11.findToken();
    if (publicKeyHex != null) {
      if (token != null) {
        throw new UsageException("give --public-key or --pkcs11, but not both");
      }
      return UsageException.parseArgument(
          "--public-key", publicKeyHex, hex -> VerifyingKey.fromBytes(ByteString.fromHex(hex)));
    }
    // The key is stored first: a crash must not leave an enrolled identity without one.
    OrganizationDirectory organization = clientOptions.loadOrganization();
    Path keyFile = organization.getIdentityKeyFile(name);
    if (!organization.hasIdentityKey(name)) {
      // A token of an earlier release names no key, and would act as the new holder of the name.
      new TokenStore(organization.getPath(), InstantSource.system()).revokeIdentityTokens(name);
      SigningKeyFiles.generateKey(keyFile, token);
    } else if (token != null && !SigningKeyFiles.isInToken(keyFile, token)) {
      throw new UsageException(
          "%s has a key already, which is not in that token; move %s away to replace it"
              .formatted(name, keyFile));
    }
    return SigningKeyFiles.readVerifyingKey(keyFile);
  }
}
