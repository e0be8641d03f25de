package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.routing.Peer;
import org.wuhollow.client.routing.PeerCall;
import org.wuhollow.client.routing.PeerGroup;
import org.wuhollow.client.routing.RetryingCall;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** Has the client's own organization endorse cancellations, and submits them as a bundle. */
final class CancellationCall extends RetryingCall {
  private static final long REFUSAL_DELAY_MS = 2_000;

  private final BundleSubmitter submitter;
  private final Topology topology;
  private List<Attempt> attempts;
  private List<Attempt> endorsedAttempts = List.of();
  private @Nullable Endorsement endorsement;

  CancellationCall(BundleSubmitter submitter, List<Attempt> attempts) {
    super(submitter.topology.getLoop());
    this.submitter = submitter;
    this.topology = submitter.topology;
    this.attempts =
        attempts.stream().filter(attempt -> !attempt.isAwaitingCancellationEndorsement).toList();
    this.attempts.forEach(attempt -> attempt.isAwaitingCancellationEndorsement = true);
  }

  @Override
  protected @Nullable SessionRequest createRequest() {
    attempts =
        attempts.stream()
            .filter(attempt -> attempt.isPending() && attempt.isAwaitingCancellationEndorsement)
            .toList();
    if (attempts.isEmpty()) {
      return null;
    }
    EndorseRequest.Builder request = EndorseRequest.newBuilder();
    for (Attempt attempt : attempts) {
      request.addProposals(attempt.proposal.message().toBuilder().setIsCancellation(true));
    }
    return topology.createRequest().setEndorse(request).build();
  }

  @Override
  protected PeerCall.Route createRoute() {
    PeerGroup group = topology.getOwnGroup();
    return new PeerCall.Route(group, group.getEndorsementLatency(), 0, true);
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    EndorseResponse endorse = response.getEndorse();
    if (endorse.getOutcomesCount() != attempts.size()) {
      return false;
    }
    endorsedAttempts =
        IntStream.range(0, attempts.size())
            .filter(index -> !endorse.getOutcomes(index).hasFailure())
            .mapToObj(attempts::get)
            .toList();
    List<Hash> leafHashes =
        endorsedAttempts.stream()
            .map(attempt -> attempt.proposal.computeLeafHash(ByteString.EMPTY))
            .toList();
    endorsement =
        leafHashes.isEmpty()
            ? null
            : EndorsementChecker.verifyFullEndorsement(
                topology.getConfiguration(), peer, endorse.getRootSignature(), leafHashes);
    return leafHashes.isEmpty() || endorsement != null;
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    endorsedAttempts.forEach(attempt -> attempt.isAwaitingCancellationEndorsement = false);
    List<Attempt> pendingAttempts = endorsedAttempts.stream().filter(Attempt::isPending).toList();
    if (endorsement != null && !pendingAttempts.isEmpty()) {
      List<BundleEntry> entries =
          endorsedAttempts.stream().map(CancellationCall::createEntry).toList();
      ByteString bytes = new Bundle(entries, List.of(endorsement)).encode();
      long configurationNumber = topology.getConfiguration().getNumber();
      new PendingBundle(submitter, bytes, pendingAttempts, configurationNumber).submit();
    }
    if (endorsedAttempts.size() < attempts.size()) {
      topology.getLoop().schedule(REFUSAL_DELAY_MS, this::start);
    }
  }

  private static BundleEntry createEntry(Attempt attempt) {
    return attempt.isPending()
        ? attempt.proposal.createEntry(ByteString.EMPTY)
        : new BundleEntry.BareHash(attempt.proposal.computeLeafHash(ByteString.EMPTY));
  }
}
