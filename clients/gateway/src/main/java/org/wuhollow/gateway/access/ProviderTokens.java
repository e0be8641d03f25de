package org.wuhollow.gateway.access;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.function.Predicate;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.oidc.AccessRule;
import org.wuhollow.gateway.oidc.BearerListener;
import org.wuhollow.gateway.oidc.OpenIdProvider;

/** Maps the tokens of an OpenID provider to callers. */
public final class ProviderTokens {
  /** Bounds the use of an identity's replaced key, and of a key that the provider has withdrawn. */
  private static final Duration CACHE_DURATION = Duration.ofSeconds(10);

  private static final int MAX_CACHED_TOKEN_COUNT = 4_096;

  private final OpenIdProvider provider;
  private final Authenticator.IdentityLoader identityLoader;
  private final Predicate<String> hasKey;
  private final Cache<String, Caller> callersByToken =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_CACHED_TOKEN_COUNT)
          .expireAfterWrite(CACHE_DURATION)
          .build();

  public ProviderTokens(
      OpenIdProvider provider,
      Authenticator.IdentityLoader identityLoader,
      Predicate<String> hasKey) {
    this.hasKey = hasKey;
    this.provider = provider;
    this.identityLoader = identityLoader;
  }

  /** Throws {@link Problem}. The caller can have expired. */
  Caller identifyCaller(String token, BearerListener refusalListener) {
    Caller caller = callersByToken.getIfPresent(token);
    if (caller == null) {
      caller = loadCaller(provider.verifyToken(token, refusalListener));
      callersByToken.put(token, caller);
    }
    return caller;
  }

  private Caller loadCaller(OpenIdProvider.User user) {
    // The name becomes a file name.
    if (!Proposal.isIdentityName(user.identity())) {
      throw new Problem(
          ProblemCode.FORBIDDEN, "'" + user.identity() + "' cannot be the name of an identity");
    }
    if (!hasKey.test(user.identity())) {
      throw new Problem(
          ProblemCode.FORBIDDEN,
          "the gateway has no key of identity "
              + user.identity()
              + "; 'wuhollow identity enroll' creates one");
    }
    return new Caller(
        user.tokenId(),
        user.expiry(),
        user.access() == AccessRule.Access.READ_ONLY,
        user.access() == AccessRule.Access.GOVERNANCE,
        identityLoader.requireIdentity(user.identity()),
        user.name());
  }
}
