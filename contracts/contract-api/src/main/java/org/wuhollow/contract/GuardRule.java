package org.wuhollow.contract;

import java.util.List;

/**
 * Makes the keys whose first segment is {@code keyType} writable. Segments are separated by '/'.
 *
 * @param organizationSegments indexes of the segments that hold the decimal ID of an organization
 *     that must endorse every change of the key, its creation included
 */
public record GuardRule(String keyType, List<Integer> organizationSegments) {
  /**
   * The ID of no member. Among a key's stored guards, it makes all guards of that key overridable:
   * the endorsements of a majority of all members can replace theirs. In a key's guard segment, it
   * requires such a majority.
   */
  public static final int MAJORITY_ID = Integer.MAX_VALUE;

  private static final String DEBIT_SUFFIX = "-debit";

  public GuardRule {
    organizationSegments = List.copyOf(organizationSegments);
  }

  public static GuardRule of(String keyType, Integer... organizationSegments) {
    return new GuardRule(keyType, List.of(organizationSegments));
  }

  /** Returns the key that each {@linkplain Secrets#transferAmount debit} of an account rewrites. */
  public static String toDebitKey(String accountKey) {
    int typeEnd = accountKey.indexOf('/');
    return typeEnd < 0
        ? accountKey + DEBIT_SUFFIX
        : accountKey.substring(0, typeEnd) + DEBIT_SUFFIX + accountKey.substring(typeEnd);
  }

  /** Returns whether {@code key} is a result of {@link #toDebitKey}. */
  public static boolean isDebitKey(String key) {
    int typeEnd = key.indexOf('/');
    return key.startsWith(
        DEBIT_SUFFIX, (typeEnd < 0 ? key.length() : typeEnd) - DEBIT_SUFFIX.length());
  }

  /** Returns the further rule that a contract needs if this rule's keys are accounts. */
  public GuardRule forDebits() {
    return new GuardRule(toDebitKey(keyType), organizationSegments);
  }
}
