package org.wuhollow.orderer.rpc;

import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.ReplicateResponse;
import org.wuhollow.transport.StreamWriter;

/**
 * What the other orderer's call has shown about sharing one connection. With one connection for
 * each direction, every envelope causes a bare TCP acknowledgement, which costs as much as the
 * envelope.
 *
 * <p>The orderer with the higher ID offers a token on its own call, and sends on the responses of a
 * call that echoes it. A certificate would not suffice: a second process with the same identity,
 * such as a restored copy, would then receive messages and could vote. The token reaches only the
 * process at the configured address. Thread-safe.
 */
final class ReplyRoute {
  private record Echo(long token, StreamWriter<ReplicateResponse> responses) {}

  private volatile long offeredToken;
  private volatile @Nullable Echo echo;

  /** Records the tokens of a request of the call that has {@code responses}. */
  void recordRequest(OrdererEnvelope request, StreamWriter<ReplicateResponse> responses) {
    if (request.getOfferedToken() != 0) {
      offeredToken = request.getOfferedToken();
    }
    if (request.getEchoedToken() != 0) {
      echo = new Echo(request.getEchoedToken(), responses);
    }
  }

  /** Returns the other orderer's last offer, or 0. */
  long getOfferedToken() {
    return offeredToken;
  }

  /** Returns the responses of the open call that has echoed {@code token}. */
  @Nullable StreamWriter<ReplicateResponse> findResponses(long token) {
    Echo last = echo;
    return last != null && last.token() == token && !last.responses().isClosed()
        ? last.responses()
        : null;
  }
}
