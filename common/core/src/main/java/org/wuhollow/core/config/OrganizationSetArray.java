package org.wuhollow.core.config;

import java.util.Arrays;

/** A fixed number of sets. Those of small IDs take one word each, and no object. */
public final class OrganizationSetArray {
  /** No organization has the ID 0, so its bit marks the elements that have large IDs. */
  private static final long HAS_LARGE_IDS = 1;

  private final long[] words;
  private final int[][] largeIds;

  /** Creates empty sets. */
  public OrganizationSetArray(int length) {
    this(new long[length], new int[length][]);
  }

  private OrganizationSetArray(long[] words, int[][] largeIds) {
    this.words = words;
    this.largeIds = largeIds;
  }

  public OrganizationSetArray copyWithLength(int length) {
    return new OrganizationSetArray(Arrays.copyOf(words, length), Arrays.copyOf(largeIds, length));
  }

  public OrganizationSet get(int index) {
    long word = words[index];
    int[] ids = (word & HAS_LARGE_IDS) == 0 ? OrganizationSet.NO_IDS : largeIds[index];
    return new OrganizationSet(word & ~HAS_LARGE_IDS, ids);
  }

  public void set(int index, OrganizationSet set) {
    words[index] = set.smallIdBits;
    if (set.largeIds.length > 0) {
      words[index] |= HAS_LARGE_IDS;
      largeIds[index] = set.largeIds;
    }
  }

  public void addId(int index, int id) {
    if (OrganizationSet.isSmall(id)) {
      words[index] |= 1L << id;
    } else {
      set(index, get(index).with(id));
    }
  }
}
