package org.wuhollow.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.testsupport.ByteMutator;

class RequestParsingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ''                | JSON object
      []                | JSON object
      {"a":"1","a":"2"} | Duplicate
      {"a":"1"} {}      | Trailing
      {"a":1}           | JSON string
      {"a":null}        | JSON string
      {"a":"\\ud800"}   | surrogate
      {"a":"é"}         | not UTF-8
      """)
  void ambiguousBodyIsRefused(String latin1Body, String expectedMessage) {
    assertThatThrownBy(
            () -> RequestBodies.parseArguments(latin1Body.getBytes(StandardCharsets.ISO_8859_1)))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"a=%zz, UTF-8", "a=%e9, UTF-8", "a=%4, UTF-8", "a=1&a=2, more than once"})
  void ambiguousQueryIsRefused(String query, String expectedMessage) {
    assertThatThrownBy(() -> Parameters.parseAll(query))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void mutatedBodyOrQueryIsParsedOrRefused() {
    var mutator = new ByteMutator(new Random(1));
    assertThat(
            mutator.countRefusals(
                ByteString.copyFromUtf8(
                    "{\"owner\": \"é\\ud83c\\udf3d\\n\", \"amount\": \"1e30\"}"),
                3_000,
                bytes -> RequestBodies.parseArguments(bytes.toByteArray()),
                Problem.class))
        .isPositive();
    assertThat(
            mutator.countRefusals(
                ByteString.copyFromUtf8("a=%C3%A9+%F0%9F%8C%BD,x&b=&limit=30"),
                3_000,
                bytes -> {
                  Parameters parameters = Parameters.parseAll(bytes.toStringUtf8());
                  var _ = parameters.getSet("a");
                  assertThat(parameters.findInteger("limit", 1, 100).orElse(1L))
                      .isBetween(1L, 100L);
                },
                Problem.class))
        .isPositive();
  }

  @Test
  void plusSignInAnIdempotencyKeyMustBeEncoded() {
    assertThat(
            Parameters.parseIdempotencyKey(new Request("GET", "/?key=a%2Bb%20c", _ -> List.of())))
        .isEqualTo("a+b c");
    assertThatThrownBy(
            () -> Parameters.parseIdempotencyKey(new Request("GET", "/?key=a+b", _ -> List.of())))
        .isInstanceOf(Problem.class)
        .hasMessageContaining("%2B");
  }

  @Test
  void queryIsDecodedAsUtf8() {
    assertThat(Parameters.parseAll("a=%C3%A9+1&b=&c=3").getAllExcept("c"))
        .isEqualTo(Map.of("a", "é 1", "b", ""));
  }
}
