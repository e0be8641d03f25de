package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.wuhollow.system.TestCluster;
import org.wuhollow.testsupport.ByteMutator;

/** Sends requests with a mutated request line or header. None can change the ledger. */
final class RequestFuzzer {
  private static final List<String> REQUEST_LINES =
      List.of(
          "GET /v1/contracts/grain/queries/get_account?bank=bank1&owner=bank1&account=lending",
          "GET /v1/contracts/grain/reports/offers?limit=10",
          "GET /v1/blocks?limit=2",
          "GET http://localhost/v1/blocks/1",
          "GET /v1/transactions/" + "ab".repeat(32),
          "GET /v1/transactions/" + "ab".repeat(32) + "/status",
          "GET /v1/references?key=a%2Bb",
          "GET /v1/events?cursor=x",
          "HEAD /v1/session",
          "GET /%2e%2e/%C3%A9.js",
          "POST /v1/governance/review");

  private RequestFuzzer() {}

  static void sendMutatedRequests(TestGateway gateway) throws IOException {
    Random random = new Random(1);
    ByteMutator mutator = new ByteMutator(random);
    Set<String> statusLines = new HashSet<>();
    for (int i = 0; i < ByteMutator.scaleIterationCount(600); i++) {
      List<ByteString> lines =
          Stream.of(
                  REQUEST_LINES.get(i % REQUEST_LINES.size()) + " HTTP/1.1",
                  "Host: localhost:80",
                  "Authorization: Bearer " + gateway.getToken(),
                  "Min-Height: 1",
                  "Last-Event-ID: x",
                  "Idempotency-Key: key",
                  "If-None-Match: \"x\"",
                  "Content-Type: application/json; charset=\"utf-8\"",
                  "Content-Encoding: identity")
              .map(ByteString::copyFromUtf8)
              .collect(Collectors.toCollection(ArrayList::new));
      int index = random.nextBoolean() ? 0 : random.nextInt(lines.size());
      lines.set(index, mutator.mutateBytes(lines.get(index)));
      lines.add(ByteString.copyFromUtf8("Timeout-Seconds: 1\r\nConnection: close\r\n"));

      String statusLine = fetchStatusLine(URI.create(gateway.getUrl()), lines);

      assertThat(statusLine)
          .as("mutation %d of line %d", i, index)
          .matches("HTTP/1.1 (?!500)\\d{3}");
      statusLines.add(statusLine);
    }
    assertThat(statusLines)
        .contains("HTTP/1.1 200", "HTTP/1.1 400", "HTTP/1.1 401", "HTTP/1.1 404");
  }

  private static String fetchStatusLine(URI uri, List<ByteString> lines) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), uri.getPort())) {
      socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
      ByteString lineEnd = ByteString.copyFromUtf8("\r\n");
      ByteString request =
          ByteString.copyFrom(lines.stream().map(line -> line.concat(lineEnd)).toList());
      socket.getOutputStream().write(request.toByteArray());
      return new String(
          socket.getInputStream().readNBytes("HTTP/1.1 200".length()), StandardCharsets.ISO_8859_1);
    }
  }
}
