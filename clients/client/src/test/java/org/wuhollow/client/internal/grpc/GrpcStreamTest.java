package org.wuhollow.client.internal.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcStreamTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"", "finishConnect(..) failed with error(-111): ", "connect(..) failed: "})
  void describesASocketErrorWithoutItsNativeCall(String prefix) {
    Status status =
        Status.UNAVAILABLE
            .withDescription("io exception")
            .withCause(new IOException(prefix + "Connection refused: /127.0.0.1:7000"));

    assertThat(GrpcStream.describeStatus(status))
        .isEqualTo("UNAVAILABLE: io exception: Connection refused: /127.0.0.1:7000");
  }
}
