package org.wuhollow.contract;

import java.util.List;

/**
 * Makes the keys whose first segment is {@code keyType} writable. Segments are separated by '/'.
 *
 * @param organizationSegments indexes of the segments that hold the decimal ID of an organization
 *     that must endorse every change of the key, its creation included
 */
public record GuardRule(String keyType, List<Integer> organizationSegments) {
  public GuardRule {
    organizationSegments = List.copyOf(organizationSegments);
  }

  public static GuardRule of(String keyType, Integer... organizationSegments) {
    return new GuardRule(keyType, List.of(organizationSegments));
  }
}
