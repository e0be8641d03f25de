package org.wuhollow.governance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.transport.Transport;

/** Orders a signed proposal. */
public final class UpdateSubmitter {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  /** The update is in block {@code height}. */
  public record Result(long height, NetworkConfiguration configuration) {}

  private final Member member;

  private final @Nullable LedgerClient sharedClient;

  public UpdateSubmitter(Member member) {
    this(member, null);
  }

  /** Submits through {@code sharedClient}, whose later calls then see the update. */
  public UpdateSubmitter(Member member, @Nullable LedgerClient sharedClient) {
    this.member = member;
    this.sharedClient = sharedClient;
  }

  /** Can be repeated: an update that is already in force is reported with its height. */
  public Result submitProposal(UpdateProposal proposal) throws IOException, InterruptedException {
    return submitUpdate(proposal.base(), proposal.toSignedUpdate());
  }

  Result submitUpdate(NetworkConfiguration base, SignedConfigurationUpdate update)
      throws IOException, InterruptedException {
    member.checkNetwork(base);
    NetworkConfiguration next = base.applyUpdate(update);
    NetworkConfiguration current = fetchConfiguration(base.getNumber());
    var record = new SubmissionRecord(member.getPath(), next.getHash());
    if (!next.isReachedBy(current.listUpdates())) {
      NetworkConfiguration updated = current.applyUpdate(update);
      try {
        checkEffects(current, updated, update);
      } catch (IOException | IllegalArgumentException refusal) {
        Optional<String> submission = record.describeEarlierSubmission();
        if (submission.isEmpty()) {
          throw refusal;
        }
        throw createUnknownOutcome(
            submission.get() + ", but is not sent again: " + refusal.getMessage());
      }
      record.create();
    }
    long height = orderUpdate(update);

    // One orderer's answer does not justify retiring a key.
    NetworkConfiguration confirmed = fetchConfiguration(next.getNumber());
    if (!next.isReachedBy(confirmed.listUpdates())) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "an orderer reported the update in block %d, but the peers have another configuration %d",
              height,
              next.getNumber()));
    }
    record.delete();
    return new Result(height, confirmed);
  }

  /** Without the peers' configuration, it is unknown whether the update is in force. */
  private NetworkConfiguration fetchConfiguration(long minNumber) throws InterruptedException {
    try {
      return member.fetchConfiguration(minNumber);
    } catch (IOException e) {
      throw createUnknownOutcome(String.valueOf(e.getMessage()));
    }
  }

  private static CompletionException createUnknownOutcome(String cause) {
    return new CompletionException(new LedgerException(ErrorCode.UNAVAILABLE, cause));
  }

  private void checkEffects(
      NetworkConfiguration current, NetworkConfiguration updated, SignedConfigurationUpdate update)
      throws IOException, InterruptedException {
    if (!canConnect(updated)) {
      throw new IllegalArgumentException(
          "the certificate of %s is not valid under this update, so no answer could reach it; another member must submit it"
              .formatted(member.getName()));
    }
    checkRunningOrderers(current, updated, PROBE_TIMEOUT);
    new MarkerHolderCheck(current, updated).checkRunningNodes(member, PROBE_TIMEOUT);
    EncryptionKeyProbe.checkPeers(member, current, updated);
    checkActivation(current, UpdateRules.parseUpdate(update.getUpdate()));
  }

  private long orderUpdate(SignedConfigurationUpdate update) throws IOException {
    if (sharedClient != null) {
      return sharedClient.submitConfigurationUpdate(update).join();
    }
    try (LedgerClient client = LedgerClient.open(member.getPath())) {
      return client.submitConfigurationUpdate(update).join();
    }
  }

  /**
   * Returns whether the TLS root of the member's current credential is still listed in {@code
   * next}.
   */
  private boolean canConnect(NetworkConfiguration next) throws IOException {
    try (Transport transport = member.organization().openTransport(() -> next)) {
      return transport.isOwnCertificateAccepted();
    }
  }

  /**
   * The update rules count the unchanged orderers, but know neither their certificates nor whether
   * they run.
   */
  void checkRunningOrderers(
      NetworkConfiguration current, NetworkConfiguration next, Duration timeout)
      throws IOException, InterruptedException {
    if (current.getOrderers().equals(next.getOrderers())
        && next.getOrderers().stream()
            .noneMatch(
                orderer ->
                    canRefuseCertificate(getOwner(current, orderer), getOwner(next, orderer)))) {
      return;
    }
    List<NodeDefinition> unready =
        new ArrayList<>(
            next.getOrderers().stream().filter(current.getOrderers()::contains).toList());
    // An orderer whose roots are all replaced can get its new certificate only after the update.
    List<NodeDefinition> interrupted =
        unready.stream()
            .filter(
                orderer ->
                    Collections.disjoint(
                        getOwner(current, orderer).getTlsRootsList(),
                        getOwner(next, orderer).getTlsRootsList()))
            .toList();
    unready.removeAll(interrupted);
    if (unready.size() < next.getOrdererQuorum()
        && !isOneMembersRecovery(current, next, interrupted)) {
      throw new IOException(
          "the update would lose the quorum: it replaces every TLS root that %s can have a certificate of; change one member at a time, and retire a root in a later update than the one that adds its successor"
              .formatted(interrupted.stream().map(NodeDefinition::getName).toList()));
    }
    int toleratedCount = Math.max(0, unready.size() - next.getOrdererQuorum());
    if (!tryAwaitOrderers(next, unready, toleratedCount, timeout)) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "the update would lose the quorum: it needs %d running orderers that it does not change, but %s are not ready, or have a certificate that it refuses; start, renew or replace those first",
              next.getOrdererQuorum(),
              unready.stream().map(NodeDefinition::getName).toList()));
    }
  }

  /** A member that has lost its keys has no way to keep its orderers' certificates valid. */
  private static boolean isOneMembersRecovery(
      NetworkConfiguration current, NetworkConfiguration next, List<NodeDefinition> orderers) {
    return orderers.stream().map(NodeDefinition::getOrganizationId).distinct().count() <= 1
        && orderers.stream()
            .allMatch(
                orderer ->
                    Collections.disjoint(
                        getOwner(current, orderer).getAdminKeysList(),
                        getOwner(next, orderer).getAdminKeysList()));
  }

  private void checkActivation(NetworkConfiguration current, ConfigurationUpdate update)
      throws IOException, InterruptedException {
    if (!ActivationCheck.isActivation(current, update)) {
      return;
    }
    ActivationCheck check = ActivationCheck.probeNodes(member, current, update);
    check.requireUpgradedNodes();
    List<NodeDefinition> unready = new ArrayList<>(check.listUpgradedOrderers());
    int toleratedCount = unready.size() - current.getOrdererQuorum();
    if (!tryAwaitOrderers(current, unready, toleratedCount, PROBE_TIMEOUT)) {
      throw check.createRefusal(
          "cannot be ordered until enough of %s are ready"
              .formatted(unready.stream().map(NodeDefinition::getName).toList()));
    }
  }

  /** Removes ready orderers from {@code unready} until at most {@code toleratedCount} remain. */
  private boolean tryAwaitOrderers(
      NetworkConfiguration configuration,
      List<NodeDefinition> unready,
      int toleratedCount,
      Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Transport transport = member.organization().openTransport(() -> configuration)) {
      while (true) {
        unready.removeAll(findCurrentOrderers(transport, unready));
        if (unready.size() <= toleratedCount) {
          return true;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        Thread.sleep(PROBE_INTERVAL);
      }
    }
  }

  private static boolean canRefuseCertificate(Organization current, Organization next) {
    return !next.getTlsRootsList().containsAll(current.getTlsRootsList())
        || !next.getRevokedTlsKeysList().equals(current.getRevokedTlsKeysList());
  }

  static Organization getOwner(NetworkConfiguration configuration, NodeDefinition node) {
    return Objects.requireNonNull(configuration.findOrganization(node.getOrganizationId()));
  }

  private static List<NodeDefinition> findCurrentOrderers(
      Transport transport, List<NodeDefinition> orderers) throws InterruptedException {
    Map<NodeDefinition, Future<HeadResponse>> responses = new LinkedHashMap<>();
    for (NodeDefinition orderer : orderers) {
      responses.put(
          orderer,
          DeliveryServiceGrpc.newFutureStub(transport.getChannel(orderer.getId()))
              .withDeadlineAfter(PROBE_TIMEOUT.dividedBy(3))
              .getHead(HeadRequest.getDefaultInstance()));
    }
    List<NodeDefinition> current = new ArrayList<>();
    for (var response : responses.entrySet()) {
      try {
        if (response.getValue().get().getIsCurrent()) {
          current.add(response.getKey());
        }
      } catch (ExecutionException e) {
        // An orderer that does not answer is not ready.
      }
    }
    return current;
  }
}
