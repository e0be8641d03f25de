package org.wuhollow.peer.session;

import io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.transport.StreamWriter;

/** One client stream. Thread-safe. */
final class Session {
  private final int organizationId;
  private final StreamWriter<SessionResponse> writer;
  private final @Nullable LoadMeter loadMeter;
  private volatile long lastSentHeight;
  private volatile long lastSentConfigurationNumber;

  /** {@code loadMeter} is null for a client of another organization. */
  Session(int organizationId, StreamWriter<SessionResponse> writer, @Nullable LoadMeter loadMeter) {
    this.loadMeter = loadMeter;
    this.organizationId = organizationId;
    this.writer = writer;
  }

  int getOrganizationId() {
    return organizationId;
  }

  boolean isClosed() {
    return writer.isClosed();
  }

  /** Returns whether the client's height would soon give its proposals a useless expiry. */
  boolean isOutdated(long height, NetworkConfiguration configuration) {
    return configuration.getNumber() > lastSentConfigurationNumber
        || height - lastSentHeight > configuration.getLimits().getExpiryWindowBlocks() / 8;
  }

  void sendResponse(SessionResponse.Builder response) {
    lastSentHeight = response.getHeight();
    lastSentConfigurationNumber = response.getConfigurationNumber();
    if (loadMeter != null) {
      response.setLoad(loadMeter.getReport());
    }
    if (!writer.offer(response.build())) {
      // Dropping a notification silently would leave its transaction pending forever.
      close(Status.RESOURCE_EXHAUSTED.withDescription("the client does not read its responses"));
    }
  }

  void close(Status status) {
    writer.fail(status);
  }
}
