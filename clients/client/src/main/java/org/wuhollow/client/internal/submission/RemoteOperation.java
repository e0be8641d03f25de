package org.wuhollow.client.internal.submission;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.internal.admission.InFlightPermit;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.CollectRequest;
import org.wuhollow.protocol.CollectorEvent;
import org.wuhollow.protocol.SignedProposal;

/**
 * One attempt of a client's operation, as its collector holds it. Its retry is the client's job.
 */
final class RemoteOperation implements RoundOperation {
  // The client's window and admission must leave the endorsers most of the overload deadline.
  private static final long MAX_COUNTED_AGE_MS = 200;

  final CollectorSession session;
  final SaltedProposal proposal;
  final SignedProposal message;
  final long startTimeMs;
  final InFlightPermit permit = new InFlightPermit();
  private final CollectRequest.RetryState retryState;

  /** EXECUTING from its arrival, then ENDORSING, ORDERING once it is submitted, and DONE. */
  OperationState state = OperationState.IDLE;

  long retainedBytes;
  boolean isDelayReported;

  /** Present while the collector waits for the salt. */
  @Nullable OfferedBundle offer;

  /** Present once it is endorsed. */
  @Nullable Attempt attempt;

  RemoteOperation(
      CollectorSession session,
      SaltedProposal proposal,
      SignedProposal message,
      CollectRequest.RetryState retryState,
      long nowMs) {
    this.session = session;
    this.proposal = proposal;
    this.message = message;
    this.retryState = retryState;
    this.startTimeMs = nowMs - Math.clamp(retryState.getAgeMs(), 0, MAX_COUNTED_AGE_MS);
  }

  CollectorEvent.Builder createEvent() {
    return CollectorEvent.newBuilder().setTransactionId(proposal.transactionId().toByteString());
  }

  @Override
  public TraceRecorder getTrace() {
    return TraceRecorder.DISABLED;
  }

  @Override
  public boolean isDone() {
    return state == OperationState.DONE;
  }

  @Override
  public int getOperationNumber() {
    return message.getOperationNumber();
  }

  @Override
  public boolean hasConflicted() {
    return retryState.getHasConflicted();
  }

  @Override
  public boolean needsArbiters() {
    return retryState.getNeedsArbiters();
  }

  /** A client sends an operation that omits an arbiter on the direct path. */
  @Override
  public OrganizationSet getOmittedArbiterIds() {
    return OrganizationSet.EMPTY;
  }

  @Override
  public List<Integer> getRefusingOrganizationIds() {
    return retryState.getRefusingOrganizationIdsList();
  }

  @Override
  public void notifyListener(Consumer<AttemptListener> notification) {}
}
