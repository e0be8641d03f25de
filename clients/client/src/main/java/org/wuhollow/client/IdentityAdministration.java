package org.wuhollow.client;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.VerifyingKey;

/** Manages an organization's client identities through the identity contract. */
public final class IdentityAdministration {
  private static final String CONTRACT = "identity";

  private final LedgerClient client;
  private final ClientIdentity admin;

  public IdentityAdministration(LedgerClient client, ClientIdentity admin) {
    this.client = client;
    this.admin = admin;
  }

  public CompletableFuture<Outcome> enrollIdentity(
      String name, VerifyingKey publicKey, Collection<String> roles) {
    Map<String, String> arguments =
        Map.of("name", name, "public_key", publicKey.toHex(), "roles", String.join(",", roles));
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
}
