package org.wuhollow.core.config;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/** An immutable set of organization IDs in ascending order. */
public final class OrganizationSet {
  public static final OrganizationSet EMPTY = new OrganizationSet(new int[0]);

  private final int[] ids;

  private OrganizationSet(int[] ids) {
    this.ids = ids;
  }

  /** Accepts any order and duplicates. */
  public static OrganizationSet of(int... ids) {
    return ofFirst(ids, ids.length);
  }

  /** Like {@link #of}, for the first {@code length} of {@code ids}. */
  public static OrganizationSet ofFirst(int[] ids, int length) {
    int[] sorted = Arrays.copyOf(ids, length);
    for (int i = 1; i < length; i++) {
      if (sorted[i - 1] > sorted[i]) {
        Arrays.sort(sorted);
      }
    }
    int count = 0;
    for (int id : sorted) {
      if (id < 1) {
        throw new IllegalArgumentException("organization ID is below 1: " + id);
      }
      if (count == 0 || sorted[count - 1] != id) {
        sorted[count++] = id;
      }
    }
    return new OrganizationSet(count == sorted.length ? sorted : Arrays.copyOf(sorted, count));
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
    int count = reader.readCount();
    if (count == 0) {
      return EMPTY;
    }
    int[] ids = new int[count];
    for (int i = 0; i < count; i++) {
      ids[i] = reader.readInt();
      if (ids[i] <= (i == 0 ? 0 : ids[i - 1])) {
        throw new MalformedDataException("organization ID " + ids[i] + " is 0 or out of order");
      }
    }
    return new OrganizationSet(ids);
  }

  public void encode(ByteWriter writer) {
    writer.writeUvarint(ids.length);
    for (int id : ids) {
      writer.writeUvarint(id);
    }
  }

  public int size() {
    return ids.length;
  }

  public boolean isEmpty() {
    return ids.length == 0;
  }

  public int get(int index) {
    return ids[index];
  }

  public boolean contains(int id) {
    return Arrays.binarySearch(ids, id) >= 0;
  }

  public boolean containsAll(OrganizationSet other) {
    return findMissing(other) == 0;
  }

  /** Returns the lowest ID of {@code required} that this set lacks, or 0. */
  public int findMissing(OrganizationSet required) {
    for (int id : required.ids) {
      if (!contains(id)) {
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
    int[] joined = Arrays.copyOf(ids, ids.length + other.ids.length);
    System.arraycopy(other.ids, 0, joined, ids.length, other.ids.length);
    return of(joined);
  }

  public int[] toArray() {
    return ids.clone();
  }

  public List<Integer> toList() {
    Integer[] boxedIds = new Integer[ids.length];
    for (int i = 0; i < ids.length; i++) {
      boxedIds[i] = ids[i];
    }
    return List.of(boxedIds);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof OrganizationSet set && Arrays.equals(ids, set.ids);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ids);
  }

  @Override
  public String toString() {
    return Arrays.toString(ids);
  }
}
