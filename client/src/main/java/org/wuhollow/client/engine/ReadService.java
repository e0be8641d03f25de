package org.wuhollow.client.engine;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.routing.ConfigurationFollower;
import org.wuhollow.client.routing.Peer;
import org.wuhollow.client.routing.PeerCall;
import org.wuhollow.client.routing.RetryingCall;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.client.runtime.ParallelMapper;
import org.wuhollow.client.submission.ContractCall;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.QueryOutcome;
import org.wuhollow.protocol.QueryRequest;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedQuery;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.TransactionLocator;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.transport.BatchingWindow;

/** Sends queries in batches, and status requests, to the client's own peers in rotation. */
final class ReadService {
  // A range query can return 1,000 rows, and a peer answers a batch as a whole.
  private static final int MAX_BATCH_SIZE = 32;
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(2);
  private static final long RETRY_DELAY_MS = 100;

  private record OpenQuery(ContractCall contractCall, OpenCall<QueryResult> call) {}

  private record Item(OpenQuery query, SignedQuery message) {}

  private final EventLoop loop;
  private final Topology topology;
  private final ConfigurationFollower follower;
  private final BatchingWindow<OpenQuery> window;
  private int nextPeerIndex;

  ReadService(Topology topology, ConfigurationFollower follower, RandomGenerator random) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.follower = follower;
    this.window =
        loop.createWindow(
            MAX_BATCH_SIZE,
            queries ->
                ContractCall.groupByRuntime(
                        queries, OpenQuery::contractCall, topology.getConfiguration())
                    .forEach(this::signQueries));
    // Short-lived clients would otherwise all ask the same peer.
    this.nextPeerIndex = random.nextInt(Short.MAX_VALUE);
    window.setInterval(BATCH_INTERVAL);
  }

  void evaluate(ContractCall contractCall, OpenCall<QueryResult> call) {
    window.add(new OpenQuery(contractCall, call));
  }

  void requestStatus(Hash transactionId, long expiryHeight, OpenCall<TransactionStatus> call) {
    TransactionLocator locator =
        TransactionLocator.newBuilder()
            .setTransactionId(transactionId.toByteString())
            .setExpiryHeight(expiryHeight)
            .build();
    new StatusCall(locator, call).start();
  }

  private void signQueries(List<OpenQuery> queries) {
    Hash networkId = topology.getConfiguration().getNetworkId();
    int organizationId = topology.getOrganizationId();
    long timestampMs = loop.getWallClockMs();
    ParallelMapper.map(
        loop,
        queries,
        query -> {
          ByteString bytes = query.contractCall().encodeProposal(organizationId, timestampMs, 0, 0);
          SigningKey key = query.contractCall().identity().signingKey();
          ByteString signature = key.sign(SignatureDomain.QUERY, networkId, bytes);
          return new Item(
              query, SignedQuery.newBuilder().setQuery(bytes).setSignature(signature).build());
        },
        items -> new QueryCall(items).start());
  }

  private final class QueryCall extends RetryingCall {
    private List<Item> items;

    QueryCall(List<Item> items) {
      super(loop);
      this.items = items;
    }

    @Override
    protected @Nullable SessionRequest createRequest() {
      items = items.stream().filter(item -> item.query().call().isOpen()).toList();
      QueryRequest.Builder request = QueryRequest.newBuilder();
      items.forEach(item -> request.addQueries(item.message()));
      return items.isEmpty() ? null : topology.createRequest().setQuery(request).build();
    }

    @Override
    protected PeerCall.Route createRoute() {
      return topology
          .createReadRoute(nextPeerIndex++)
          .withInstalledContract(
              items.getFirst().query().contractCall().isInstalled(topology.getConfiguration()));
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      return response.getQuery().getOutcomesCount() == items.size();
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      boolean needsRetry = false;
      for (int index = 0; index < items.size(); index++) {
        QueryOutcome outcome = response.getQuery().getOutcomes(index);
        OpenCall<QueryResult> call = items.get(index).query().call();
        if (outcome.hasFailure()) {
          call.handleFailure(outcome.getFailure(), response.getHeight());
          needsRetry |= call.isOpen();
        } else {
          call.complete(new QueryResult(outcome.getValue(), response.getHeight()));
        }
      }
      if (needsRetry) {
        loop.schedule(RETRY_DELAY_MS, this::start);
      }
    }

    @Override
    protected void onRetry(Failure failure) {
      follower.refreshInBackground();
      items.forEach(item -> item.query().call().handleFailure(failure, 0));
    }
  }

  private final class StatusCall extends RetryingCall {
    private final TransactionLocator locator;
    private final OpenCall<TransactionStatus> call;

    StatusCall(TransactionLocator locator, OpenCall<TransactionStatus> call) {
      super(loop);
      this.locator = locator;
      this.call = call;
    }

    @Override
    protected @Nullable SessionRequest createRequest() {
      StatusRequest request = StatusRequest.newBuilder().addTransactions(locator).build();
      return call.isOpen() ? topology.createRequest().setStatus(request).build() : null;
    }

    @Override
    protected PeerCall.Route createRoute() {
      return topology.createReadRoute(nextPeerIndex++);
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      return response.getStatus().getStatusesCount() == 1;
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      call.complete(response.getStatus().getStatuses(0));
    }

    @Override
    protected void onRetry(Failure failure) {
      follower.refreshInBackground();
      call.handleFailure(failure, 0);
    }
  }
}
