package org.wuhollow.bench.load;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;

/** Copies the marked transactions of each submitted bundle to the configuration's next orderer. */
final class DuplicatingConnector implements Connector {
  private final Connector delegate;
  private final TransactionDuplicator duplicator;
  private volatile NetworkConfiguration configuration;

  DuplicatingConnector(
      Connector delegate, NetworkConfiguration configuration, TransactionDuplicator duplicator) {
    this.delegate = delegate;
    this.configuration = configuration;
    this.duplicator = duplicator;
  }

  @Override
  public RequestStream<SubmitRequest> openSubmitStream(
      NodeDefinition orderer, StreamListener<SubmitResponse> listener) {
    return new DuplicatingStream(orderer, delegate.openSubmitStream(orderer, listener));
  }

  @Override
  public RequestStream<SessionRequest> openSession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    return delegate.openSession(peer, listener);
  }

  @Override
  public RequestStream<SessionRequest> openQuerySession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    return delegate.openQuerySession(peer, listener);
  }

  @Override
  public CompletableFuture<Long> submitConfigurationUpdate(
      NodeDefinition orderer, SignedConfigurationUpdate update, long timeoutMs) {
    return delegate.submitConfigurationUpdate(orderer, update, timeoutMs);
  }

  @Override
  public void updateConfiguration(NetworkConfiguration next) {
    configuration = next;
    delegate.updateConfiguration(next);
  }

  @Override
  public void close() {
    delegate.close();
  }

  /** The SDK's stream to one orderer, and the listener of the stream for its copies. */
  private final class DuplicatingStream
      implements RequestStream<SubmitRequest>, StreamListener<SubmitResponse> {
    private final NodeDefinition orderer;
    private final RequestStream<SubmitRequest> originals;
    private @Nullable RequestStream<SubmitRequest> copies;
    private volatile boolean hasCopyStreamEnded;

    DuplicatingStream(NodeDefinition orderer, RequestStream<SubmitRequest> originals) {
      this.orderer = orderer;
      this.originals = originals;
    }

    @Override
    public boolean trySend(SubmitRequest request) {
      boolean isSent = originals.trySend(request);
      ByteString copy =
          isSent
              ? duplicator.extractMarkedTransactions(
                  request.getBundle(), configuration.getNetworkId())
              : null;
      if (copy != null) {
        var _ = acquireCopyStream().trySend(request.toBuilder().setBundle(copy).build());
      }
      return isSent;
    }

    private RequestStream<SubmitRequest> acquireCopyStream() {
      if (copies == null || hasCopyStreamEnded) {
        hasCopyStreamEnded = false;
        List<NodeDefinition> orderers = configuration.getOrderers();
        copies =
            delegate.openSubmitStream(
                orderers.get((orderers.indexOf(orderer) + 1) % orderers.size()), this);
      }
      return copies;
    }

    @Override
    public void close() {
      originals.close();
      if (copies != null) {
        copies.close();
      }
    }

    @Override
    public void onResponse(SubmitResponse response) {}

    @Override
    public void onClose(String reason) {
      hasCopyStreamEnded = true;
    }
  }
}
