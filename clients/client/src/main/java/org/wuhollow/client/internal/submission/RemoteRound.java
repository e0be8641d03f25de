package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.CollectRequest;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.SignedProposal;

/**
 * The proposals of one client's request to a collector. They stay together, since one session can
 * cover them.
 *
 * @param installedContractId the installed contract that they call, or -1
 */
record RemoteRound(
    List<RemoteOperation> operations,
    long configurationNumber,
    int peerIndex,
    int installedContractId,
    long byteCount) {
  // Under the peers' limit, so that one client's clock cannot make the collector avoid a peer.
  private static final long MAX_CLOCK_SKEW_MS = 240_000;

  /**
   * Throws {@link MalformedDataException} for anything by which one client could fail a request
   * that it shares with others. Endorsers check the signatures.
   */
  static RemoteRound decode(CollectorSession session, CollectRequest request, Topology topology) {
    NetworkConfiguration configuration = topology.getConfiguration();
    List<SignedProposal> messages = request.getEndorse().getProposalsList();
    require(
        messages.size() == request.getRetryStatesCount()
            && messages.size() <= configuration.getLimits().getMaxBundleTransactions(),
        "the request exceeds max_bundle_transactions, or lacks a retry state for each proposal");
    List<SaltedProposal> proposals =
        messages.stream()
            .map(message -> SaltedProposal.fromMessage(configuration.getNetworkId(), message))
            .toList();
    RoundSession run = RoundSession.decode(request.getEndorse().getSession(), proposals);
    int contractId = proposals.getFirst().findInstalledContractId(configuration);
    List<RemoteOperation> operations = new ArrayList<>(messages.size());
    Set<Hash> ids = new HashSet<>();
    for (int index = 0; index < messages.size(); index++) {
      SaltedProposal proposal = proposals.get(index);
      SignedProposal message = messages.get(index);
      require(
          !message.getIsSimulation()
              && !message.getIsCancellation()
              && message.getExpectedLeafHash().isEmpty()
              && message.getSession().isEmpty(),
          "a collector takes only proposals for execution");
      require(
          ids.add(proposal.transactionId())
              && session.findOperation(proposal.transactionId()) == null,
          "the collector already has the transaction");
      require(
          proposal.findInstalledContractId(configuration) == contractId,
          "the proposals of a request must call the same installed contract, or none");
      long skewMs = proposal.content().timestampMs() - topology.getLoop().getWallClockMs();
      require(
          Math.abs(skewMs) <= MAX_CLOCK_SKEW_MS, "the timestamp is far from the collector's clock");
      operations.add(
          new RemoteOperation(
              session,
              proposal.authorization().isDelegated() ? proposal.withRun(run) : proposal,
              message,
              request.getRetryStates(index),
              topology.getLoop().getTimeMs()));
    }
    return new RemoteRound(
        operations,
        request.getConfigurationNumber(),
        request.getPeerIndex(),
        contractId,
        request.getSerializedSize());
  }

  /** Returns the groups of {@code rounds} that can each be executed, and ordered, as one. */
  static List<List<RemoteRound>> groupByBundle(List<RemoteRound> rounds, Limits limits) {
    Map<List<Integer>, List<RemoteRound>> roundsByRoute = new LinkedHashMap<>();
    for (RemoteRound round : rounds) {
      roundsByRoute
          .computeIfAbsent(
              List.of(round.installedContractId, round.peerIndex), unused -> new ArrayList<>())
          .add(round);
    }
    List<List<RemoteRound>> groups = new ArrayList<>();
    for (List<RemoteRound> routeRounds : roundsByRoute.values()) {
      int operationCount = limits.getMaxBundleTransactions();
      long byteCount = 0;
      for (RemoteRound round : routeRounds) {
        operationCount += round.operations.size();
        byteCount += round.byteCount;
        if (operationCount > limits.getMaxBundleTransactions()
            || byteCount > limits.getMaxBundleBytes() / 4) {
          groups.add(new ArrayList<>());
          operationCount = round.operations.size();
          byteCount = round.byteCount;
        }
        groups.getLast().add(round);
      }
    }
    return groups;
  }

  /** Adds the proposals, with the session on the first delegated one. */
  void addProposals(EndorseRequest.Builder request) {
    boolean hasSession = false;
    for (RemoteOperation operation : operations) {
      RoundSession run = operation.proposal.run();
      if (run == null || hasSession) {
        request.addProposals(operation.message);
      } else {
        hasSession = true;
        request.addProposals(operation.message.toBuilder().setSession(run.signature().encode()));
      }
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new MalformedDataException(message);
    }
  }
}
