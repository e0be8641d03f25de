package org.wuhollow.peer.session;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.protocol.ApiAnnotations;
import org.wuhollow.protocol.ApiAnnotationsRequest;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.transport.CallerIdentity;

/** Serves the API annotations of installed JARs to the organization's gateways. */
public final class ContractService extends ContractServiceGrpc.ContractServiceImplBase {
  private static final int MAX_OPEN_CALLS = 2;

  private final int organizationId;
  private final ContractStore store;
  private final Semaphore permits = new Semaphore(MAX_OPEN_CALLS);

  public ContractService(int organizationId, ContractStore store) {
    this.organizationId = organizationId;
    this.store = store;
  }

  @Override
  public void getApiAnnotations(
      ApiAnnotationsRequest request, StreamObserver<ApiAnnotations> responses) {
    if (CallerIdentity.getCurrent().organizationId() != organizationId) {
      responses.onError(
          Status.PERMISSION_DENIED
              .withDescription("a peer serves annotations to its own organization only")
              .asRuntimeException());
    } else if (!permits.tryAcquire()) {
      responses.onError(
          Status.RESOURCE_EXHAUSTED
              .withDescription("the peer is already reading " + MAX_OPEN_CALLS + " JARs")
              .asRuntimeException());
    } else {
      Thread.startVirtualThread(() -> sendAnnotations(request, responses));
    }
  }

  private void sendAnnotations(
      ApiAnnotationsRequest request, StreamObserver<ApiAnnotations> responses) {
    try {
      String yaml =
          store.readApiAnnotations(Hash.fromBytes(request.getCodeHash()), request.getContract());
      responses.onNext(ApiAnnotations.newBuilder().setYaml(yaml).build());
      responses.onCompleted();
    } catch (IOException | RuntimeException e) {
      responses.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
    } finally {
      permits.release();
    }
  }
}
