package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.StatusRuntimeException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.testsupport.ByteMutator;

final class PageCursorTest {
  @Test
  void mutatedCursorIsRefusedOrUnchanged() {
    ReportCall call = ReportCall.newBuilder().setReport("holdings").build();
    var cursor = new PageCursor(300, 1L << 40, 2, "term", ByteString.copyFromUtf8("key"));

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                cursor.encode(call, ByteString.EMPTY),
                2_000,
                mutated ->
                    assertThat(PageCursor.decode(mutated, call, ByteString.EMPTY))
                        .isEqualTo(cursor),
                StatusRuntimeException.class);

    assertThat(refusalCount).isPositive();
  }
}
