package org.wuhollow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "90071992547409.93",
        "{ \"a\": 1.10,\n\"a\": 1e400, \"é🌽\": \"\\u0041\\/\" }",
        "[-0.0]",
        "null"
      })
  void jsonResultIsPassedThroughByteForByte(String value) {
    assertThat(encodeResult(ByteString.copyFromUtf8(value)))
        .isEqualTo("{\"result\":" + value + "}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "x"})
  void longResultKeepsItsSurrogatePairs(String prefix) {
    jsonResultIsPassedThroughByteForByte("\"" + prefix + "🌽".repeat(20_000) + "\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " ",
        "text",
        "1,\"height\":\"9\"",
        "{}}",
        "{",
        "[1",
        "\"a",
        "\"a\nb\"",
        "\"é\"",
        "ï»¿1"
      })
  void otherResultIsBase64(String latin1Value) {
    assertThat(encodeResult(ByteString.copyFrom(latin1Value, ISO_8859_1)))
        .startsWith("{\"result_base64\":");
  }

  @Test
  void reportRowsArePassedThroughByteForByte() {
    String rows = "[ {\"rows\": [0.10], \"🌽\": \"]\"} ]";
    String page =
        "{\"other\": {\"rows\": []}, \"rows\" : "
            + rows
            + " , \"z\": 1.0 , \"a\": \"\\\"\" ,\"b\":true}";
    assertThat(new String(Json.encode(Json.extractMembers(page)), UTF_8))
        .isEqualTo(
            "{\"other\":{\"rows\": []},\"rows\":" + rows + ",\"z\":1.0,\"a\":\"\\\"\",\"b\":true}");
  }

  @Test
  void deeplyNestedResultIsBase64() {
    jsonResultIsPassedThroughByteForByte("[".repeat(64) + "]".repeat(64));
    otherResultIsBase64("[".repeat(65) + "]".repeat(65));
  }

  @Test
  void fieldNamesAreNotRetainedBetweenDocuments() {
    byte[] document = "{\"name of an unknown argument\": \"\"}".getBytes(UTF_8);
    assertThat(RequestBodies.parseArguments(document).keySet().iterator().next())
        .isNotSameAs(RequestBodies.parseArguments(document).keySet().iterator().next());
  }

  private static String encodeResult(ByteString value) {
    return new String(Json.encode(Json.putResult(Json.createObject(), value)), UTF_8);
  }
}
