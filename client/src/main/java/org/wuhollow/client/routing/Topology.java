package org.wuhollow.client.routing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.wuhollow.client.connection.Connector;
import org.wuhollow.client.runtime.EventLoop;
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
  private static final long OVERLOAD_MEMORY_MS = 2_000;

  private final EventLoop loop;
  private final Connector connector;
  private final String organizationName;
  private final OrdererRouter ordererRouter;
  private final LatencyEstimator readLatency = new LatencyEstimator();
  private final HandshakePacer handshakePacer;
  private final List<Peer.Listener> ownPeerListeners = new ArrayList<>();
  private final Map<NodeDefinition, Peer> peers = new LinkedHashMap<>();
  private final Map<Integer, PeerGroup> groups = new HashMap<>();
  // These three are written on the event loop and read from any thread.
  private volatile NetworkConfiguration configuration;
  private volatile int organizationId;
  private volatile long height;
  private long overloadEndMs;
  private long heightAdvanceTimeMs;

  public Topology(
      EventLoop loop,
      Connector connector,
      NetworkConfiguration configuration,
      String organizationName,
      RandomGenerator random) {
    this.handshakePacer = new HandshakePacer(random, loop.getTimeMs());
    this.loop = loop;
    this.connector = connector;
    this.organizationName = organizationName;
    this.ordererRouter = new OrdererRouter(loop, connector);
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
    return height;
  }

  public long getHeightAdvanceTimeMs() {
    return heightAdvanceTimeMs;
  }

  public OrdererRouter getOrdererRouter() {
    return ordererRouter;
  }

  /** Records that an operation was refused for overload. */
  public void recordOverload() {
    overloadEndMs = loop.getTimeMs() + OVERLOAD_MEMORY_MS;
  }

  public boolean isOverloaded() {
    return loop.getTimeMs() < overloadEndMs;
  }

  public void addOwnPeerListener(Peer.Listener listener) {
    ownPeerListeners.add(listener);
  }

  public PeerGroup getOwnGroup() {
    return getGroup(organizationId);
  }

  /** Returns an empty group for an organization that is not a member. */
  public PeerGroup getGroup(int id) {
    return groups.computeIfAbsent(id, this::createGroup);
  }

  /** Returns a route for a request that any peer of the client's organization can answer. */
  public PeerCall.Route createReadRoute(int startIndex) {
    return new PeerCall.Route(getOwnGroup(), readLatency, startIndex, true);
  }

  /** Starts a request that no peer answers from a lower height than the client has seen. */
  public SessionRequest.Builder createRequest() {
    return SessionRequest.newBuilder().setMinHeight(height);
  }

  void updateConfiguration(NetworkConfiguration next) {
    configuration = next;
    connector.updateConfiguration(next);
    Organization organization = next.findOrganization(organizationName);
    if (organizationId == 0 && organization != null) {
      organizationId = organization.getId();
    }
    groups.clear();
    for (Peer peer : List.copyOf(peers.values())) {
      NodeDefinition definition = peer.getDefinition();
      if (!definition.equals(next.findPeer(definition.getId()))) {
        peers.remove(definition);
        peer.getConnection().close("the configuration has changed");
      }
    }
    String site = getOwnGroup().getSite();
    ordererRouter.updateOrderers(next.getOrderers(), site, countEarlierOrganizationsAt(site));
  }

  private int countEarlierOrganizationsAt(String site) {
    return (int)
        configuration.getOrganizations().stream()
            .map(Organization::getId)
            .filter(id -> id < organizationId && getGroup(id).getSite().equals(site))
            .count();
  }

  private PeerGroup createGroup(int id) {
    List<Peer> members =
        configuration.getPeers(id).stream()
            .sorted(Comparator.comparingInt(NodeDefinition::getId))
            .map(definition -> peers.computeIfAbsent(definition, this::createPeer))
            .toList();
    return new PeerGroup(
        loop,
        configuration.getOrganizationName(id),
        members,
        RootWindows.computeMaxWindowMs(configuration),
        handshakePacer,
        peer -> peer.sendProbe(height, configuration.getNumber()));
  }

  private Peer createPeer(NodeDefinition definition) {
    boolean isOwn = definition.getOrganizationId() == organizationId;
    return new Peer(loop, connector, definition, isOwn ? new OwnPeerListener() : (_, _) -> {});
  }

  private final class OwnPeerListener implements Peer.Listener {
    @Override
    public void onMessage(Peer peer, SessionResponse response) {
      if (response.getHeight() > height) {
        height = response.getHeight();
        heightAdvanceTimeMs = loop.getTimeMs();
      }
      ownPeerListeners.forEach(listener -> listener.onMessage(peer, response));
    }

    @Override
    public void onDisconnect(Peer peer) {
      ownPeerListeners.forEach(listener -> listener.onDisconnect(peer));
    }
  }
}
