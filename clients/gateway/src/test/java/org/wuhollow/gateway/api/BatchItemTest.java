package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.testsupport.ByteMutator;

class BatchItemTest {
  private static final String ITEM =
      "{\"contract\":\"c\",\"transaction\":\"t\",\"arguments\":{\"a\":\"1\"},\"idempotency_key\":\"k\"}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {}                                                  | JSON array
      []                                                  | at least one
      [                                                   | not valid JSON
      [1]                                                 | item 0: it must be a JSON object
      [{"contract":"c","query":"q"},{"contract":"c"}]     | item 1: it needs
      [{"contract":"c","query":"q","transaction":"t"}]    | neither
      [{"contract":"c","transaction":"t","key":"k"}]      | unknown field 'key'
      [{"idempotency_key":"a","idempotency_key":"b"}]     | Duplicate
      [{"contract":"c","transaction":"t","idempotency_key":""}] | item 0: Idempotency-Key
      [{"contract":"c","query":"q","min_height":"abc"}]   | item 0: min_height
      [{"arguments":{},"arguments":{}}]                   | Duplicate
      [{"contract":"c","query":"q","arguments":{"a":1}}]  | JSON string
      """)
  void ambiguousBatchIsRefused(String body, String expectedMessage) {
    assertThatThrownBy(() -> BatchItem.parseBatch(body.getBytes(UTF_8)))
        .isInstanceOf(Problem.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void batchHasAtMostTheDocumentedItemCount() {
    assertThat(BatchItem.parseBatch(createBatch(1_000)))
        .hasSize(1_000)
        .containsOnly(new BatchItem("c", "t", false, Map.of("a", "1"), "k", null, null));
    assertThatThrownBy(() -> BatchItem.parseBatch(createBatch(1_001)))
        .hasMessageContaining("over 1000 items");
  }

  @Test
  void mutatedBatchIsParsedOrRefused() {
    assertThat(
            new ByteMutator(new Random(1))
                .countRefusals(
                    ByteString.copyFrom(createBatch(2)),
                    3_000,
                    bytes -> BatchItem.parseBatch(bytes.toByteArray()),
                    Problem.class))
        .isPositive();
  }

  private static byte[] createBatch(int itemCount) {
    return Collections.nCopies(itemCount, ITEM).toString().getBytes(UTF_8);
  }
}
