package org.wuhollow.gateway.access;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.TokenStatus;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;

/**
 * Shares the revocations of tokens between a member's gateways. A revocation takes a reference of
 * the member, so it is permanent and replicated, and it names neither a user nor a secret.
 */
public final class Revocations {
  private static final Duration REFRESH_AGE = Duration.ofSeconds(2);

  /** With an older answer, a request waits for the next one. */
  private static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(4);

  /**
   * After this wait a request starts on the last answer, if peers check the token of a transaction.
   * A read ends with a confirmation.
   */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_TOKEN_COUNT = 100_000;

  /** As {@link org.wuhollow.client.LedgerClient#findTokenStatus}. */
  public interface StatusLookup {
    CompletableFuture<TokenStatus> findTokenStatus(ClientIdentity identity, String tokenId);
  }

  /** What the peers have answered about one token. */
  private final class TokenState {
    volatile boolean isRevoked;
    volatile boolean hasAnswer;

    /** Of the last answer or, after one, of the last wait that timed out. */
    volatile long checkedNanos;

    volatile long answerNanos;

    private @Nullable CompletableFuture<Void> lookup;
    private long lookupNanos;

    boolean isYoungerThan(Duration age) {
      return isRevoked || (hasAnswer && System.nanoTime() - checkedNanos < age.toNanos());
    }

    boolean isConfirmed() {
      return isRevoked || (hasAnswer && System.nanoTime() - answerNanos < MAX_ANSWER_AGE.toNanos());
    }

    /** Concurrent requests share a look-up, and a failure is not repeated at once. */
    synchronized CompletableFuture<Void> startLookup(Caller caller) {
      if (lookup == null
          || (lookup.isDone() && System.nanoTime() - lookupNanos >= RETRY_DELAY.toNanos())) {
        long startNanos = System.nanoTime();
        lookupNanos = startNanos;
        lookup =
            statuses
                .findTokenStatus(caller.identity(), caller.tokenId())
                .thenAccept(status -> recordAnswer(status, startNanos));
      }
      return lookup;
    }

    /**
     * Dates the answer back so that it expires with the lease of its peer, which can be cut off.
     */
    private void recordAnswer(TokenStatus status, long startNanos) {
      if (status.isRevoked()) {
        isRevoked = true;
      }
      long durationNanos = System.nanoTime() - startNanos;
      answerNanos =
          startNanos
              + status
                  .validity()
                  .map(
                      validity -> Math.min(durationNanos, validity.minus(MAX_ANSWER_AGE).toNanos()))
                  .orElse(durationNanos);
      checkedNanos = answerNanos;
      hasAnswer = true;
    }
  }

  private final StatusLookup statuses;
  private final BooleanSupplier hasPeerChecks;
  private final ConcurrentMap<String, TokenState> statesByTokenId =
      CacheBuilder.newBuilder().maximumSize(MAX_TOKEN_COUNT).<String, TokenState>build().asMap();

  /**
   * {@code hasPeerChecks} tells whether every peer refuses the transactions of a revoked token. One
   * of release 0.4.0 does not.
   */
  public Revocations(StatusLookup statuses, BooleanSupplier hasPeerChecks) {
    this.statuses = statuses;
    this.hasPeerChecks = hasPeerChecks;
  }

  /** Returns the reference whose cancellation revokes the token. */
  public static String formatReference(String tokenId) {
    return TokenRevocations.formatReference(tokenId);
  }

  /** Returns the last answer, and asks again in the background if that is old. */
  boolean isRevoked(Caller caller) {
    TokenState state = getState(caller.tokenId());
    if (!state.isYoungerThan(REFRESH_AGE)) {
      var _ = state.startLookup(caller);
    }
    return state.isRevoked;
  }

  boolean hasRecentAnswer(Caller caller) {
    TokenState state = getState(caller.tokenId());
    return hasPeerChecks.getAsBoolean() ? state.isYoungerThan(MAX_ANSWER_AGE) : state.isConfirmed();
  }

  void recordRevocation(String tokenId) {
    getState(tokenId).isRevoked = true;
  }

  /** Returns whether a peer has answered recently, unlike a wait that timed out. */
  boolean isConfirmed(Caller caller) {
    return getState(caller.tokenId()).isConfirmed();
  }

  /** Blocks for a new answer. Returns false if the request cannot start after {@code timeout}. */
  boolean awaitAnswer(Caller caller, Duration timeout) {
    TokenState state = getState(caller.tokenId());
    boolean isLastAnswerUsable = state.hasAnswer && hasPeerChecks.getAsBoolean();
    if (hasRecentAnswer(caller)
        || awaitConfirmation(
            caller, isLastAnswerUsable ? Comparators.min(timeout, REFRESH_TIMEOUT) : timeout)) {
      return true;
    }
    state.checkedNanos = System.nanoTime();
    return isLastAnswerUsable;
  }

  /** Blocks until {@link #isConfirmed}. Returns false after {@code timeout}. */
  boolean awaitConfirmation(Caller caller, Duration timeout) {
    TokenState state = getState(caller.tokenId());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!state.isConfirmed()) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      Throwable failure =
          state
              .startLookup(caller)
              .handle((_, thrown) -> thrown)
              .completeOnTimeout(null, remainingNanos, TimeUnit.NANOSECONDS)
              .join();
      if (failure != null) {
        ProblemCode code = Problem.fromFailure(failure).getCode();
        if (code == ProblemCode.FORBIDDEN || code == ProblemCode.INVALID_REQUEST) {
          // The peers refuse the identity or the client, and so the request too.
          return true;
        }
      }
      if (!state.isConfirmed()) {
        LockSupport.parkNanos(Math.min(RETRY_DELAY.toNanos(), deadlineNanos - System.nanoTime()));
      }
    }
    return true;
  }

  private TokenState getState(String tokenId) {
    TokenState state = statesByTokenId.get(tokenId);
    return state != null ? state : statesByTokenId.computeIfAbsent(tokenId, _ -> new TokenState());
  }
}
