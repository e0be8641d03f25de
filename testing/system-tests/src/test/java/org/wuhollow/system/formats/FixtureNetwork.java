package org.wuhollow.system.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.grpc.NameResolverRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Clock;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.wuhollow.bench.load.TransactionDuplicator;
import org.wuhollow.chaos.node.ProxyNameResolverProvider;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Query;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.SharedEventLoop;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.consensus.bft.BftConsensusFactory;
import org.wuhollow.consensus.raft.RaftConsensusFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.peer.PeerNode;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;
import org.wuhollow.protocol.replication.VouchRequest;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.OrganizationDirectory;

/** A fixture's nodes and one client, in this process. The ports of the genesis map to free ones. */
final class FixtureNetwork implements AutoCloseable {
  private static final int RETAINED_RAFT_ENTRY_COUNT = 8;

  private final ClusterDirectory cluster;
  private final Clock clock;
  private final ResourceStack resources = new ResourceStack();
  private final Map<String, NodeContext> contextsByName = new TreeMap<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final TransactionDuplicator duplicator = new TransactionDuplicator();
  private LedgerClient client;

  FixtureNetwork(Fixture fixture, Clock clock) {
    this.cluster = fixture.getCluster();
    this.clock = clock;
  }

  void startNodes() throws IOException, InterruptedException {
    mapPorts();
    for (String name : cluster.listNodeNames()) {
      NodeContext context = NodeContext.open(cluster.getNode(name), clock, fatalErrors::add);
      resources.push(context);
      contextsByName.put(name, context);
      resources.push(
          context.getSettings().role() == NodeRole.PEER
              ? PeerNode.start(context)
              : startOrderer(context));
    }
    continueFromPeersIfCopied();
    waitUntilAll(NodeStatus::isReady);
    client = openClient();
    resources.push(client);
  }

  /** The nodes of an unpacked fixture are all copies, so their operators must vouch. */
  private void continueFromPeersIfCopied() throws InterruptedException {
    Set<NodeContext> vouchedContexts = new HashSet<>();
    waitUntilAll(
        status -> {
          for (NodeContext context : contextsByName.values()) {
            if ("copied_network".equals(context.getStatus().details().get("wait_reason"))
                && vouchedContexts.add(context)) {
              var _ =
                  ReplicationServiceGrpc.newBlockingStub(
                          context.getTransport().getChannel(context.getNodeId()))
                      .withWaitForReady()
                      .withDeadlineAfter(TestCluster.TIMEOUT)
                      .vouchForDisk(VouchRequest.newBuilder().setContinuesFromPeers(true).build());
            }
          }
          return status.isReady();
        });
  }

  TransactionDuplicator getDuplicator() {
    return duplicator;
  }

  LedgerClient getClient() {
    return client;
  }

  LedgerReader openReader() throws IOException {
    return LedgerReader.open(cluster.getOrganizationPath(Fixture.BANK));
  }

  NodeStatus getStatus(String nodeName) {
    return contextsByName.get(nodeName).getStatus();
  }

  Operation createOperation(String function, Map<String, String> arguments) throws IOException {
    return Operation.of(loadAdmin(), "grain", function, arguments).withTimeout(TestCluster.TIMEOUT);
  }

  /** Returns a deposit of 1.00, with a reference that {@code number} determines. */
  Operation createDeposit(int number) throws IOException {
    return createOperation(
            "deposit_cash", Map.of("owner", "trader1", "account", "fixture", "amount", "1"))
        .withReference("deposit-" + number);
  }

  String fetchBalance() throws IOException {
    var arguments = Map.of("bank", Fixture.BANK, "owner", "trader1", "account", "fixture");
    Query query =
        Query.of(loadAdmin(), "grain", "get_account", arguments).withTimeout(TestCluster.TIMEOUT);
    return new ObjectMapper()
        .readTree(client.evaluate(query).join().getText())
        .path("balance")
        .asText();
  }

  /** Runs a report that uses an index. */
  String fetchHoldings() throws IOException {
    return fetchHoldings(UnaryOperator.identity());
  }

  /** A current report carries the system's time, which nodes with another clock refuse. */
  String fetchHoldingsAt(long height) throws IOException {
    return fetchHoldings(query -> query.withHeight(height));
  }

  private String fetchHoldings(UnaryOperator<ReportQuery> options) throws IOException {
    try (LedgerReader reader = openReader()) {
      return reader
          .runReport(
              options
                  .apply(ReportQuery.of("grain", "holdings", Map.of("holder", "trader1")))
                  .withRowLimit(3)
                  .withTimeout(TestCluster.TIMEOUT))
          .json();
    }
  }

  void waitUntilAll(Predicate<NodeStatus> condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    for (String name : contextsByName.keySet()) {
      while (!condition.test(getStatus(name))) {
        assertThat(fatalErrors).isEmpty();
        assertThat(deadlineNanos - System.nanoTime())
            .as("timeout of %s at %s", name, getStatus(name))
            .isPositive();
        Thread.sleep(20);
      }
    }
  }

  @Override
  public void close() {
    resources.close();
    assertThat(fatalErrors).isEmpty();
  }

  private ClientIdentity loadAdmin() throws IOException {
    return ClientIdentity.load(
        cluster.getOrganizationPath(Fixture.BANK), OrganizationDirectory.ADMIN_IDENTITY);
  }

  private void mapPorts() throws IOException {
    NetworkConfiguration genesis = cluster.loadGenesisConfiguration();
    Map<Integer, Integer> portsByGenesisPort = new HashMap<>();
    int port = FreePorts.findRange(2 * cluster.listNodeNames().size());
    for (String name : cluster.listNodeNames()) {
      portsByGenesisPort.put(genesis.findNode(name).getPort(), port);
      cluster
          .getNode(name)
          .updateSettings(Map.of("listen_port", port, "monitoring_port", port + 1));
      port += 2;
    }
    var resolver = new ProxyNameResolverProvider(portsByGenesisPort);
    NameResolverRegistry.getDefaultRegistry().register(resolver);
    resources.push(() -> NameResolverRegistry.getDefaultRegistry().deregister(resolver));
  }

  /** The client's timestamps must follow the nodes' clock. */
  private LedgerClient openClient() throws IOException {
    EventLoop loop = SharedEventLoop.selectNext();
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("getWallClockMs")
                ? clock.millis()
                : method.invoke(loop, arguments);
    return duplicator.openClient(
        cluster.getOrganizationPath(Fixture.BANK),
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventLoop.class}, handler));
  }

  /** Raft purges early, so that a small fixture has a log base. */
  private static OrdererNode startOrderer(NodeContext context) throws IOException {
    UnaryOperator<OrdererEnvironment> decorator =
        standard ->
            new OrdererEnvironment(
                standard.selfId(),
                standard.genesisConfiguration(),
                standard.settings(),
                List.of(
                    new RaftConsensusFactory(RETAINED_RAFT_ENTRY_COUNT), new BftConsensusFactory()),
                standard.signer(),
                standard.scheduler(),
                standard.sender(),
                standard.fileSystem(),
                standard.dataDirectory(),
                standard.random(),
                standard.metrics());
    return OrdererNode.start(
        context,
        new OrdererNode.Wiring(
            decorator,
            UnaryOperator.identity(),
            UnaryOperator.identity(),
            UnaryOperator.identity()));
  }
}
