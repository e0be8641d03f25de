package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressOverridesTest {
  @Test
  void replacesOnlyTheListedAddresses() {
    var overrides = new AddressOverrides("Peer.example:7000=peer:7001, [::1]:1=[::2]:2,");

    assertThat(overrides.resolveAddress("peer.EXAMPLE", 7000)).hasToString("peer:7001");
    assertThat(overrides.resolveAddress("peer.example", 7002)).hasToString("peer.example:7002");
    assertThat(overrides.resolveAddress("::1", 1)).hasToString("[::2]:2");
    assertThat(overrides.resolveAddress("[::1]", 1)).hasToString("[::2]:2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a:1", "a=b:1", "a:1=b", "a:1=b:0", "a:1=b:65536", "a:1=b_c:1", "a:1=b:1,a:1=c:1"})
  void refusesMalformedEntries(String text) {
    assertThatThrownBy(() -> new AddressOverrides(text))
        .hasMessageStartingWith("WUHOLLOW_ADDRESS_OVERRIDES has the invalid entry");
  }
}
