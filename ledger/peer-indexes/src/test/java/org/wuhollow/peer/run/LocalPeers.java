package org.wuhollow.peer.run;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadReferencePagesRequest;
import org.wuhollow.protocol.ReferencePages;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.transport.CallerIdentity;

/**
 * Other peers of an organization, as services in this process. Their IDs are 1, 5 and 6, as in
 * {@link TestChain}.
 */
public final class LocalPeers implements OrganizationPeers {
  private final Map<Integer, RunService> services = new ConcurrentHashMap<>();

  public static ReferencePages callService(
      RunService service, CallerIdentity caller, ReadReferencePagesRequest request)
      throws ExecutionException, InterruptedException {
    var response = new CompletableFuture<ReferencePages>();
    var observer =
        new StreamObserver<ReferencePages>() {
          @Override
          public void onNext(ReferencePages pages) {
            response.complete(pages);
          }

          @Override
          public void onError(Throwable error) {
            response.completeExceptionally(error);
          }

          @Override
          public void onCompleted() {}
        };
    Context.current()
        .withValue(CallerIdentity.CONTEXT_KEY, caller)
        .run(() -> service.readReferencePages(request, observer));
    return response.get();
  }

  /** Returns a factory for a peer of organization 1 that reaches these peers. */
  public IndexFactory createFactory(FileSystem fileSystem, Path directory, TestLedger ledger) {
    return new IndexFactory(
        fileSystem,
        directory,
        ledger.get().getConfiguration().getNetworkId(),
        1,
        1 << 30,
        () -> this,
        ledger.getFatalErrors()::add);
  }

  public void addPeer(int peerId, RunService service) {
    services.put(peerId, service);
  }

  @Override
  public List<NodeDefinition> listPeers() {
    return services.keySet().stream().map(id -> TestChain.createNode(id, 1)).toList();
  }

  @Override
  public boolean readPages(
      NodeDefinition peer,
      int requestCount,
      IntFunction<ReadReferencePagesRequest> requests,
      ResponseConsumer consumer)
      throws IOException, InterruptedException {
    try {
      for (int index = 0; index < requestCount; index++) {
        consumer.acceptResponse(
            index,
            callService(
                services.get(peer.getId()), new CallerIdentity(1, 1), requests.apply(index)));
      }
      return true;
    } catch (ExecutionException refusal) {
      return false;
    }
  }

  @Override
  public void closeConnections() {}
}
