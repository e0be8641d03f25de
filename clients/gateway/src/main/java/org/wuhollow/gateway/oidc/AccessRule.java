package org.wuhollow.gateway.oidc;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Enums;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.core.transaction.Proposal;

/**
 * What the users get whose {@code claim} is or contains {@code value}.
 *
 * @param identity null for the identity with the user's own name
 */
public record AccessRule(String claim, String value, @Nullable String identity, Access access) {
  /** As the options of {@code token create}. */
  public enum Access {
    READ_ONLY,
    TRANSACT,
    GOVERNANCE;

    /** Jackson's own parser would also accept an ordinal. */
    @JsonCreator
    static Access parseName(String name) {
      return Enums.getIfPresent(Access.class, name.toUpperCase(Locale.ROOT))
          .toJavaUtil()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "access is '" + name + "', but must be read_only, transact or governance"));
    }
  }

  public AccessRule {
    OidcSettings.requireSetting(claim, "a rule's claim");
    OidcSettings.requireSetting(value, "a rule's value");
    if (identity != null && !Proposal.isIdentityName(identity)) {
      throw new IllegalArgumentException("'" + identity + "' cannot be the name of an identity");
    }
    access = Objects.requireNonNullElse(access, Access.READ_ONLY);
    if (access == Access.GOVERNANCE && !ClientIdentity.ADMIN_NAME.equals(identity)) {
      throw new IllegalArgumentException("access: governance requires identity: admin");
    }
  }

  boolean matchesClaims(JsonNode claims) {
    JsonNode actual = findClaim(claims, claim);
    return actual.isArray()
        ? actual.valueStream().anyMatch(this::equalsValue)
        : equalsValue(actual);
  }

  /** A name that starts with a slash is a JSON Pointer. An unverified address counts as absent. */
  static JsonNode findClaim(JsonNode claims, String name) {
    if (name.equals("email") && !claims.path("email_verified").asBoolean()) {
      return MissingNode.getInstance();
    }
    return name.startsWith("/") ? claims.at(name) : claims.path(name);
  }

  private boolean equalsValue(JsonNode actual) {
    return actual.isValueNode() && !actual.isNull() && actual.asText().equals(value);
  }
}
