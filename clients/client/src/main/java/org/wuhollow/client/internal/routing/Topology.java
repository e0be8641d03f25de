package org.wuhollow.client.internal.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * The client's view of the network: the configuration, the height, and the nodes. Only peers of the
 * client's own organization move the height, since another's could report any number.
 */
public final class Topology {
  private static final int MAX_ENDORSER_LAG_BLOCKS = 64;

  private final EventLoop loop;
  private final Connector connector;
  private final String organizationName;
  private final OrdererRouter ordererRouter;
  private final LatencyEstimator readLatency = new LatencyEstimator();
  private final LatencyEstimator queryLatency = new LatencyEstimator();
  private final RandomGenerator random;
  private final List<Peer.Listener> peerListeners = new ArrayList<>();
  private final List<Peer.Listener> ownPeerListeners = new ArrayList<>();
  private final List<Runnable> configurationListeners = new ArrayList<>();
  private final Map<NodeDefinition, Peer> peers = new LinkedHashMap<>();
  private final Map<Integer, PeerGroup> groups = new HashMap<>();
  // The own peers again, with separate connections, scores and breakers.
  private final Map<NodeDefinition, Peer> queryPeers = new LinkedHashMap<>();
  private @Nullable PeerGroup queryGroup;
  // These two are written on the event loop and read from any thread.
  private volatile NetworkConfiguration configuration;
  private volatile int organizationId;

  // Readers raise it too, from their own threads.
  private final AtomicLong height = new AtomicLong();
  private final HeightSurvey heightSurvey = new HeightSurvey(this);
  private long sessionHeight;
  private long reportedConfigurationNumber;
  private long heightAdvanceTimeMs;

  public Topology(
      EventLoop loop,
      Connector connector,
      NetworkConfiguration configuration,
      String organizationName,
      RandomGenerator random) {
    this.random = random;
    this.loop = loop;
    this.connector = connector;
    this.organizationName = organizationName;
    this.ordererRouter = new OrdererRouter(loop, connector, random);
    this.configuration = configuration;
    updateConfiguration(configuration);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public NetworkConfiguration getConfiguration() {
    return configuration;
  }

  /** Returns 0 until a configuration lists the organization. */
  public int getOrganizationId() {
    return organizationId;
  }

  public long getHeight() {
    return height.get();
  }

  /** Records a height that an own peer has reported outside a session. Any thread may call it. */
  public void raiseHeight(long reportedHeight) {
    height.accumulateAndGet(reportedHeight, Math::max);
  }

  public HeightSurvey getHeightSurvey() {
    return heightSurvey;
  }

  /** Returns by how many blocks an endorser may be behind the client. */
  public int getMaxEndorserLag() {
    return Math.min(MAX_ENDORSER_LAG_BLOCKS, configuration.getLimits().getExpiryWindowBlocks() / 4);
  }

  /** Returns the highest expiry height that all endorsers accept. */
  public long computeExpiryHeight() {
    return getHeight() + configuration.getLimits().getExpiryWindowBlocks() - getMaxEndorserLag();
  }

  public long getHeightAdvanceTimeMs() {
    return heightAdvanceTimeMs;
  }

  /** Defers refusals while the peers validate the blocks that a stall has held back. */
  public void startStallRecovery(long durationMs) {
    if (durationMs > 0) {
      groups.values().forEach(group -> group.startStallRecovery(durationMs));
    }
  }

  public OrdererRouter getOrdererRouter() {
    return ordererRouter;
  }

  /** Returns whether the client's height is at or above the block that installed {@code known}. */
  public boolean hasHeightOf(NetworkConfiguration known) {
    return reportedConfigurationNumber >= known.getNumber();
  }

  /** Returns the number of a configuration that is in force at the client's height, or before. */
  public long getReportedConfigurationNumber() {
    return reportedConfigurationNumber;
  }

  /** Adds a listener for the messages of all organizations' peers. */
  public void addPeerListener(Peer.Listener listener) {
    peerListeners.add(listener);
  }

  /** Returns the time that the own peers and the orderers report for their queues. */
  public long getReportedQueueMs() {
    int maxLiarCount = configuration.isByzantine() ? configuration.getMaxFaultyOrderers() : 0;
    return getOwnGroup().getReportedQueueMs() + ordererRouter.getReportedQueueMs(maxLiarCount);
  }

  /** Returns the longest queue time that two organizations report, since one can lie. */
  public long getMembersQueueMs() {
    return groups.values().stream()
        .map(PeerGroup::getReportedQueueMs)
        .sorted(Comparator.reverseOrder())
        .skip(1)
        .findFirst()
        .orElse(0L);
  }

  public void addOwnPeerListener(Peer.Listener listener) {
    ownPeerListeners.add(listener);
  }

  public void openConnections() {
    for (Organization organization : configuration.getOrganizations()) {
      Peer peer = getGroup(organization.getId()).selectPeer(0, Affinity.PREFERRED);
      if (peer != null) {
        peer.requestHeight(0, configuration.getNumber());
      }
    }
    ordererRouter.getOrderers().getFirst().openConnection();
  }

  public PeerGroup getOwnGroup() {
    return getGroup(organizationId);
  }

  /** Returns an empty group for an organization that is not a member. */
  public PeerGroup getGroup(int id) {
    return groups.computeIfAbsent(id, unused -> createGroup(id, peers, connector::openSession));
  }

  /** Returns a route for a request that any peer of the client's organization can answer. */
  public PeerCall.Route createReadRoute(int startIndex) {
    return new PeerCall.Route(getOwnGroup(), readLatency, startIndex);
  }

  /** Returns a route for queries, whose large responses must not delay or fail a transaction. */
  public PeerCall.Route createQueryRoute(int startIndex) {
    return new PeerCall.Route(getQueryGroup(), queryLatency, startIndex);
  }

  public PeerGroup getQueryGroup() {
    if (queryGroup == null) {
      queryGroup = createGroup(organizationId, queryPeers, connector::openQuerySession);
    }
    return queryGroup;
  }

  /** Starts a request that no peer answers from a lower height than the client has seen. */
  public SessionRequest.Builder createRequest() {
    return SessionRequest.newBuilder().setMinHeight(getHeight());
  }

  /** Adopts the updates that an operator has copied into the client's directory. */
  boolean tryLoadStoredConfiguration() {
    Optional<NetworkConfiguration> stored = connector.findStoredConfiguration(configuration);
    stored.ifPresent(this::updateConfiguration);
    return stored.isPresent();
  }

  void updateConfiguration(NetworkConfiguration next) {
    configuration = next;
    connector.updateConfiguration(next);
    Organization organization = next.findOrganization(organizationName);
    if (organizationId == 0 && organization != null) {
      organizationId = organization.getId();
    }
    groups.clear();
    queryGroup = null;
    closeRemovedPeers(peers);
    closeRemovedPeers(queryPeers);
    String site = getOwnGroup().getSite();
    ordererRouter.updateOrderers(next.getOrderers(), site, countEarlierOrganizationsAt(site));
    configurationListeners.forEach(Runnable::run);
  }

  public void addConfigurationListener(Runnable listener) {
    configurationListeners.add(listener);
  }

  private void closeRemovedPeers(Map<NodeDefinition, Peer> knownPeers) {
    for (Peer peer : List.copyOf(knownPeers.values())) {
      NodeDefinition definition = peer.getDefinition();
      if (!definition.equals(configuration.findPeer(definition.getId()))) {
        knownPeers.remove(definition);
        peer.getConnection().close("the configuration has changed");
      }
    }
  }

  private int countEarlierOrganizationsAt(String site) {
    return (int)
        configuration.getOrganizations().stream()
            .map(Organization::getId)
            .filter(id -> id < organizationId && getGroup(id).getSite().equals(site))
            .count();
  }

  private PeerGroup createGroup(
      int id, Map<NodeDefinition, Peer> knownPeers, Connector.SessionFactory sessionFactory) {
    List<Peer> members =
        configuration.getPeers(id).stream()
            .sorted(Comparator.comparingInt(NodeDefinition::getId))
            .map(
                node ->
                    knownPeers.computeIfAbsent(node, unused -> createPeer(node, sessionFactory)))
            .toList();
    return new PeerGroup(
        loop,
        configuration.getOrganizationName(id),
        members,
        getOrganizationId(),
        id == organizationId ? 1 : configuration.getOrganizations().size(),
        RootWindows.computeMaxWindowMs(configuration),
        random,
        peer -> peer.sendProbe(getHeight(), configuration.getNumber()));
  }

  private Peer createPeer(NodeDefinition definition, Connector.SessionFactory sessionFactory) {
    boolean isOwn = definition.getOrganizationId() == organizationId;
    return new Peer(loop, sessionFactory, definition, new Dispatcher(isOwn));
  }

  private final class Dispatcher implements Peer.Listener {
    private final boolean isOwn;

    Dispatcher(boolean isOwn) {
      this.isOwn = isOwn;
    }

    @Override
    public void onMessage(Peer peer, SessionResponse response) {
      if (isOwn) {
        if (response.getHeight() > sessionHeight) {
          sessionHeight = response.getHeight();
          raiseHeight(sessionHeight);
          reportedConfigurationNumber = response.getConfigurationNumber();
          heightAdvanceTimeMs = loop.getTimeMs();
        }
        ownPeerListeners.forEach(listener -> listener.onMessage(peer, response));
      }
      peerListeners.forEach(listener -> listener.onMessage(peer, response));
    }

    @Override
    public void onDisconnect(Peer peer) {
      if (isOwn) {
        ownPeerListeners.forEach(listener -> listener.onDisconnect(peer));
      }
    }
  }
}
