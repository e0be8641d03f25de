package org.wuhollow.core.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.protocol.GuardRule;

/** Derives a key's guards from its segments. */
public final class GuardRules {
  private static final byte SEPARATOR = '/';
  private static final int MAX_ID_DIGITS = 10;

  private final Map<String, int[]> segmentsByKeyType = new HashMap<>();

  public GuardRules(List<GuardRule> rules) {
    rules.forEach(
        rule ->
            segmentsByKeyType.put(
                rule.getKeyTypeBytes().toString(ISO_8859_1),
                rule.getOrganizationSegmentsList().stream().mapToInt(Integer::intValue).toArray()));
  }

  /** Returns the derived guards of a state key, or null if it matches no rule and is unwritable. */
  public @Nullable OrganizationSet deriveGuards(ByteString stateKey) {
    byte[] key = ArrayView.of(stateKey).toExactArray();
    int[] segments = findSegments(key);
    if (segments == null) {
      return null;
    }
    int[] ids = new int[segments.length];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = parseOrganizationId(key, segments[i]);
      if (ids[i] == 0) {
        return null;
      }
    }
    return OrganizationSet.of(ids);
  }

  /**
   * Returns the guard that the key's rule names first, whose endorser tracks claims on it, or 0.
   */
  public int findArbiter(ByteString stateKey) {
    byte[] key = ArrayView.of(stateKey).toExactArray();
    int[] segments = findSegments(key);
    return segments == null || segments.length == 0 ? 0 : parseOrganizationId(key, segments[0]);
  }

  private int @Nullable [] findSegments(byte[] stateKey) {
    return segmentsByKeyType.get(
        new String(stateKey, 1, findSegmentEnd(stateKey, 1) - 1, ISO_8859_1));
  }

  /** Returns 0 if the segment is missing or is no canonical organization ID. */
  private static int parseOrganizationId(byte[] stateKey, int segmentIndex) {
    int start = 1;
    for (int i = 0; i < segmentIndex && start <= stateKey.length; i++) {
      start = findSegmentEnd(stateKey, start) + 1;
    }
    int end = findSegmentEnd(stateKey, start);
    if (end == start || end - start > MAX_ID_DIGITS || stateKey[start] == '0') {
      return 0;
    }
    long id = 0;
    for (int i = start; i < end; i++) {
      int digit = stateKey[i] - '0';
      if (digit < 0 || digit > 9) {
        return 0;
      }
      id = id * 10 + digit;
    }
    return id > Integer.MAX_VALUE ? 0 : (int) id;
  }

  private static int findSegmentEnd(byte[] stateKey, int start) {
    int end = start;
    while (end < stateKey.length && stateKey[end] != SEPARATOR) {
      end++;
    }
    return end;
  }
}
