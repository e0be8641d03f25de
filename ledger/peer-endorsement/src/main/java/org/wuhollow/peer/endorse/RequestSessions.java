package org.wuhollow.peer.endorse;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.SessionRun;
import org.wuhollow.peer.endorse.Authenticator.VerifiedSession;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SignedProposal;

/**
 * The verified sessions of one request: one for the whole request, or one for each {@link
 * SessionRun}. A wrong signature of a run fails only that run's proposals, since the others can be
 * those of other clients.
 */
final class RequestSessions {
  private record RunOutcome(@Nullable VerifiedSession session, @Nullable RequestFailure failure) {}

  private final List<SignedProposal> proposals;
  private final @Nullable VerifiedSession requestSession;
  private final @Nullable RunOutcome[] runOutcomes;

  /** Throws {@link RequestFailure} if the whole request is refused. */
  RequestSessions(
      Authenticator authenticator,
      NetworkConfiguration configuration,
      int organizationId,
      EndorseRequest request,
      List<Hash> ids) {
    proposals = request.getProposalsList();
    runOutcomes = new RunOutcome[ids.size()];
    Hash networkId = configuration.getNetworkId();
    IntFunction<@Nullable Hash> idGetter = index -> isDelegated(index) ? ids.get(index) : null;
    List<SessionRun> runs =
        SessionRun.listRuns(ids.size(), index -> proposals.get(index).getSession());
    int firstRunIndex = runs.isEmpty() ? ids.size() : runs.getFirst().startIndex();
    List<Hash> leadingIds =
        new SessionRun(0, firstRunIndex, request.getSession()).listDelegatedIds(idGetter);
    boolean hasRequestSession = !leadingIds.isEmpty() || !request.getSession().isEmpty();
    if (!runs.isEmpty()
        && (hasRequestSession
            || !configuration.hasFeature(RulesFeature.SHARED_BUNDLES)
            || !runs.stream().allMatch(run -> isDelegated(run.startIndex())))) {
      throw new RequestFailure(
          Failure.Code.INVALID_REQUEST,
          "a proposal's session needs rules_version 4, a delegation, and a request without a session");
    }
    requestSession =
        hasRequestSession
            ? authenticator.verifySession(
                networkId, organizationId, request.getSession(), leadingIds)
            : null;
    for (SessionRun run : runs) {
      RunOutcome outcome;
      try {
        List<Hash> runIds = run.listDelegatedIds(idGetter);
        outcome =
            new RunOutcome(
                authenticator.verifySession(networkId, organizationId, run.session(), runIds),
                null);
      } catch (RequestFailure e) {
        outcome = new RunOutcome(null, e);
      }
      Arrays.fill(runOutcomes, run.startIndex(), run.endIndex(), outcome);
    }
  }

  /** Returns the session of a delegated proposal, or throws the failure of its run. */
  VerifiedSession getSession(int index) {
    RunOutcome outcome = runOutcomes[index];
    if (outcome != null && outcome.failure() != null) {
      throw outcome.failure();
    }
    return Objects.requireNonNull(outcome == null ? requestSession : outcome.session());
  }

  /** Returns the session digest that the subset digest covers. */
  @Nullable Hash findRequestDigest() {
    return requestSession == null ? null : requestSession.digest();
  }

  /** Returns the session digest that the proposal's leaf hash covers. */
  @Nullable Hash findRunDigest(int index) {
    return runOutcomes[index] != null && isDelegated(index) ? getSession(index).digest() : null;
  }

  private boolean isDelegated(int index) {
    return !proposals.get(index).getDelegation().isEmpty();
  }
}
