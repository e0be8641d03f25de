package org.wuhollow.gateway.access;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemResponses;
import org.wuhollow.protocol.Organization;

/**
 * Tells whether an identity is still enrolled. Peers check that for transactions and queries, but
 * reports, blocks and events carry no identity, so the gateway has to.
 */
public final class EnrollmentChecker {
  private static final Duration CACHE_DURATION = Duration.ofSeconds(2);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

  private static final class Enrollment {
    final ReentrantLock lock = new ReentrantLock();
    long checkedNanos;
    @Nullable List<String> roles;
  }

  private final LedgerClient client;
  private final Map<ClientIdentity, Enrollment> enrollments = new ConcurrentHashMap<>();

  public EnrollmentChecker(LedgerClient client) {
    this.client = client;
  }

  /**
   * Returns the identity's roles, or throws if it is not enrolled. While no peer answers, the last
   * answer stands: the network's health must stay visible, and no ledger data can be read then.
   */
  public List<String> checkEnrollment(ClientIdentity identity) {
    Enrollment enrollment = enrollments.computeIfAbsent(identity, _ -> new Enrollment());
    enrollment.lock.lock();
    try {
      List<String> roles = enrollment.roles;
      if (roles != null && System.nanoTime() - enrollment.checkedNanos < CACHE_DURATION.toNanos()) {
        return roles;
      }
      try {
        roles = fetchRoles(identity);
      } catch (CompletionException e) {
        Problem problem = ProblemResponses.toProblem(e);
        if (roles == null
            || problem.getCode().getStatus() != HttpStatus.SERVICE_UNAVAILABLE.getCode()) {
          enrollment.roles = null;
          throw problem;
        }
      }
      enrollment.roles = roles;
      enrollment.checkedNanos = System.nanoTime();
      return roles;
    } finally {
      enrollment.lock.unlock();
    }
  }

  /** The identity signs the query itself, so a peer refuses it after a revocation. */
  private List<String> fetchRoles(ClientIdentity identity) {
    boolean isAdmin = identity.name().equals(ClientIdentity.ADMIN_NAME);
    Query query =
        isAdmin
            ? Query.of(identity, "identity", "list_identities", Map.of("limit", "1"))
            : Query.of(identity, "identity", "get_identity", Map.of("name", identity.name()));
    QueryResult result = client.evaluate(query.withTimeout(QUERY_TIMEOUT)).join();
    Organization organization =
        client.getConfiguration().findOrganization(client.getOrganizationId());
    List<String> organizationRoles = organization == null ? List.of() : organization.getRolesList();
    return isAdmin
        ? organizationRoles
        : Json.putResult(Json.createObject(), result.value())
            .at("/result/roles")
            .valueStream()
            .map(JsonNode::asText)
            .filter(organizationRoles::contains)
            .toList();
  }
}
