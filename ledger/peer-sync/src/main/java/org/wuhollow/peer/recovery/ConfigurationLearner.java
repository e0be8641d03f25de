package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;

/**
 * Follows the configuration updates that other nodes serve, ahead of the ledger. A peer then
 * reaches the current nodes, and knows which orderers' signatures still prove a block.
 */
record ConfigurationLearner(NodeContext context, PeerConnections connections, PeerSurvey survey) {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  /** A header for which {@code mayBeDiscarded} holds does not prove that its update was ordered. */
  void learnConfiguration(Predicate<SignedHeader> mayBeDiscarded) throws InterruptedException {
    NetworkConfiguration known;
    do {
      known = context.getConfiguration();
      List<NodeDefinition> nodes =
          Stream.concat(survey.listCandidates().stream(), known.getOrderers().stream()).toList();
      var request =
          DescribeLedgerRequest.newBuilder().setKnownConfigurationNumber(known.getNumber()).build();
      Map<NodeDefinition, LedgerDescription> answers =
          connections.callAll(
              nodes,
              TIMEOUT,
              stub -> stub.describeLedger(request),
              this::isKnownConfigurationCurrent);
      answers.replaceAll((_, answer) -> clearHeaders(answer, mayBeDiscarded));
      NetworkConfiguration learned =
          UpdateSelector.applySupportedUpdates(known, survey.getOwnOrganizationId(), answers);
      if (learned.getNumber() > known.getNumber()) {
        context.setConfiguration(learned);
      }
    } while (context.getConfiguration().getNumber() > known.getNumber());
  }

  /** The own organization's peers do not count, since they may have been paused with this one. */
  private boolean isKnownConfigurationCurrent(Map<NodeDefinition, LedgerDescription> answers) {
    List<NodeDefinition> foreignPeers =
        SnapshotHeights.listPeers(
                answers,
                ledger -> ledger.getIsReady() && ledger.getConfigurationUpdatesCount() == 0)
            .stream()
            .filter(peer -> peer.getOrganizationId() != survey.getOwnOrganizationId())
            .toList();
    return survey.createBlockRule().confirmsCopy(foreignPeers);
  }

  private static LedgerDescription clearHeaders(
      LedgerDescription answer, Predicate<SignedHeader> shouldClear) {
    return answer.toBuilder()
        .clearConfigurationHeaders()
        .addAllConfigurationHeaders(
            answer.getConfigurationHeadersList().stream()
                .map(
                    header -> shouldClear.test(header) ? SignedHeader.getDefaultInstance() : header)
                .toList())
        .build();
  }
}
