package org.wuhollow.peer.session;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.contract.ContractFailedException;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.peer.contract.ContractUnavailableException;
import org.wuhollow.peer.contract.InstalledCodeRegistry;
import org.wuhollow.protocol.ApiAnnotations;
import org.wuhollow.protocol.ApiAnnotationsRequest;
import org.wuhollow.protocol.ContractServiceGrpc;
import org.wuhollow.protocol.FormatRecordsRequest;
import org.wuhollow.protocol.FormatRecordsResponse;
import org.wuhollow.protocol.FormatterSelector;
import org.wuhollow.protocol.RecordTypes;

/** Serves what only an installed JAR knows to the organization's clients. */
public final class ContractService extends ContractServiceGrpc.ContractServiceImplBase {
  private static final int MAX_JAR_READS = 2;
  private static final int MAX_FORMATTER_CALLS = 16;

  private interface Handler<T> {
    T computeResponse() throws IOException;
  }

  private final ContractStore store;
  private final RecordFormatting formatting;
  private final Semaphore jarPermits = new Semaphore(MAX_JAR_READS);
  private final Semaphore formatterPermits = new Semaphore(MAX_FORMATTER_CALLS);

  public ContractService(
      ContractStore store,
      InstalledCodeRegistry registry,
      Supplier<NetworkConfiguration> configuration) {
    this.store = store;
    formatting = new RecordFormatting(registry, configuration);
  }

  @Override
  public void getApiAnnotations(
      ApiAnnotationsRequest request, StreamObserver<ApiAnnotations> responses) {
    startCall(
        jarPermits,
        responses,
        () ->
            ApiAnnotations.newBuilder()
                .setYaml(
                    store.readApiAnnotations(
                        Hash.fromBytes(request.getCodeHash()), request.getContract()))
                .build());
  }

  @Override
  public void getRecordTypes(FormatterSelector request, StreamObserver<RecordTypes> responses) {
    startCall(formatterPermits, responses, () -> formatting.getRecordTypes(request));
  }

  @Override
  public void formatRecords(
      FormatRecordsRequest request, StreamObserver<FormatRecordsResponse> responses) {
    startCall(formatterPermits, responses, () -> formatting.formatRecords(request));
  }

  private <T> void startCall(Semaphore permits, StreamObserver<T> responses, Handler<T> handler) {
    if (!permits.tryAcquire()) {
      responses.onError(
          Status.RESOURCE_EXHAUSTED
              .withDescription("the peer has too many open calls for its JARs")
              .asRuntimeException());
    } else {
      // A virtual thread would keep its carrier while it reads a child's pipe.
      Thread.ofPlatform()
          .name("contract-service")
          .daemon()
          .start(() -> sendResponse(permits, responses, handler));
    }
  }

  private static <T> void sendResponse(
      Semaphore permits, StreamObserver<T> responses, Handler<T> handler) {
    try {
      responses.onNext(handler.computeResponse());
      responses.onCompleted();
    } catch (StatusRuntimeException e) {
      responses.onError(e);
    } catch (ContractUnavailableException.StartFailedException e) {
      responses.onError(Status.NOT_FOUND.withDescription(e.getMessage()).asRuntimeException());
    } catch (ContractFailedException e) {
      responses.onError(
          Status.INTERNAL
              .withDescription("the contract's formatter failed: " + e.getMessage())
              .asRuntimeException());
    } catch (IOException | RuntimeException e) {
      responses.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asRuntimeException());
    } finally {
      permits.release();
    }
  }
}
