package org.wuhollow.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TrustedProxiesTest {
  private static final TrustedProxies PROXIES =
      new TrustedProxies(List.of("10.1.0.0/16", "fd00::1"));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "10.1.0.5 | 192.0.2.7 | 192.0.2.7",
        "10.1.0.5 | 198.51.100.1, 192.0.2.7, 10.1.9.9 | 192.0.2.7",
        "fd00::1 | 192.0.2.7 | 192.0.2.7",
        "10.1.0.5 | 192.0.2.7:4711, 10.1.9.9:80 | 192.0.2.7",
        "10.1.0.5 | 192.0.2.7, [fd00::1]:4711 | 192.0.2.7",
        "10.1.0.5 | 192.0.2.7, unknown | 10.1.0.5",
        "10.2.0.5 | 192.0.2.7 | 10.2.0.5"
      })
  void takesTheLastUntrustedHopAsTheClient(String source, String header, String expectedClient) {
    assertThat(admitRequest(source, "/v1/session", header, /* hasTls= */ true).getClientAddress())
        .isEqualTo(expectedClient);
  }

  @Test
  void refusesPlainHttpFromOtherSourcesExceptForMonitoring() {
    assertThatThrownBy(
            () -> admitRequest("10.2.0.5", "/v1/session", "10.1.0.5", /* hasTls= */ false))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("10.2.0.5 is not in --trusted-proxies");
    admitRequest("10.2.0.5", "/readyz", "", /* hasTls= */ false);
    admitRequest("10.1.0.5", "/v1/session", "", /* hasTls= */ false);
    admitRequest("127.0.0.1", "/v1/session", "", /* hasTls= */ false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"proxy.example", "10.0.0.0/33", "10.0.0.0/", ""})
  void refusesAMalformedNetwork(String network) {
    assertThatThrownBy(() -> new TrustedProxies(List.of(network)))
        .hasMessageContaining("--trusted-proxies has '" + network + "'");
  }

  private static Request admitRequest(
      String source, String path, String forwardedFor, boolean hasTls) {
    var request = new Request("GET", path, _ -> List.of(forwardedFor));
    request.setSourceAddress(InetAddress.ofLiteral(source));
    PROXIES
        .guardEndpoint(_ -> Endpoint.Admission.withoutBody(_ -> {}), hasTls)
        .admitRequest(request);
    return request;
  }
}
