package org.wuhollow.gateway.access;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;

/** Maps the Authorization header to a caller. A revocation applies to the very next request. */
public final class Authenticator {
  private static final String SCHEME = "Bearer ";

  /** Loads the signing key of an identity. */
  public interface IdentityLoader {
    ClientIdentity loadIdentity(String name) throws IOException;
  }

  private final TokenStore store;
  private final IdentityLoader identityLoader;
  private final InstantSource clock;

  /** Holds only tokens that were in the store, so callers cannot make it grow. */
  private final Map<String, Caller> callersByTokenHash = new ConcurrentHashMap<>();

  public Authenticator(TokenStore store, IdentityLoader identityLoader, InstantSource clock) {
    this.store = store;
    this.identityLoader = identityLoader;
    this.clock = clock;
  }

  public Caller authenticateCaller(@Nullable String authorization) throws IOException {
    if (authorization == null
        || !authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Problem(
          ProblemCode.UNAUTHENTICATED,
          "send the header 'Authorization: Bearer TOKEN'; 'wuhollow token create' makes a token");
    }
    String text = authorization.substring(SCHEME.length()).strip();
    String tokenHash = TokenStore.computeHash(text);
    Caller caller = callersByTokenHash.get(tokenHash);
    if (caller == null) {
      TokenRecord stored =
          store.findToken(text).orElseThrow(Authenticator::createUnknownTokenProblem);
      caller =
          new Caller(
              stored.id(),
              Instant.parse(stored.expires()),
              stored.readOnly(),
              identityLoader.loadIdentity(stored.identity()));
      callersByTokenHash.put(tokenHash, caller);
    }
    checkToken(caller);
    return caller;
  }

  /** Throws if the token was revoked or has expired since {@code caller} was authenticated. */
  public void checkToken(Caller caller) {
    if (store.isRevoked(caller.tokenId())) {
      throw createUnknownTokenProblem();
    }
    if (!clock.instant().isBefore(caller.expiry())) {
      throw new Problem(
          ProblemCode.UNAUTHENTICATED,
          "the token expired at " + caller.expiry() + "; 'wuhollow token create' makes another");
    }
  }

  private static Problem createUnknownTokenProblem() {
    return new Problem(ProblemCode.UNAUTHENTICATED, "the token is unknown or revoked");
  }
}
