package org.wuhollow.transport;

import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import java.util.Map;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDescription;
import org.wuhollow.protocol.replication.AnnouncementResponse;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.ReplicateResponse;

/**
 * The limits of responses that are much smaller than a block. Callers request these from many nodes
 * at once, and each is buffered in direct memory before it is decoded.
 */
final class ResponseSizeLimits {
  private static final int SMALL_RESPONSE_BYTES = 1 << 20;

  /** Holds as many summaries as {@link TransportLimits#MAX_FIELD_COUNT} allows. */
  private static final int SUMMARY_LIST_BYTES = 8 << 20;

  /** Holds 16 configuration updates of the largest size that orderers accept. */
  private static final int DESCRIPTION_BYTES = 17 << 20;

  private static final Map<Class<?>, Integer> MAX_BYTES_BY_TYPE =
      Map.ofEntries(
          Map.entry(HeadResponse.class, SMALL_RESPONSE_BYTES),
          Map.entry(OptionalMarker.class, SMALL_RESPONSE_BYTES),
          Map.entry(AnnouncementResponse.class, SMALL_RESPONSE_BYTES),
          Map.entry(NodeDescription.class, SMALL_RESPONSE_BYTES),
          Map.entry(ReplicateResponse.class, TransportLimits.MAX_REQUEST_BYTES),
          Map.entry(LedgerDescription.class, DESCRIPTION_BYTES),
          Map.entry(BlockSummaryList.class, SUMMARY_LIST_BYTES));

  private ResponseSizeLimits() {}

  /** A limit that {@code options} has already takes precedence. */
  static CallOptions applyLimit(MethodDescriptor<?, ?> method, CallOptions options) {
    Integer maxBytes =
        method.getResponseMarshaller() instanceof MethodDescriptor.ReflectableMarshaller<?> typed
            ? MAX_BYTES_BY_TYPE.get(typed.getMessageClass())
            : null;
    return maxBytes == null || options.getMaxInboundMessageSize() != null
        ? options
        : options.withMaxInboundMessageSize(maxBytes);
  }
}
