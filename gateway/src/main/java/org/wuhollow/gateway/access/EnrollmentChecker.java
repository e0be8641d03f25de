package org.wuhollow.gateway.access;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.HttpStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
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
  private static final Duration FIRST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(3);

  /** An answer, with the time at which it arrived or a refresh last failed. */
  private record Enrollment(List<String> roles, long checkedNanos) {}

  private final LedgerClient client;

  /** Concurrent requests of one identity share a query. */
  private final Map<ClientIdentity, CompletableFuture<Enrollment>> enrollments =
      new ConcurrentHashMap<>();

  public EnrollmentChecker(LedgerClient client) {
    this.client = client;
  }

  /**
   * Returns the identity's roles, or throws if it is not enrolled. While no peer answers, the last
   * answer stands, so that the network's health stays visible and event streams stay open.
   */
  public List<String> checkEnrollment(ClientIdentity identity) {
    try {
      return enrollments.compute(identity, this::refreshEnrollment).join().roles();
    } catch (CompletionException e) {
      throw ProblemResponses.toProblem(e);
    }
  }

  private CompletableFuture<Enrollment> refreshEnrollment(
      ClientIdentity identity, @Nullable CompletableFuture<Enrollment> known) {
    if (known == null || known.isCompletedExceptionally()) {
      return fetchEnrollment(identity, FIRST_TIMEOUT);
    }
    if (known.state() != Future.State.SUCCESS
        || System.nanoTime() - known.resultNow().checkedNanos() < CACHE_DURATION.toNanos()) {
      return known;
    }
    return fetchEnrollment(identity, REFRESH_TIMEOUT)
        .exceptionally(
            failure -> {
              Problem problem = ProblemResponses.toProblem(failure);
              if (problem.getCode().getStatus() != HttpStatus.SERVICE_UNAVAILABLE.getCode()) {
                throw problem;
              }
              return new Enrollment(known.resultNow().roles(), System.nanoTime());
            });
  }

  /** The identity signs the query itself, so a peer refuses it after a revocation. */
  private CompletableFuture<Enrollment> fetchEnrollment(ClientIdentity identity, Duration timeout) {
    boolean isAdmin = identity.name().equals(ClientIdentity.ADMIN_NAME);
    Query query =
        isAdmin
            ? Query.of(identity, "identity", "list_identities", Map.of("limit", "1"))
            : Query.of(identity, "identity", "get_identity", Map.of("name", identity.name()));
    return client
        .evaluate(query.withTimeout(timeout))
        .thenApply(result -> new Enrollment(parseRoles(isAdmin, result), System.nanoTime()));
  }

  private List<String> parseRoles(boolean isAdmin, QueryResult result) {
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
