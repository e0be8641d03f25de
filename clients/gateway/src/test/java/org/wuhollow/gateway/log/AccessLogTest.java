package org.wuhollow.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;

final class AccessLogTest {
  @Test
  void countsAFloodOfAnonymousRequestsAndKeepsEachOnOneLine() {
    var output = new StringBuilder();
    var request = new Request("GET", "/v1/a\n\u2028b?amount=4711.5", _ -> List.of());
    try (var log = new AccessLog(output::append)) {
      for (int count = 0; count < 10_000; count++) {
        log.addEntry(
            AccessEntry.ofRequest(request),
            new Problem(ProblemCode.UNAUTHENTICATED, "holds 4711.5").toResponse());
      }
    }

    List<JsonNode> lines =
        output.toString().lines().map(line -> Json.decode(ByteString.copyFromUtf8(line))).toList();
    long entryCount = lines.stream().filter(line -> line.has("path")).count();
    assertThat(entryCount).isBetween(10L, 5_000L);
    assertThat(
            lines.stream().mapToLong(line -> line.path("omitted_anonymous_count").asLong()).sum())
        .isEqualTo(10_000 - entryCount);
    assertThat(output.toString()).doesNotContain("4711.5", "\u2028");
  }

  @Test
  void boundsTheFilesOfEachGatewayOnADirectory(@TempDir Path directory) throws IOException {
    try (var first = new RotatedFiles(directory, 1_000);
        var second = new RotatedFiles(directory, 1_000)) {
      for (int count = 0; count < 100; count++) {
        first.accept(count + "x".repeat(600) + "\n");
      }
      second.accept("other\n");
    }

    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files).hasSize(8 + 1);
    }
    assertThat(Files.readString(directory.resolve("access-0.log.1"))).contains("99x");
    assertThat(directory.resolve("access-1.log.0")).hasContent("other");
  }
}
