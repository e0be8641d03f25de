package org.wuhollow.client.internal.submission;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.ParallelMapper;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Proposal;

/** Turns the operations of a round into salted, authorized proposals. */
final class RoundSigner {
  // A session costs every endorser one verification, and the bundle 97 bytes.
  private static final int MIN_DELEGATED_COUNT = 4;
  // Handing fewer signatures to a worker thread costs more than it saves the event loop.
  private static final int MIN_SIGNATURES_FOR_WORKERS = 8;

  /** One proposal per operation. */
  record Signatures(List<SaltedProposal> proposals, @Nullable RoundSession session) {}

  private final Topology topology;
  private final Delegations delegations;

  RoundSigner(Topology topology, Delegations delegations) {
    this.topology = topology;
    this.delegations = delegations;
  }

  /**
   * Calls {@code consumer}, unless a signing device fails. Then {@code failureConsumer} gets one
   * entry per operation, which is null if that one could be signed.
   */
  void signRound(
      List<OpenOperation> operations,
      long checkedHeight,
      long expiryHeight,
      Consumer<Signatures> consumer,
      Consumer<List<@Nullable SignerException>> failureConsumer) {
    NetworkConfiguration configuration = topology.getConfiguration();
    Hash networkId = configuration.getNetworkId();
    int organizationId = topology.getOrganizationId();
    long timestampMs = topology.getLoop().getWallClockMs();
    @Nullable Authorization[] authorizations = new Authorization[operations.size()];
    int delegatedCount = findDelegations(operations, timestampMs, authorizations);
    @Nullable SignerException[] failures = new SignerException[operations.size()];

    ParallelMapper.<Optional<SaltedProposal>>mapIndexes(
        topology.getLoop(),
        operations.size(),
        operations.size() - delegatedCount >= MIN_SIGNATURES_FOR_WORKERS,
        index -> {
          ContractCall call = operations.get(index).getCall();
          SealedCall sealed = SealedCall.create(call, configuration);
          try {
            return Optional.of(
                SaltedProposal.create(
                    sealed
                        .call()
                        .createProposal(organizationId, timestampMs, expiryHeight, checkedHeight),
                    sealed.openings(),
                    RandomBytes.drawBytes(Proposal.SALT_BYTES),
                    networkId,
                    call.identity().selectSigningKey(configuration, organizationId),
                    authorizations[index]));
          } catch (SignerException e) {
            failures[index] = e;
            return Optional.empty();
          }
        },
        results -> {
          if (results.contains(Optional.<SaltedProposal>empty())) {
            failureConsumer.accept(Arrays.asList(failures));
          } else {
            List<SaltedProposal> proposals = results.stream().map(Optional::orElseThrow).toList();
            consumer.accept(new Signatures(proposals, signSession(proposals, networkId)));
          }
        });
  }

  /** Fills {@code authorizations} where the session signs, and returns their count. */
  private int findDelegations(
      List<OpenOperation> operations, long timestampMs, @Nullable Authorization[] authorizations) {
    if (operations.size() < MIN_DELEGATED_COUNT) {
      return 0;
    }
    int delegatedCount = 0;
    for (int index = 0; index < operations.size(); index++) {
      OpenOperation operation = operations.get(index);
      if (!operation.needsDirectSignature()) {
        authorizations[index] =
            delegations.findAuthorization(operation.getCall().identity(), timestampMs);
        delegatedCount += authorizations[index] == null ? 0 : 1;
      }
    }
    if (delegatedCount < MIN_DELEGATED_COUNT) {
      Arrays.fill(authorizations, null);
      return 0;
    }
    return delegatedCount;
  }

  private @Nullable RoundSession signSession(List<SaltedProposal> proposals, Hash networkId) {
    List<Hash> ids = RoundSession.listDelegatedIds(proposals);
    return ids.isEmpty() ? null : RoundSession.sign(delegations.getSessionKey(), networkId, ids);
  }
}
