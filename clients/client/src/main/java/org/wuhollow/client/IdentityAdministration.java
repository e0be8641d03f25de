package org.wuhollow.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.VerifyingKey;
import org.wuhollow.core.transaction.IdentityLimits;

/** Manages an organization's client identities through the identity contract. */
public final class IdentityAdministration {
  private static final String CONTRACT = "identity";

  private final LedgerClient client;
  private final ClientIdentity admin;
  private final @Nullable IdentityLimits limits;
  private final @Nullable UnaryOperator<IdentityLimits> limitsChange;

  public IdentityAdministration(LedgerClient client, ClientIdentity admin) {
    this(client, admin, null, null);
  }

  private IdentityAdministration(
      LedgerClient client,
      ClientIdentity admin,
      @Nullable IdentityLimits limits,
      @Nullable UnaryOperator<IdentityLimits> limitsChange) {
    this.limitsChange = limitsChange;
    this.limits = limits;
    this.client = client;
    this.admin = admin;
  }

  /**
   * Returns an instance whose enrollments replace the identity's limits. Any other enrollment keeps
   * them. The change invalidates the identity's transactions in flight and its approval requests.
   *
   * @throws LedgerException while a peer of the network can be one that would ignore limits
   */
  public IdentityAdministration withLimits(IdentityLimits limits) {
    requireLimitsSupport();
    return new IdentityAdministration(client, admin, limits, null);
  }

  /**
   * Like {@link #withLimits}, but with the limits that {@code change} derives from those in force.
   * It runs again if another transaction has changed the identity, so that no change is lost.
   */
  public IdentityAdministration withLimitsChange(UnaryOperator<IdentityLimits> change) {
    requireLimitsSupport();
    return new IdentityAdministration(client, admin, null, change);
  }

  /** Returns an identity's limits. Fails as {@code REJECTED} if it was never enrolled. */
  public CompletableFuture<IdentityLimits> getLimits(String name) {
    return getIdentity(name).thenApply(result -> IdentityDocuments.parseLimits(result.value()));
  }

  public CompletableFuture<Outcome> enrollIdentity(
      String name, VerifyingKey publicKey, Collection<String> roles) {
    Map<String, String> arguments =
        new HashMap<>(
            Map.of(
                "name", name, "public_key", publicKey.toHex(), "roles", String.join(",", roles)));
    if (limitsChange != null) {
      return new LimitsChange(client, admin, arguments, limitsChange).submitEnrollment();
    }
    if (limits != null) {
      arguments.put("limits", limits.formatText());
    }
    return client.submit(Operation.of(admin, CONTRACT, "enroll", arguments));
  }

  /**
   * Enrolls an identity that can act only for {@code customer}, and read no other confidential
   * amount of the organization. A name keeps its customer for good.
   *
   * @throws LedgerException before rules version 4, when a peer may not know of confinements
   */
  public CompletableFuture<Outcome> enrollConfinedIdentity(
      String name, VerifyingKey publicKey, Collection<String> roles, String customer) {
    if (!RulesFeature.SECRETS.isActiveUnder(client.getConfiguration().getRulesVersion())) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          "an identity can be confined to a customer only once the members have activated release 0.4.0");
    }
    if (customer.contains(",")) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST, "a customer's ID cannot contain a comma");
    }
    return enrollIdentity(
        name, publicKey, Stream.concat(roles.stream(), Stream.of("customer:" + customer)).toList());
  }

  /** Also invalidates the identity's transactions that are ordered after the revocation. */
  public CompletableFuture<Outcome> revokeIdentity(String name) {
    return client.submit(Operation.of(admin, CONTRACT, "revoke", Map.of("name", name)));
  }

  public CompletableFuture<QueryResult> getIdentity(String name) {
    return client.evaluate(Query.of(admin, CONTRACT, "get_identity", Map.of("name", name)));
  }

  /** Returns the first page of identities, by name. */
  public CompletableFuture<QueryResult> listIdentities() {
    return client.evaluate(Query.of(admin, CONTRACT, "list_identities", Map.of()));
  }

  /** Returns the page of identities that follows {@code lastName}. */
  public CompletableFuture<QueryResult> listIdentitiesAfter(String lastName) {
    return client.evaluate(Query.of(admin, CONTRACT, "list_identities", Map.of("after", lastName)));
  }

  private void requireLimitsSupport() {
    if (client
        .getConfiguration()
        .getContracts()
        .contains(ConfigurationDefaults.IDENTITY_CONTRACT)) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          "an identity can have limits only once the members have activated the rules and contracts of release 0.4.0 with 'wuhollow config propose upgrade', since earlier peers would not enforce them");
    }
  }
}
