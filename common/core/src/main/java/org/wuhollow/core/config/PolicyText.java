package org.wuhollow.core.config;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.Policy;

/**
 * The text form of a policy: an organization name, {@code Majority()}, {@code AnyOf(n)}, {@code
 * AND(p, ...)}, {@code OR(p, ...)} or {@code OutOf(n, p, ...)}.
 */
public final class PolicyText {
  private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9._-]+|\\S");

  private final String text;
  private final List<Organization> organizations;
  private final ArrayDeque<String> tokens = new ArrayDeque<>();

  private PolicyText(String text, List<Organization> organizations) {
    this.text = text;
    this.organizations = organizations;
    TOKEN.matcher(text).results().forEach(match -> tokens.add(match.group()));
  }

  /** Throws {@link ConfigurationException} on a syntax error or an unknown organization. */
  public static Policy parse(String text, List<Organization> organizations) {
    PolicyText parser = new PolicyText(text, organizations);
    Policy policy = parser.parsePolicy(1);
    if (!parser.tokens.isEmpty()) {
      throw parser.createError("unexpected '" + parser.tokens.peek() + "' after the end");
    }
    return policy;
  }

  public static String format(Policy policy, List<Organization> organizations) {
    return switch (policy.getRuleCase()) {
      case ORGANIZATION_ID ->
          organizations.stream()
              .filter(organization -> organization.getId() == policy.getOrganizationId())
              .map(Organization::getName)
              .findFirst()
              .orElse("#" + policy.getOrganizationId());
      case ANY_ORGANIZATIONS -> "AnyOf(" + policy.getAnyOrganizations() + ")";
      case MAJORITY -> "Majority()";
      case THRESHOLD -> {
        int count = policy.getThreshold().getCount();
        List<Policy> children = policy.getThreshold().getPoliciesList();
        String prefix =
            count == children.size() ? "AND(" : count == 1 ? "OR(" : "OutOf(" + count + ", ";
        yield children.stream()
            .map(child -> format(child, organizations))
            .collect(Collectors.joining(", ", prefix, ")"));
      }
      case RULE_NOT_SET -> "";
    };
  }

  private Policy parsePolicy(int depth) {
    if (depth > Policies.MAX_DEPTH) {
      throw createError("nests deeper than " + Policies.MAX_DEPTH + " levels");
    }
    String name = takeToken();
    if (!acceptToken("(")) {
      return organizations.stream()
          .filter(organization -> organization.getName().equals(name))
          .map(organization -> Policies.requireOrganization(organization.getId()))
          .findFirst()
          .orElseThrow(() -> createError("'" + name + "' is not an organization"));
    }
    Policy policy =
        switch (name.toUpperCase(Locale.ROOT)) {
          case "MAJORITY" -> Policies.requireMajority();
          case "ANYOF" -> Policies.requireAny(parseCount());
          case "OR" -> Policies.requireOutOf(1, parseTerms(depth));
          case "AND" -> {
            List<Policy> terms = parseTerms(depth);
            yield Policies.requireOutOf(terms.size(), terms);
          }
          case "OUTOF" -> {
            int count = parseCount();
            requireToken(",");
            yield Policies.requireOutOf(count, parseTerms(depth));
          }
          default -> throw createError("'" + name + "' is not AND, OR, OutOf, AnyOf or Majority");
        };
    requireToken(")");
    return policy;
  }

  private List<Policy> parseTerms(int depth) {
    List<Policy> terms = new ArrayList<>();
    do {
      terms.add(parsePolicy(depth + 1));
    } while (acceptToken(","));
    return terms;
  }

  private int parseCount() {
    String token = takeToken();
    if (!token.matches("[0-9]{1,6}")) {
      throw createError("expected a count, found '" + token + "'");
    }
    return Integer.parseInt(token);
  }

  private String takeToken() {
    if (tokens.isEmpty()) {
      throw createError("ends too early");
    }
    return tokens.remove();
  }

  private boolean acceptToken(String expected) {
    return expected.equals(tokens.peek()) && tokens.poll() != null;
  }

  private void requireToken(String expected) {
    String token = takeToken();
    if (!token.equals(expected)) {
      throw createError("expected '" + expected + "', found '" + token + "'");
    }
  }

  private ConfigurationException createError(String cause) {
    return new ConfigurationException("policy \"" + text + "\": " + cause);
  }
}
