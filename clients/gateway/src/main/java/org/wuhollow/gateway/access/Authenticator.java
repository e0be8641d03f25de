package org.wuhollow.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.Query;
import org.wuhollow.client.TokenStatus;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.oidc.BearerListener;

/**
 * Maps a token to a caller. Once {@link TokenStore#revokeToken} has returned, the token is refused.
 */
public final class Authenticator {
  private static final String SCHEME = "Bearer ";
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ROTATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ROTATION_POLL_INTERVAL = Duration.ofMillis(100);

  /** Loads the signing key of an identity. */
  public interface IdentityLoader {
    ClientIdentity loadIdentity(String name) throws IOException;

    /** Throws {@link Problem} if the key's file or device is absent, which can pass. */
    default ClientIdentity requireIdentity(String name) {
      try {
        return loadIdentity(name);
      } catch (IOException e) {
        // The cause names paths on this host.
        LoggerFactory.getLogger(Authenticator.class)
            .warn("Cannot load the key of identity {}: {}", name, e.getMessage());
        throw new Problem(
            ProblemCode.UNAVAILABLE,
            "the gateway cannot load the key of identity " + name + "; its log names the cause");
      }
    }
  }

  /** A token that was not revoked at {@code checkedNanos}. */
  private record Lease(String token, Caller caller, long checkedNanos) {
    boolean isValid() {
      return System.nanoTime() - checkedNanos < TokenStore.LEASE_DURATION.toNanos();
    }
  }

  private final TokenStore store;
  private final IdentityLoader identityLoader;
  private final InstantSource clock;
  private final Revocations revocations;
  private final @Nullable ProviderTokens providerTokens;

  /** Holds only tokens that were in the store, so callers cannot make it grow. */
  private final Map<String, Lease> leasesByTokenId = new ConcurrentHashMap<>();

  /** Knows only the tokens and revocations in {@code store}. */
  public Authenticator(TokenStore store, IdentityLoader identityLoader, InstantSource clock) {
    this(
        store,
        identityLoader,
        clock,
        new Revocations(
            (_, _) -> CompletableFuture.completedFuture(new TokenStatus(false, Optional.empty())),
            () -> true),
        null);
  }

  public Authenticator(
      TokenStore store,
      IdentityLoader identityLoader,
      InstantSource clock,
      Revocations revocations,
      @Nullable ProviderTokens providerTokens) {
    this.revocations = revocations;
    this.providerTokens = providerTokens;
    this.store = store;
    this.identityLoader = identityLoader;
    this.clock = clock;
  }

  public static String parseToken(@Nullable String authorization) {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Problem(
          ProblemCode.UNAUTHENTICATED,
          "send the header 'Authorization: Bearer TOKEN'; 'wuhollow token create' makes a token");
    }
    return authorization.substring(SCHEME.length()).strip();
  }

  /**
   * Returns the bearer of a genuine token, which must then pass {@link #checkToken}.
   *
   * @param refusalListener gets a refused token that the provider has signed, or that has the form
   *     of a stored one
   */
  public Caller identifyCaller(String text, BearerListener refusalListener) {
    if (providerTokens != null && !TokenStore.hasPrefix(text)) {
      return providerTokens.identifyCaller(text, refusalListener);
    }
    try {
      Lease lease = findLease(text);
      return lease == null ? renewLease(text, loadCaller(text)) : refreshCaller(lease);
    } catch (Problem e) {
      TokenStore.findId(text).ifPresent(id -> refusalListener.recordBearer(id, null));
      throw e;
    }
  }

  /** Throws if the token was revoked or has expired since {@code caller} was authenticated. */
  public void checkToken(Caller caller) {
    checkExpiry(
        caller.user() != null
            ? caller
            : refreshCaller(Objects.requireNonNull(leasesByTokenId.get(caller.tokenId()))));
    if (revocations.isRevoked(caller)) {
      throw createUnknownTokenProblem();
    }
  }

  /** Returns false if a request must first pass {@link #checkTokenAtPeers}. */
  public boolean hasRecentAnswer(Caller caller) {
    return revocations.hasRecentAnswer(caller);
  }

  /**
   * Like {@link #checkToken}, but first waits for the revocations of the member's other gateways.
   *
   * @param needsPeer whether to throw if no usable answer arrives
   * @return how long it has waited
   */
  public Duration checkTokenAtPeers(Caller caller, Duration timeout, boolean needsPeer) {
    long startNanos = System.nanoTime();
    if (!revocations.awaitAnswer(
            caller, needsPeer ? timeout : Comparators.min(timeout, STATUS_TIMEOUT))
        && needsPeer) {
      throw createUnansweredProblem(timeout);
    }
    checkToken(caller);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Returns whether {@link #confirmToken} would not block. */
  public boolean isConfirmed(Caller caller) {
    return revocations.isConfirmed(caller);
  }

  /**
   * Like {@link #checkToken}, but also throws unless a peer has just answered for the token. Call
   * it before data leaves: the peer that served it may be the first one to return after an outage.
   */
  public void confirmToken(Caller caller) {
    if (!revocations.awaitConfirmation(caller, Query.DEFAULT_TIMEOUT)) {
      throw createUnansweredProblem(Query.DEFAULT_TIMEOUT);
    }
    checkToken(caller);
  }

  /** Returns whether a peer has recently answered for the token, or does within {@code timeout}. */
  public boolean awaitConfirmation(Caller caller, Duration timeout) {
    return revocations.awaitConfirmation(caller, timeout);
  }

  /** Refuses the token from now on, without waiting for the next look-up. */
  public void recordRevocation(Caller caller) {
    revocations.recordRevocation(caller.tokenId());
  }

  /**
   * Returns {@code caller} with the key that replaces its admin key, or empty if none appears in
   * time. A copy of the member's directory gets that key only after the peers refuse the old one.
   * {@code keySelector} returns the key with which an identity signs in the current configuration.
   */
  public Optional<Caller> awaitRotatedKey(
      Caller caller, Function<ClientIdentity, SigningKey> keySelector) {
    long deadlineNanos = System.nanoTime() + ROTATION_TIMEOUT.toNanos();
    while (caller.identity().name().equals(ClientIdentity.ADMIN_NAME)
        && System.nanoTime() - deadlineNanos < 0) {
      SigningKey key = keySelector.apply(loadAdmin());
      if (!key.getVerifyingKey().equals(caller.identity().signingKey().getVerifyingKey())) {
        // A new identity has no cached refusal, and a refusal of the same key is then final.
        return Optional.of(caller.withIdentity(new ClientIdentity(ClientIdentity.ADMIN_NAME, key)));
      }
      LockSupport.parkNanos(ROTATION_POLL_INTERVAL.toNanos());
    }
    return Optional.empty();
  }

  /** Returns a listener that stops an operation once {@link #checkToken} would throw. */
  public AttemptListener createSubmissionCheck(Caller caller, Consumer<Hash> submissionConsumer) {
    return new AttemptListener() {
      @Override
      public void onSubmit(Hash transactionId, long expiryHeight) {
        submissionConsumer.accept(transactionId);
      }

      // The last look-up can be older than a revocation that the peer has committed.
      @Override
      public String getTokenId() {
        return caller.tokenId();
      }

      @Override
      public boolean isAuthorized() {
        try {
          checkToken(caller);
          return true;
        } catch (Problem _) {
          return false;
        }
      }
    };
  }

  private Caller refreshCaller(Lease lease) {
    return lease.isValid() ? lease.caller() : renewLease(lease.token(), lease.caller());
  }

  private Caller renewLease(String text, Caller caller) {
    long nowNanos = System.nanoTime();
    if (store.isRevoked(caller.tokenId())) {
      throw createUnknownTokenProblem();
    }
    Caller current =
        caller.identity().name().equals(ClientIdentity.ADMIN_NAME)
            ? reloadAdminKey(caller)
            : caller;
    leasesByTokenId.put(caller.tokenId(), new Lease(text, current, nowNanos));
    return current;
  }

  /** Only the admin's key can change without a revocation, so only its tokens follow the file. */
  private Caller reloadAdminKey(Caller caller) {
    ClientIdentity admin = loadAdmin();
    return TokenStore.formatPublicKey(admin).equals(TokenStore.formatPublicKey(caller.identity()))
        ? caller
        : caller.withIdentity(admin);
  }

  private ClientIdentity loadAdmin() {
    return identityLoader.requireIdentity(ClientIdentity.ADMIN_NAME);
  }

  private @Nullable Lease findLease(String text) {
    Lease lease = leasesByTokenId.get(TokenStore.extractId(text));
    return lease != null
            && MessageDigest.isEqual(lease.token().getBytes(UTF_8), text.getBytes(UTF_8))
        ? lease
        : null;
  }

  private Caller loadCaller(String text) {
    try {
      TokenRecord stored =
          store.findToken(text).orElseThrow(Authenticator::createUnknownTokenProblem);
      if (store.isRevoked(stored.id())) {
        throw createUnknownTokenProblem();
      }
      ClientIdentity identity = identityLoader.requireIdentity(stored.identity());
      if (!stored.publicKey().isEmpty()
          && !stored.publicKey().equals(TokenStore.formatPublicKey(identity))) {
        throw new Problem(
            ProblemCode.UNAUTHENTICATED,
            "the token belongs to an earlier key of identity "
                + identity.name()
                + "; 'wuhollow token create' makes another");
      }
      return new Caller(
          stored.id(),
          Instant.parse(stored.expires()),
          stored.readOnly(),
          stored.governance(),
          identity,
          null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkExpiry(Caller caller) {
    if (!clock.instant().isBefore(caller.expiry())) {
      throw new Problem(
          ProblemCode.UNAUTHENTICATED,
          "the token expired at "
              + caller.expiry()
              + (caller.user() == null
                  ? "; 'wuhollow token create' makes another"
                  : "; sign in again"));
    }
  }

  private static Problem createUnansweredProblem(Duration timeout) {
    return new Problem(
        ProblemCode.UNAVAILABLE,
        "not settled: no peer of the organization has answered within "
            + timeout.toSeconds()
            + " s whether the token is revoked; repeat the request");
  }

  private static Problem createUnknownTokenProblem() {
    return new Problem(ProblemCode.UNAUTHENTICATED, "the token is unknown or revoked");
  }
}
