package org.wuhollow.gateway.access;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.protocol.Organization;

/**
 * Tells whether an identity is still enrolled, for what the gateway answers without a peer. While
 * no peer answers, the last answer stands: the network's health stays visible to an enrolled
 * identity, and a revoked one stays refused.
 */
public final class EnrollmentChecker {
  private static final Duration CACHE_DURATION = Duration.ofSeconds(2);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The last answer, with the time at which an acceptance was asked for, a refusal arrived or, if
   * it is stale, a refresh last failed. Before the first answer, both {@code roles} and {@code
   * refusal} are null.
   */
  private record Enrollment(
      @Nullable List<String> roles, @Nullable String refusal, long checkedNanos, boolean isStale) {
    Optional<List<String>> findRoles() {
      if (refusal != null) {
        throw new Problem(ProblemCode.FORBIDDEN, refusal);
      }
      return Optional.ofNullable(roles);
    }

    Enrollment markStale() {
      return new Enrollment(roles, refusal, System.nanoTime(), true);
    }
  }

  private final LedgerClient client;

  /** Concurrent requests of one identity share a query. */
  private final Map<ClientIdentity, CompletableFuture<Enrollment>> enrollments =
      new ConcurrentHashMap<>();

  public EnrollmentChecker(LedgerClient client) {
    this.client = client;
  }

  /** Throws if a peer has refused the identity. Returns empty if no peer has answered so far. */
  public Optional<List<String>> findRoles(ClientIdentity identity) {
    return enrollments.compute(identity, this::refreshEnrollment).join().findRoles();
  }

  /** Runs a read as {@code identity}. If a peer refuses the identity, so do all later checks. */
  public <T> T trackRefusal(ClientIdentity identity, Supplier<T> read) {
    try {
      return read.get();
    } catch (LedgerException e) {
      if (e.getCode() == ErrorCode.UNAUTHORIZED) {
        var refusal = new Enrollment(null, e.getMessage(), System.nanoTime(), false);
        // Peers deny a confined identity some requests, which does not show that it is revoked.
        enrollments.compute(
            identity,
            (_, known) ->
                known != null && mayBeConfined(known)
                    ? fetchEnrollment(identity, 0, REFRESH_TIMEOUT).exceptionally(_ -> refusal)
                    : CompletableFuture.completedFuture(refusal));
      }
      throw e;
    }
  }

  public void checkNotRefused(ClientIdentity identity) {
    var _ = findRoles(identity);
  }

  /** Throws if a peer has refused the identity. Returns false if the last answer is outdated. */
  public boolean isConfirmed(ClientIdentity identity) {
    Enrollment known = enrollments.compute(identity, this::refreshEnrollment).join();
    return known.findRoles().isPresent() && !known.isStale();
  }

  /**
   * Throws unless a peer has just accepted the identity, and the client has reached {@code
   * minHeight}.
   */
  public void checkEnrollment(ClientIdentity identity, long minHeight, Duration timeout) {
    Enrollment known = enrollments.compute(identity, this::refreshEnrollment).join();
    if (minHeight > client.getHeight() || known.findRoles().isEmpty() || known.isStale()) {
      CompletableFuture<Enrollment> enrollment = fetchEnrollment(identity, minHeight, timeout);
      enrollment.join();
      enrollments.put(identity, enrollment);
    }
  }

  private static boolean mayBeConfined(CompletableFuture<Enrollment> known) {
    if (!known.isDone()) {
      return true;
    }
    List<String> roles = known.resultNow().roles();
    return roles != null && org.wuhollow.contract.Caller.findCustomer(roles).isPresent();
  }

  private CompletableFuture<Enrollment> refreshEnrollment(
      ClientIdentity identity, @Nullable CompletableFuture<Enrollment> known) {
    if (known != null
        && (!known.isDone()
            || System.nanoTime() - known.resultNow().checkedNanos() < CACHE_DURATION.toNanos())) {
      return known;
    }
    Enrollment last = known == null ? new Enrollment(null, null, 0, true) : known.resultNow();
    long startNanos = System.nanoTime();
    // The SDK asks all own peers before it reports a refusal, which a slow one delays by seconds.
    CompletableFuture<Enrollment> answer =
        fetchEnrollment(identity, 0, Query.DEFAULT_TIMEOUT)
            .exceptionally(failure -> interpretFailure(failure, last));
    var _ = answer.thenAcceptAsync(late -> recordRefusal(identity, late, startNanos));
    return answer
        .copy()
        .orTimeout(REFRESH_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .exceptionally(_ -> last.markStale());
  }

  private static Enrollment interpretFailure(Throwable failure, Enrollment last) {
    Problem problem = Problem.fromFailure(failure);
    return problem.getCode() == ProblemCode.FORBIDDEN
        ? new Enrollment(null, problem.getMessage(), System.nanoTime(), false)
        : last.markStale();
  }

  /** Keeps the answer to a query that started after {@code startNanos}. */
  private void recordRefusal(ClientIdentity identity, Enrollment answer, long startNanos) {
    if (answer.refusal() != null && !answer.isStale()) {
      enrollments.merge(
          identity,
          CompletableFuture.completedFuture(answer),
          (known, refusal) ->
              known.isDone()
                      && !known.resultNow().isStale()
                      && known.resultNow().checkedNanos() - startNanos > 0
                  ? known
                  : refusal);
    }
  }

  /** The query has the identity's own credential, so a peer refuses it after a revocation. */
  private CompletableFuture<Enrollment> fetchEnrollment(
      ClientIdentity identity, long minHeight, Duration timeout) {
    boolean isAdmin = identity.name().equals(ClientIdentity.ADMIN_NAME);
    Query query =
        isAdmin
            ? Query.of(identity, "identity", "list_identities", Map.of("limit", "1"))
            : Query.of(identity, "identity", "get_identity", Map.of("name", identity.name()));
    long startNanos = System.nanoTime();
    return client
        .evaluate(query.withMinHeight(minHeight).withTimeout(timeout))
        .thenApply(result -> new Enrollment(parseRoles(isAdmin, result), null, startNanos, false));
  }

  private List<String> parseRoles(boolean isAdmin, QueryResult result) {
    if (!isAdmin) {
      return Json.decode(result.value()).path("roles").valueStream().map(JsonNode::asText).toList();
    }
    Organization organization =
        client.getConfiguration().findOrganization(client.getOrganizationId());
    return organization == null ? List.of() : organization.getRolesList();
  }
}
