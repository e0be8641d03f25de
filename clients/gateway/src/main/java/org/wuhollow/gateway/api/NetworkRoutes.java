package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.NodeHead;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.Release;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.EnrollmentChecker;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.metrics.HealthMonitor;
import org.wuhollow.gateway.metrics.MetricsWindow;
import org.wuhollow.gateway.metrics.NetworkSampler;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.NodeRelease;

/** The caller, the nodes and the load. */
final class NetworkRoutes {
  private record FormerMembers(long configurationNumber, List<String> names) {}

  private final LedgerClient client;
  private final LedgerReader reader;
  private final EnrollmentChecker enrollments;
  private final MetricsWindow metrics;
  private final HealthMonitor health;
  private final NetworkSampler sampler;
  private volatile FormerMembers formerMembers = new FormerMembers(0, List.of());

  /** A probe calls every node of every member. */
  private final ConcurrencyLimit probeLimit =
      new ConcurrencyLimit("network probes", 8, Duration.ofSeconds(10));

  NetworkRoutes(
      LedgerClient client,
      LedgerReader reader,
      EnrollmentChecker enrollments,
      MetricsWindow metrics,
      HealthMonitor health) {
    this.health = health;
    this.client = client;
    this.reader = reader;
    this.enrollments = enrollments;
    this.metrics = metrics;
    sampler = new NetworkSampler(metrics);
  }

  ObjectNode getSession(Request request, Caller caller) {
    Parameters.parse(request);
    Optional<List<String>> roles = enrollments.findRoles(caller.identity());
    NetworkConfiguration configuration = client.getConfiguration();
    ObjectNode json =
        Json.createObject()
            .put("organization", configuration.getOrganizationName(client.getOrganizationId()))
            .put("genesis_hash", configuration.getNetworkId().toHex())
            .put("height", Long.toString(client.getHeight()))
            .put("connected", health.hasCurrentPeer())
            .put("identity", caller.identity().name())
            .put("read_only", caller.isReadOnly())
            .put("may_approve", caller.mayApprove())
            .put("expires", caller.expiry().toString());
    if (caller.user() != null) {
      json.put("user", caller.user());
    }
    json.put("roles_known", roles.isPresent());
    GovernanceRoutes.putSuspension(json, configuration, client.getOrganizationId());
    roles.orElse(List.of()).forEach(json.putArray("roles")::add);
    ArrayNode members = json.putArray("members");
    for (Organization member : configuration.getOrganizations()) {
      ObjectNode item = members.addObject().put("id", member.getId()).put("name", member.getName());
      member.getRolesList().forEach(item.putArray("roles")::add);
    }
    listFormerMembers(configuration).forEach(json.putArray("former_members")::add);
    return json;
  }

  /** Caches the result, since each name takes a parse of all updates. */
  private List<String> listFormerMembers(NetworkConfiguration configuration) {
    FormerMembers cached = formerMembers;
    if (cached.configurationNumber() == configuration.getNumber()) {
      return cached.names();
    }
    List<String> names = configuration.listFormerOrganizationNames();
    formerMembers = new FormerMembers(configuration.getNumber(), names);
    return names;
  }

  ObjectNode getNetwork(Request request, Caller caller) {
    Parameters.parse(request);
    enrollments.checkNotRefused(caller.identity());
    NetworkConfiguration configuration = client.getConfiguration();
    ObjectNode json =
        Json.createObject()
            .put("genesis_hash", configuration.getNetworkId().toHex())
            .put("configuration_number", Long.toString(configuration.getNumber()))
            .put("rules_version", configuration.getRulesVersion())
            .put("ordering", configuration.getMessage().getOrderingPlugin())
            .put("orderer_quorum", configuration.getOrdererQuorum());
    ArrayNode nodes = json.putArray("nodes");
    NodeAnswers answers = probeLimit.callWithPermit(this::probeNodes);
    List<NodeHead> heads = answers.heads();
    listHaltedContracts(configuration, heads).forEach(json.putArray("halted_contracts")::add);
    for (NodeHead head : heads) {
      ObjectNode node =
          nodes
              .addObject()
              .put("name", head.name())
              .put("role", head.role())
              .put("organization", head.organization())
              .put("state", Json.formatConstant(head.state()));
      if (head.state() != NodeHead.State.DOWN) {
        node.put("height", Long.toString(head.height()));
      }
      Release release = answers.releasesByNodeName().get(head.name());
      if (release != null) {
        node.put("release", release.name()).put("max_rules_version", release.maxRulesVersion());
      }
      if (head.isWarmingUp()) {
        node.put("warming_up", true);
      }
      if (!head.commitHash().isEmpty()) {
        node.put("commit_hash", head.commitHash());
      }
    }
    return json;
  }

  private record NodeAnswers(List<NodeHead> heads, Map<String, Release> releasesByNodeName) {}

  /** Asks for both at once, so that a silent node costs one timeout. */
  private NodeAnswers probeNodes() {
    CompletableFuture<List<NodeRelease>> releases =
        CompletableFuture.supplyAsync(reader::fetchReleases, Thread::startVirtualThread);
    var answers = new NodeAnswers(reader.fetchHeads(), new HashMap<>());
    for (NodeRelease answer : releases.join()) {
      Release release = answer.release();
      if (release != null) {
        answers.releasesByNodeName().put(answer.node().getName(), release);
      }
    }
    return answers;
  }

  /** Returns the contracts whose policy the members with a serving peer do not satisfy. */
  private static List<String> listHaltedContracts(
      NetworkConfiguration configuration, List<NodeHead> heads) {
    Set<String> servingNames =
        heads.stream().filter(NodeHead::isServing).map(NodeHead::name).collect(Collectors.toSet());
    OrganizationSet endorsers =
        OrganizationSet.copyOf(
            configuration.getPeers().stream()
                .filter(peer -> servingNames.contains(peer.getName()))
                .map(peer -> peer.getOrganizationId())
                .distinct()
                .toList());
    return configuration.getContracts().stream()
        .filter(contract -> !configuration.isSatisfied(contract.getPolicy(), endorsers))
        .map(contract -> contract.getName())
        .toList();
  }

  ObjectNode getMetrics(Request request, Caller caller) {
    Parameters.parse(request);
    enrollments.checkNotRefused(caller.identity());
    sampler.extendSampling(reader.withIdentity(caller.identity()));
    return Json.createObject().putPOJO("samples", metrics.listSamples());
  }
}
