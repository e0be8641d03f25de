package org.wuhollow.orderer.rpc;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.transport.CallerIdentity;

/** Serves the next configuration update to a peer, since all other peers may have missed it too. */
public final class UpdateEndpoint extends RecoveryServiceGrpc.RecoveryServiceImplBase {
  private final BlockSource source;

  public UpdateEndpoint(BlockSource source) {
    this.source = source;
  }

  @Override
  public void describeLedger(
      DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
    if (!CallerIdentity.getCurrent().isNode()) {
      responses.onError(
          Status.PERMISSION_DENIED.withDescription("the caller is not a node").asException());
      return;
    }
    var description = LedgerDescription.newBuilder();
    Block block = source.findUpdateBlockAfter(request.getKnownConfigurationNumber());
    if (block != null) {
      description
          .addConfigurationUpdates(block.getPayloads(0))
          .addConfigurationHeaders(block.getSignedHeader());
    }
    responses.onNext(description.build());
    responses.onCompleted();
  }
}
