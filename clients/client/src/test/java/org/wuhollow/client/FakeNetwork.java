package org.wuhollow.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.engine.DefaultLedgerClient;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;

/** Scripted peers and orderers around one fake ledger, in simulated time. */
final class FakeNetwork implements Connector {
  static final ClientIdentity IDENTITY =
      new ClientIdentity("clerk", TestConfigurations.createKey(9_000));

  /** An outcome with the simulated times of its operation. */
  record Completion(long startTimeMs, long latencyMs, Outcome outcome) {}

  final SimulatedEventLoop loop = new SimulatedEventLoop();
  final Map<Integer, FakePeer> peers = new TreeMap<>();
  final FakeLedger ledger =
      new FakeLedger(loop, () -> peers.values().forEach(FakePeer::notifyWatchers));
  private final Map<Integer, FakeOrderer> orderers = new TreeMap<>();
  final Set<Integer> updateRejectingOrdererIds = new HashSet<>();
  private final Set<Integer> unreachableOrdererIds = new HashSet<>();

  static Operation createIncrement(String key, String... namesAndValues) {
    Map<String, String> arguments = new HashMap<>(Map.of("key", key));
    for (int index = 0; index < namesAndValues.length; index += 2) {
      arguments.put(namesAndValues[index], namesAndValues[index + 1]);
    }
    return Operation.of(IDENTITY, "counter", "increment", arguments);
  }

  static Query createQuery(String key) {
    return Query.of(IDENTITY, "counter", "get", Map.of("key", key));
  }

  LedgerClient openClient(int organizationId) {
    return openClient(TestConfigurations.GENESIS, organizationId, organizationId);
  }

  LedgerClient openClient(NetworkConfiguration genesis, int organizationId, long seed) {
    return new DefaultLedgerClient(
        loop, loop::execute, this, genesis, "member" + organizationId, new SplittableRandom(seed));
  }

  FakePeer getPeer(int peerId) {
    return peers.computeIfAbsent(peerId, id -> new FakePeer(loop, ledger, id));
  }

  List<FakePeer> getPeers(int organizationId) {
    return List.of(getPeer(10 * organizationId + 1), getPeer(10 * organizationId + 2));
  }

  FakeOrderer getOrderer(int ordererId) {
    return orderers.computeIfAbsent(ordererId, _ -> new FakeOrderer(loop, ledger));
  }

  List<FakeOrderer> getOrderers() {
    return IntStream.rangeClosed(101, 104).mapToObj(this::getOrderer).toList();
  }

  int countSubmissions() {
    return getOrderers().stream().mapToInt(orderer -> orderer.receivedBundles.size()).sum();
  }

  void refuseUpdatesAt(int ordererId) {
    unreachableOrdererIds.add(ordererId);
  }

  void changeConfiguration(Consumer<Configuration.Builder> change) {
    ledger.applyUpdate(TestConfigurations.signUpdate(ledger.configuration, change));
  }

  @Override
  public void updateConfiguration(NetworkConfiguration configuration) {}

  CompletableFuture<Completion> submit(LedgerClient client, Operation operation) {
    long startTimeMs = loop.getTimeMs();
    return client
        .submit(operation)
        .thenApply(outcome -> new Completion(startTimeMs, loop.getTimeMs() - startTimeMs, outcome));
  }

  Completion run(LedgerClient client, Operation operation) {
    return loop.await(submit(client, operation));
  }

  /** Submits operation i at {@code i / ratePerSecond} seconds, and waits for all outcomes. */
  List<Completion> runLoad(
      LedgerClient client,
      int operationCount,
      int ratePerSecond,
      Function<Integer, Operation> operationFactory) {
    List<CompletableFuture<Completion>> futures = new ArrayList<>();
    long startTimeMs = loop.getTimeMs();
    for (int index = 0; index < operationCount; index++) {
      loop.advanceTime(startTimeMs + index * 1_000L / ratePerSecond - loop.getTimeMs());
      futures.add(submit(client, operationFactory.apply(index)));
    }
    return futures.stream().map(loop::await).toList();
  }

  @Override
  public RequestStream<SessionRequest> openSession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    return getPeer(peer.getId()).openSession(listener);
  }

  @Override
  public RequestStream<SessionRequest> openQuerySession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    return openSession(peer, listener);
  }

  @Override
  public RequestStream<SubmitRequest> openSubmitStream(
      NodeDefinition orderer, StreamListener<SubmitResponse> listener) {
    return getOrderer(orderer.getId()).openSession(listener);
  }

  @Override
  public CompletableFuture<Long> submitConfigurationUpdate(
      NodeDefinition orderer, SignedConfigurationUpdate update, long timeoutMs) {
    if (unreachableOrdererIds.contains(orderer.getId())) {
      return CompletableFuture.failedFuture(new LedgerException(ErrorCode.UNAVAILABLE, "refused"));
    }
    if (updateRejectingOrdererIds.contains(orderer.getId())) {
      return CompletableFuture.failedFuture(new LedgerException(ErrorCode.REJECTED, "scripted"));
    }
    try {
      ledger.applyUpdate(update);
      return CompletableFuture.completedFuture(ledger.height);
    } catch (ConfigurationException e) {
      return CompletableFuture.failedFuture(
          new LedgerException(ErrorCode.REJECTED, e.getMessage()));
    }
  }

  @Override
  public void close() {}
}
