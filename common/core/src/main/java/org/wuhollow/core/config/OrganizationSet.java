package org.wuhollow.core.config;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/** An immutable set of organization IDs in ascending order. IDs below 64 are bits of one word. */
public final class OrganizationSet {
  static final int[] NO_IDS = new int[0];

  public static final OrganizationSet EMPTY = new OrganizationSet(0, NO_IDS);

  final long smallIdBits;
  final int[] largeIds;

  OrganizationSet(long smallIdBits, int[] largeIds) {
    this.smallIdBits = smallIdBits;
    this.largeIds = largeIds;
  }

  /** Accepts any order and duplicates. */
  public static OrganizationSet of(int... ids) {
    long smallIdBits = 0;
    boolean hasLargeIds = false;
    for (int id : ids) {
      if (id < 1) {
        throw new IllegalArgumentException("organization ID is below 1: " + id);
      }
      smallIdBits |= isSmall(id) ? 1L << id : 0;
      hasLargeIds |= !isSmall(id);
    }
    return new OrganizationSet(smallIdBits, hasLargeIds ? selectLargeIds(ids.clone()) : NO_IDS);
  }

  public static OrganizationSet copyOf(Collection<Integer> ids) {
    int[] array = new int[ids.size()];
    int count = 0;
    for (int id : ids) {
      array[count++] = id;
    }
    return of(array);
  }

  public static OrganizationSet decode(ByteReader reader) {
    long smallIdBits = 0;
    int[] largeIds = NO_IDS;
    int id = 0;
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      int previousId = id;
      id = reader.readInt();
      if (id <= previousId) {
        throw new MalformedDataException("organization ID " + id + " is 0 or out of order");
      }
      if (isSmall(id)) {
        smallIdBits |= 1L << id;
      } else {
        largeIds = largeIds.length == 0 ? new int[remainingCount] : largeIds;
        largeIds[largeIds.length - remainingCount] = id;
      }
    }
    return new OrganizationSet(smallIdBits, largeIds);
  }

  public void encode(ByteWriter writer) {
    writer.writeUvarint(size());
    for (long bits = smallIdBits; bits != 0; bits &= bits - 1) {
      writer.writeByte(Long.numberOfTrailingZeros(bits));
    }
    for (int id : largeIds) {
      writer.writeUvarint(id);
    }
  }

  public int size() {
    return Long.bitCount(smallIdBits) + largeIds.length;
  }

  public boolean isEmpty() {
    return size() == 0;
  }

  public int get(int index) {
    int smallIdCount = Long.bitCount(smallIdBits);
    return Objects.checkIndex(index, size()) < smallIdCount
        ? Long.numberOfTrailingZeros(Long.expand(1L << index, smallIdBits))
        : largeIds[index - smallIdCount];
  }

  public boolean contains(int id) {
    return isSmall(id) ? (smallIdBits & (1L << id)) != 0 : Arrays.binarySearch(largeIds, id) >= 0;
  }

  public boolean containsAll(OrganizationSet other) {
    return findMissing(other) == 0;
  }

  /** Returns the lowest ID of {@code required} that this set lacks, or 0. */
  public int findMissing(OrganizationSet required) {
    long missingBits = required.smallIdBits & ~smallIdBits;
    if (missingBits != 0) {
      return Long.numberOfTrailingZeros(missingBits);
    }
    for (int id : required.largeIds) {
      if (Arrays.binarySearch(largeIds, id) < 0) {
        return id;
      }
    }
    return 0;
  }

  public OrganizationSet with(int id) {
    return contains(id) ? this : union(of(id));
  }

  public OrganizationSet union(OrganizationSet other) {
    if (containsAll(other)) {
      return this;
    }
    int[] joined = largeIds;
    if (other.largeIds.length > 0) {
      joined = Arrays.copyOf(largeIds, largeIds.length + other.largeIds.length);
      System.arraycopy(other.largeIds, 0, joined, largeIds.length, other.largeIds.length);
      joined = selectLargeIds(joined);
    }
    return new OrganizationSet(smallIdBits | other.smallIdBits, joined);
  }

  public int[] toArray() {
    int[] ids = new int[size()];
    int count = 0;
    for (long bits = smallIdBits; bits != 0; bits &= bits - 1) {
      ids[count++] = Long.numberOfTrailingZeros(bits);
    }
    System.arraycopy(largeIds, 0, ids, count, largeIds.length);
    return ids;
  }

  public List<Integer> toList() {
    Integer[] boxedIds = new Integer[size()];
    for (int i = 0; i < boxedIds.length; i++) {
      boxedIds[i] = get(i);
    }
    return List.of(boxedIds);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OrganizationSet set
        && smallIdBits == set.smallIdBits
        && Arrays.equals(largeIds, set.largeIds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(toArray());
  }

  @Override
  public String toString() {
    return Arrays.toString(toArray());
  }

  static boolean isSmall(int id) {
    return id > 0 && id < Long.SIZE;
  }

  /** Returns the distinct large IDs in ascending order, and overwrites {@code ids}. */
  private static int[] selectLargeIds(int[] ids) {
    Arrays.sort(ids);
    int count = 0;
    for (int id : ids) {
      if (!isSmall(id) && (count == 0 || ids[count - 1] != id)) {
        ids[count++] = id;
      }
    }
    return count == ids.length ? ids : Arrays.copyOf(ids, count);
  }
}
