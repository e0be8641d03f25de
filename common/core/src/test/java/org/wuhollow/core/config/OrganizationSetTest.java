package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

class OrganizationSetTest {
  private static final List<Integer> IDS =
      List.of(1, 2, 62, 63, 64, 65, 127, 128, Integer.MAX_VALUE);

  private final Random random = new Random(1);

  @Test
  void setsOfSmallAndLargeIdsBehaveLikeSortedSets() {
    for (int i = 0; i < 1_000; i++) {
      List<Integer> ids = drawIds();
      List<Integer> otherIds = drawIds();
      OrganizationSet set = OrganizationSet.copyOf(ids);
      OrganizationSet other = OrganizationSet.copyOf(otherIds);
      var expected = new TreeSet<>(ids);

      assertThat(set.toList()).containsExactlyElementsOf(expected);
      assertThat(set.toString()).isEqualTo(expected.toString());
      assertThat(IDS.stream().filter(set::contains)).containsExactlyElementsOf(expected);
      assertThat(set.contains(0) || set.contains(-1)).isFalse();
      assertThat(set.findMissing(other))
          .isEqualTo(
              otherIds.stream().filter(id -> !ids.contains(id)).min(Integer::compare).orElse(0));
      expected.addAll(otherIds);
      assertThat(set.union(other).toList()).containsExactlyElementsOf(expected);
    }
  }

  @Test
  void theEncodingAndAReusedArrayPreserveASet() {
    var array = new OrganizationSetArray(1);
    for (int i = 0; i < 1_000; i++) {
      List<Integer> ids = drawIds();
      OrganizationSet set = OrganizationSet.copyOf(ids);
      var writer = new ByteWriter();
      set.encode(writer);
      assertThat(OrganizationSet.decode(new ByteReader(writer.toByteArray()))).isEqualTo(set);

      array.set(0, set);
      assertThat(array.copyWithLength(2).get(0)).isEqualTo(set);
      array.set(0, OrganizationSet.EMPTY);
      ids.forEach(id -> array.addId(0, id));
      assertThat(array.get(0)).isEqualTo(set);
    }
  }

  private List<Integer> drawIds() {
    return random.ints(random.nextInt(8), 0, IDS.size()).mapToObj(IDS::get).toList();
  }
}
