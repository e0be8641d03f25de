package org.wuhollow.core.config;

import java.util.List;
import java.util.Set;
import org.wuhollow.protocol.Policy;

/** Builds and evaluates policies. {@link PolicyText} has their text form. */
public final class Policies {
  static final int MAX_DEPTH = 8;

  private Policies() {}

  public static Policy requireOrganization(int organizationId) {
    return Policy.newBuilder().setOrganizationId(organizationId).build();
  }

  public static Policy requireAny(int organizationCount) {
    return Policy.newBuilder().setAnyOrganizations(organizationCount).build();
  }

  public static Policy requireMajority() {
    return Policy.newBuilder().setMajority(true).build();
  }

  public static Policy requireOutOf(int count, List<Policy> policies) {
    return Policy.newBuilder()
        .setThreshold(Policy.Threshold.newBuilder().setCount(count).addAllPolicies(policies))
        .build();
  }

  /**
   * Evaluates {@code policy} for {@code signers}, all among the network's {@code
   * organizationCount}.
   */
  public static boolean isSatisfied(Policy policy, OrganizationSet signers, int organizationCount) {
    return switch (policy.getRuleCase()) {
      case ORGANIZATION_ID -> signers.contains(policy.getOrganizationId());
      case ANY_ORGANIZATIONS -> signers.size() >= policy.getAnyOrganizations();
      case MAJORITY -> signers.size() > organizationCount / 2;
      case THRESHOLD -> {
        int satisfiedCount = 0;
        for (Policy child : policy.getThreshold().getPoliciesList()) {
          satisfiedCount += isSatisfied(child, signers, organizationCount) ? 1 : 0;
        }
        yield satisfiedCount >= policy.getThreshold().getCount();
      }
      case RULE_NOT_SET -> false;
    };
  }

  /** Requires that {@code policy} needs a signer and that {@code organizations} can satisfy it. */
  static void validate(
      String description, Policy policy, OrganizationSet organizations, int depth) {
    ConfigurationException.require(
        depth <= MAX_DEPTH, "%s nests deeper than %d levels", description, MAX_DEPTH);
    switch (policy.getRuleCase()) {
      case ORGANIZATION_ID ->
          ConfigurationException.require(
              organizations.contains(policy.getOrganizationId()),
              "%s names organization ID %d, which is not a member",
              description,
              policy.getOrganizationId());
      case ANY_ORGANIZATIONS ->
          ConfigurationException.require(
              policy.getAnyOrganizations() >= 1
                  && policy.getAnyOrganizations() <= organizations.size(),
              "%s requires %d organizations, but must require 1 to %d",
              description,
              policy.getAnyOrganizations(),
              organizations.size());
      case MAJORITY ->
          ConfigurationException.require(
              policy.getMajority(), "%s has majority set to false", description);
      case THRESHOLD -> {
        List<Policy> children = policy.getThreshold().getPoliciesList();
        int count = policy.getThreshold().getCount();
        ConfigurationException.require(
            count >= 1 && count <= children.size(),
            "%s requires %d of %d terms",
            description,
            count,
            children.size());
        ConfigurationException.require(
            Set.copyOf(children).size() == children.size(),
            "%s repeats a term, so one signer would count twice",
            description);
        children.forEach(child -> validate(description, child, organizations, depth + 1));
      }
      case RULE_NOT_SET -> throw new ConfigurationException(description + " is missing");
    }
  }
}
