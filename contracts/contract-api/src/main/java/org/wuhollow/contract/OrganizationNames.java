package org.wuhollow.contract;

/** Resolves the organization IDs in keys and values. */
@FunctionalInterface
public interface OrganizationNames {
  /** Must also return a description for an ID that is not a member's. */
  String getName(int organizationId);
}
