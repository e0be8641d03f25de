package org.wuhollow.orderer.marker;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.replication.OptionalMarker;

/** Calls the marker service of a peer, or of another orderer. */
public interface MarkerClient {
  long TIMEOUT_MS = 2_000;

  /** No call ever completes. */
  MarkerClient UNREACHABLE = (_, _, _) -> {};

  /** Later calls {@code callback} on the event loop, with null after a failure or the timeout. */
  void exchangeMarker(
      int peerId, OptionalMarker request, Consumer<@Nullable OptionalMarker> callback);
}
