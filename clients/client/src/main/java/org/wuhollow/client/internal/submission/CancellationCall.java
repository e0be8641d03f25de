package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.RetryingCall;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * Has the client's own organization endorse the cancellation of transaction IDs, and submits that
 * as a bundle. It leaves their references free.
 */
final class CancellationCall extends RetryingCall {
  private static final long REFUSAL_DELAY_MS = 2_000;

  private final BundleSubmitter submitter;
  private final Topology topology;
  // Maps each cancellation that lacks an endorsement to the attempt that it cancels.
  private final Map<Attempt, Attempt> attemptsByCancellation = new LinkedHashMap<>();
  private @Nullable EndorsedSet endorsedSet;
  // Of the last request: a later update can void the bundle, also before the response arrives.
  private long configurationNumber;
  private boolean isRefused;

  CancellationCall(BundleSubmitter submitter, List<Attempt> attempts) {
    super(submitter.topology.getLoop());
    this.submitter = submitter;
    this.topology = submitter.topology;
    configurationNumber = topology.getConfiguration().getNumber();
    List<Attempt> newAttempts = new ArrayList<>();
    for (Attempt attempt : attempts) {
      if (!attempt.isAwaitingCancellationEndorsement) {
        attempt.isAwaitingCancellationEndorsement = true;
        newAttempts.add(attempt);
      }
    }
    signCancellations(newAttempts);
  }

  /** A cancellation repeats the proposal, so none is made of one that has a secret as text. */
  private void signCancellations(List<Attempt> attempts) {
    NetworkConfiguration configuration = topology.getConfiguration();
    List<Attempt> voidAttempts = new ArrayList<>();
    for (Attempt attempt : attempts) {
      if (attempt.proposal.exposesSecret(attempt.getOwnOperation().getCall(), configuration)
          && attempt.isVoidUnder(configuration)) {
        voidAttempts.add(attempt);
      } else {
        signCancellation(attempt);
      }
    }
    new VoidAttemptCall(submitter, voidAttempts).start();
  }

  private void signCancellation(Attempt attempt) {
    try {
      attemptsByCancellation.put(attempt.createCancellation(topology.getConfiguration()), attempt);
    } catch (SignerException e) {
      // The other cancellations go on, and this one follows when its device is back.
      topology.getLoop().schedule(REFUSAL_DELAY_MS, () -> retryCancellation(attempt));
    }
  }

  private void retryCancellation(Attempt attempt) {
    attempt.isAwaitingCancellationEndorsement = false;
    if (attempt.isPending()) {
      new CancellationCall(submitter, List.of(attempt)).start();
    }
  }

  @Override
  protected @Nullable SessionRequest createRequest() {
    attemptsByCancellation.values().removeIf(attempt -> !attempt.isPending());
    if (isRefused || configurationNumber != topology.getConfiguration().getNumber()) {
      isRefused = false;
      configurationNumber = topology.getConfiguration().getNumber();
      // An update can have replaced the admin key, whose file can arrive later.
      List<Attempt> attempts = List.copyOf(attemptsByCancellation.values());
      attemptsByCancellation.clear();
      signCancellations(attempts);
    }
    if (attemptsByCancellation.isEmpty()) {
      return null;
    }
    splitAtBundleLimits();
    EndorseRequest.Builder request = EndorseRequest.newBuilder();
    for (Attempt cancellation : attemptsByCancellation.keySet()) {
      request.addProposals(cancellation.proposal.createMessage().setIsCancellation(true));
    }
    return topology.createRequest().setEndorse(request).build();
  }

  /** The limits can be lower than when the transactions were bundled, or than at the last try. */
  private void splitAtBundleLimits() {
    List<List<Attempt>> groups =
        ContractCall.groupByBundle(
            List.copyOf(attemptsByCancellation.values()),
            attempt -> attempt.getOwnOperation().getCall(),
            topology.getConfiguration());
    for (List<Attempt> group : groups.subList(1, groups.size())) {
      attemptsByCancellation.values().removeAll(Set.copyOf(group));
      group.forEach(attempt -> attempt.isAwaitingCancellationEndorsement = false);
      submitter.cancelTransactions(group);
    }
  }

  @Override
  protected PeerCall.Route createRoute() {
    PeerGroup group = topology.getOwnGroup();
    return new PeerCall.Route(group, group.getEndorsementLatency(), 0);
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    EndorseResponse endorse = response.getEndorse();
    List<Attempt> cancellations = List.copyOf(attemptsByCancellation.keySet());
    if (endorse.getOutcomesCount() != cancellations.size()) {
      return false;
    }
    List<Attempt> endorsed =
        IntStream.range(0, cancellations.size())
            .filter(index -> !endorse.getOutcomes(index).hasFailure())
            .mapToObj(cancellations::get)
            .toList();
    endorsedSet = new EndorsedSet(topology.getConfiguration(), endorsed, null);
    return endorsed.isEmpty()
        || endorsedSet.addEndorsement(
            peer, endorse.getRootSignature(), endorsedSet.getAllIndexes());
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    if (submitter.predatesSecrecyChange(configurationNumber)) {
      start();
      return;
    }
    EndorsedSet endorsed = Objects.requireNonNull(endorsedSet);
    List<Attempt> pendingAttempts = new ArrayList<>();
    BitSet indexes = new BitSet();
    for (int index = 0; index < endorsed.getSize(); index++) {
      Attempt attempt = attemptsByCancellation.remove(endorsed.getAttempt(index));
      if (attempt != null && attempt.isPending()) {
        attempt.isAwaitingCancellationEndorsement = false;
        pendingAttempts.add(attempt);
        indexes.set(index);
      }
    }
    if (!indexes.isEmpty()) {
      new PendingBundle(
              submitter, endorsed.encodeBundle(indexes), pendingAttempts, configurationNumber)
          .submit();
    }
    if (!attemptsByCancellation.isEmpty()) {
      isRefused = true;
      topology.getLoop().schedule(REFUSAL_DELAY_MS, this::start);
    }
  }
}
