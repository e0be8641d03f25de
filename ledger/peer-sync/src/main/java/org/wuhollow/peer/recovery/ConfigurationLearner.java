package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.Comparator;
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
      var request =
          DescribeLedgerRequest.newBuilder().setKnownConfigurationNumber(known.getNumber()).build();
      Map<NodeDefinition, LedgerDescription> answers =
          connections.callInOrder(
              listNodes(known),
              TIMEOUT,
              stub -> stub.describeLedger(request),
              this::countMissingConfirmations);
      answers.replaceAll((_, answer) -> clearHeaders(answer, mayBeDiscarded));
      NetworkConfiguration learned =
          UpdateSelector.applySupportedUpdates(known, survey.getOwnOrganizationId(), answers);
      if (learned.getNumber() > known.getNumber()) {
        context.setConfiguration(learned);
      }
    } while (context.getConfiguration().getNumber() > known.getNumber());
  }

  /** Lists those nodes first whose answers can end the search. */
  private List<NodeDefinition> listNodes(NetworkConfiguration known) {
    int ownId = survey.getOwnOrganizationId();
    return Stream.concat(
            PeerSurvey.moveOnePerOrganizationFirst(survey.listCandidates()).stream()
                .sorted(Comparator.comparing(peer -> peer.getOrganizationId() == ownId)),
            known.getOrderers().stream())
        .toList();
  }

  /**
   * Returns how many more organizations must report no update for the known configuration to be
   * current. The own one does not count, since its peers may have been paused with this one.
   */
  private int countMissingConfirmations(Map<NodeDefinition, LedgerDescription> answers) {
    List<NodeDefinition> foreignPeers =
        SnapshotHeights.listPeers(
                answers,
                ledger -> ledger.getIsReady() && ledger.getConfigurationUpdatesCount() == 0)
            .stream()
            .filter(peer -> peer.getOrganizationId() != survey.getOwnOrganizationId())
            .toList();
    return survey.createBlockRule().countMissingOrganizations(foreignPeers);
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
