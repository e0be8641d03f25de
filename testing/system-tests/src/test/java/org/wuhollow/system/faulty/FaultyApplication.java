package org.wuhollow.system.faulty;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.OrderingValue;

/** Changes what a faulty leader proposes, and when. */
final class FaultyApplication implements ConsensusApplication {
  /** Followers forward after 275 ms, and their progress timeout is 1,000 ms. */
  private static final long BURST_INTERVAL_MS = 1_100;

  private static final long BURST_DURATION_MS = 110;

  private final Faults faults;
  private final ConsensusApplication delegate;
  private final Scheduler scheduler;

  FaultyApplication(Faults faults, ConsensusApplication delegate, Scheduler scheduler) {
    this.faults = faults;
    this.delegate = delegate;
    this.scheduler = scheduler;
  }

  @Override
  public @Nullable ByteString createValue(List<ByteString> undecidedValues) {
    if (faults.isActive(Behavior.STALL)
        || (faults.isActive(Behavior.SLOW_LEADER)
            && Math.floorMod(scheduler.getMonotonicTimeMs(), BURST_INTERVAL_MS)
                >= BURST_DURATION_MS)) {
      return null;
    }
    ByteString value = delegate.createValue(undecidedValues);
    return value != null && faults.isActive(Behavior.CENSOR_LANE) ? removeVictims(value) : value;
  }

  private @Nullable ByteString removeVictims(ByteString value) {
    try {
      OrderingValue parsed = OrderingValue.parseFrom(value);
      List<BatchCertificate> kept =
          parsed.getCertificatesList().stream()
              .filter(certificate -> !faults.isVictim(certificate.getBatch().getLaneId()))
              .toList();
      return kept.isEmpty()
          ? null
          : parsed.toBuilder().clearCertificates().addAllCertificates(kept).build().toByteString();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the application created a malformed value", e);
    }
  }

  @Override
  public ProposalVerdict checkProposal(ByteString value, List<ByteString> undecidedValues) {
    return delegate.checkProposal(value, undecidedValues);
  }

  @Override
  public void runWhenBatchesDurable(ByteString value, Runnable action) {
    delegate.runWhenBatchesDurable(value, action);
  }

  @Override
  public void onDecided(DecisionPosition position, ByteString value) {
    delegate.onDecided(position, value);
  }

  @Override
  public boolean hasPendingWork() {
    return delegate.hasPendingWork();
  }

  @Override
  public long getOldestPendingAgeMs() {
    return delegate.getOldestPendingAgeMs();
  }

  @Override
  public boolean isLeaderUnfit() {
    return delegate.isLeaderUnfit();
  }

  @Override
  public boolean isFarBehind() {
    return delegate.isFarBehind();
  }

  @Override
  public DiskAttestor getDiskAttestor() {
    return delegate.getDiskAttestor();
  }

  @Override
  public void requestCatchUp() {
    delegate.requestCatchUp();
  }

  @Override
  public void onStatusChanged() {
    delegate.onStatusChanged();
  }
}
