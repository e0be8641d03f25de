package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.block.Finality;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;

/**
 * Selects among the configuration updates that peers serve. Approvals do not prove that an update
 * was ordered: it may have lost to another one, or have been withdrawn. So each step needs the
 * final header of its block, or the word of enough organizations. Among those it follows the most
 * organizations, and a ready peer that serves no update counts against all updates.
 */
final class UpdateSelector {
  private static final Logger LOG = LoggerFactory.getLogger(UpdateSelector.class);

  private UpdateSelector() {}

  /** {@code answers} hold the updates after {@code known}. */
  static NetworkConfiguration applySupportedUpdates(
      NetworkConfiguration known,
      int ownOrganizationId,
      Map<NodeDefinition, LedgerDescription> answers) {
    var rule = new TrustRule(known.getActiveOrganizationIds(), ownOrganizationId, true);
    // An orderer can lie, also the own organization's, so only its header counts.
    Predicate<List<NodeDefinition>> includesTrustedPeer =
        nodes ->
            rule.includesTrustedPeer(
                nodes.stream().filter(node -> known.findOrderer(node.getId()) == null).toList());
    NetworkConfiguration current = known;
    for (int index = 0; ; index++) {
      NetworkConfiguration next =
          applyFirstValid(
              current, listOrderedUpdates(current, includesTrustedPeer, answers, index));
      if (next.getNumber() == current.getNumber()) {
        return current;
      }
      current = next;
    }
  }

  private static List<ByteString> listOrderedUpdates(
      NetworkConfiguration current,
      Predicate<List<NodeDefinition>> includesTrustedPeer,
      Map<NodeDefinition, LedgerDescription> answers,
      int index) {
    List<ByteString> updates = new ArrayList<>();
    for (Map.Entry<ByteString, List<NodeDefinition>> entry : rankUpdates(answers, index)) {
      if (includesTrustedPeer.test(entry.getValue())
          || answers.values().stream()
              .anyMatch(
                  answer ->
                      provesOrdering(current, entry.getKey(), entry.getValue(), answer, index))) {
        updates.add(entry.getKey());
      }
    }
    return updates;
  }

  /**
   * A header of rules version 2 can have so few signatures that the liars of a later, larger set
   * could forge it. Orderers among {@code servingNodes} count like signers.
   */
  private static boolean provesOrdering(
      NetworkConfiguration current,
      ByteString update,
      List<NodeDefinition> servingNodes,
      LedgerDescription answer,
      int index) {
    if (index >= answer.getConfigurationHeadersCount()) {
      return false;
    }
    SignedHeader header = answer.getConfigurationHeaders(index);
    try {
      BlockVerifier.verifyOrderedUpdate(current, update, header);
    } catch (MalformedDataException _) {
      return false;
    }
    List<Integer> senderIds = servingNodes.stream().map(NodeDefinition::getId).toList();
    return FinalityVerifier.judgeHeader(current, header, senderIds).isAtLeast(Finality.PROVEN);
  }

  /** Returns the updates at {@code index} that are not outvoted, the best supported first. */
  private static List<Map.Entry<ByteString, List<NodeDefinition>>> rankUpdates(
      Map<NodeDefinition, LedgerDescription> answers, int index) {
    Map<ByteString, List<NodeDefinition>> peersByUpdate = new HashMap<>();
    List<NodeDefinition> peersWithoutUpdate = new ArrayList<>();
    answers.forEach(
        (peer, answer) -> {
          if (index < answer.getConfigurationUpdatesCount()) {
            peersByUpdate
                .computeIfAbsent(answer.getConfigurationUpdates(index), _ -> new ArrayList<>())
                .add(peer);
          } else if (answer.getIsReady()) {
            peersWithoutUpdate.add(peer);
          }
        });
    long minCount = countOrganizations(peersWithoutUpdate);
    return peersByUpdate.entrySet().stream()
        .filter(entry -> countOrganizations(entry.getValue()) >= minCount)
        .sorted(Comparator.comparingLong(entry -> -countOrganizations(entry.getValue())))
        .toList();
  }

  private static NetworkConfiguration applyFirstValid(
      NetworkConfiguration current, List<ByteString> updates) {
    for (ByteString update : updates) {
      try {
        return current.applyUpdate(update);
      } catch (ConfigurationException e) {
        LOG.warn("A peer served a wrong configuration update: {}", e.getMessage());
      }
    }
    return current;
  }

  private static long countOrganizations(List<NodeDefinition> peers) {
    return peers.stream().map(NodeDefinition::getOrganizationId).distinct().count();
  }
}
