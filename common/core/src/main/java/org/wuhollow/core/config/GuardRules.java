package org.wuhollow.core.config;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.protocol.GuardRule;

/** Derives a key's guards from its segments. */
public final class GuardRules {
  private static final byte SEPARATOR = '/';
  private static final int MAX_ID_DIGITS = 10;

  /** How a set of organizations relates to the derived guards of a key. */
  public enum Coverage {
    COMPLETE,
    GUARD_MISSING,
    UNWRITABLE
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Rule(byte[] keyType, int[] segments, @Nullable Rule next) {}

  /** Hash chains, so that a look-up needs no copy of the key's type. */
  private final @Nullable Rule[] rulesByHash;

  public GuardRules(List<GuardRule> rules) {
    rulesByHash = new Rule[4 * Integer.highestOneBit(rules.size() + 1)];
    for (GuardRule rule : rules) {
      byte[] keyType = rule.getKeyTypeBytes().toByteArray();
      int[] segments =
          rule.getOrganizationSegmentsList().stream().mapToInt(Integer::intValue).toArray();
      int slot = computeSlot(keyType, 0, keyType.length);
      rulesByHash[slot] = new Rule(keyType, segments, rulesByHash[slot]);
    }
  }

  /** Returns the derived guards of a state key, or null if it matches no rule and is unwritable. */
  public @Nullable OrganizationSet deriveGuards(ByteString stateKey) {
    ArrayView key = ArrayView.of(stateKey);
    byte[] bytes = key.getArray();
    int start = key.getStart() + 1;
    int end = key.getEnd();
    int[] segments = findSegments(bytes, start, end);
    if (segments == null) {
      return null;
    }
    int[] ids = new int[segments.length];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = parseOrganizationId(bytes, start, end, segments[i]);
      if (ids[i] == 0) {
        return null;
      }
    }
    return OrganizationSet.of(ids);
  }

  /**
   * Checks the derived guards of a key without its contract ID, from {@code start} up to {@code
   * end}.
   */
  public Coverage checkGuards(byte[] bytes, int start, int end, OrganizationSet organizations) {
    int[] segments = findSegments(bytes, start, end);
    if (segments == null) {
      return Coverage.UNWRITABLE;
    }
    boolean isCovered = true;
    for (int segment : segments) {
      int id = parseOrganizationId(bytes, start, end, segment);
      if (id == 0) {
        return Coverage.UNWRITABLE;
      }
      isCovered &= organizations.contains(id);
    }
    return isCovered ? Coverage.COMPLETE : Coverage.GUARD_MISSING;
  }

  /**
   * Returns the guard that the key's rule names first, whose endorser tracks claims on it, or 0.
   */
  public int findArbiter(ByteString stateKey) {
    byte[] key = ArrayView.of(stateKey).toExactArray();
    return findArbiter(key, 1, key.length);
  }

  /** Does the same for a key without its contract ID, from {@code start} up to {@code end}. */
  public int findArbiter(byte[] bytes, int start, int end) {
    int[] segments = findSegments(bytes, start, end);
    return segments == null || segments.length == 0
        ? 0
        : parseOrganizationId(bytes, start, end, segments[0]);
  }

  private int @Nullable [] findSegments(byte[] bytes, int start, int end) {
    int typeEnd = findSegmentEnd(bytes, start, end);
    for (Rule rule = rulesByHash[computeSlot(bytes, start, typeEnd)];
        rule != null;
        rule = rule.next) {
      if (Arrays.equals(bytes, start, typeEnd, rule.keyType, 0, rule.keyType.length)) {
        return rule.segments;
      }
    }
    return null;
  }

  private int computeSlot(byte[] bytes, int start, int end) {
    return start == end
        ? 0
        : (31 * bytes[start] + 7 * bytes[end - 1] + end - start) & (rulesByHash.length - 1);
  }

  /** Returns 0 if the segment is missing or is no canonical organization ID. */
  private static int parseOrganizationId(byte[] bytes, int keyStart, int keyEnd, int segmentIndex) {
    int start = keyStart;
    for (int i = 0; i < segmentIndex && start <= keyEnd; i++) {
      start = findSegmentEnd(bytes, start, keyEnd) + 1;
    }
    int end = findSegmentEnd(bytes, start, keyEnd);
    if (end == start || end - start > MAX_ID_DIGITS || bytes[start] == '0') {
      return 0;
    }
    long id = 0;
    for (int i = start; i < end; i++) {
      int digit = bytes[i] - '0';
      if (digit < 0 || digit > 9) {
        return 0;
      }
      id = id * 10 + digit;
    }
    return id > Integer.MAX_VALUE ? 0 : (int) id;
  }

  private static int findSegmentEnd(byte[] bytes, int start, int keyEnd) {
    int end = start;
    while (end < keyEnd && bytes[end] != SEPARATOR) {
      end++;
    }
    return end;
  }
}
