package org.wuhollow.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.protocol.NodeDefinition;

class HistoryKeepersTest {
  @ParameterizedTest
  @CsvSource({
    "a, 1",
    "aa, 1 2",
    "aaa, 2 3",
    "aaaa, 2 3",
    "aaab, 2 4",
    "aabb, 2 4",
    "abab, 3 4",
    "abbb, 1 4",
    "abb, 1 3"
  })
  void twoPeersKeepTheHistoryInTwoSitesIfTheMemberHasThem(String sites, String expectedIds) {
    List<NodeDefinition> peers =
        IntStream.range(0, sites.length())
            .mapToObj(
                index ->
                    NodeDefinition.newBuilder()
                        .setId(index + 1)
                        .setSite(sites.substring(index, index + 1))
                        .build())
            .toList();

    assertThat(
            peers.stream()
                .map(NodeDefinition::getId)
                .filter(id -> HistoryKeepers.isDefaultKeeper(peers, id))
                .map(String::valueOf))
        .containsExactly(expectedIds.split(" "));
  }
}
