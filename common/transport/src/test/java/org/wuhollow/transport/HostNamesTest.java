package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HostNamesTest {
  @Test
  void acceptsOnlyAddressesAndDnsNames() {
    assertThat(List.of("node1", "peer-1.example.com", "10.0.0.1", "::1", "[::1]"))
        .allMatch(HostNames::isValid);
    assertThat(
            List.of(
                "",
                "grain_node_1",
                "-a",
                "a..b",
                "10.0.0.256",
                "a.1",
                "a b",
                "a@b",
                "a/b",
                "a:1",
                "m\u00fcller",
                "a".repeat(64)))
        .noneMatch(HostNames::isValid);
  }
}
