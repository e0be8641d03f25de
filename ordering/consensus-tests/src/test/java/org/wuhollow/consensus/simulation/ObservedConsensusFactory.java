package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.consensus.ProposalVerdict;

/** Shows a plugin's decisions to the invariants, including those that make no block. */
record ObservedConsensusFactory(ConsensusFactory delegate, List<Invariant> invariants)
    implements ConsensusFactory {
  @Override
  public String getName() {
    return delegate.getName();
  }

  @Override
  public Consensus create(ConsensusContext context, ConsensusApplication application) {
    return delegate.create(
        context,
        new ConsensusApplication() {
          @Override
          public void runWhenBatchesDurable(ByteString value, Runnable action) {
            application.runWhenBatchesDurable(value, action);
          }

          @Override
          public void onDecided(DecisionPosition position, ByteString value) {
            for (Invariant invariant : invariants) {
              invariant.onDecided(context.selfId(), context.epoch(), position, value);
            }
            application.onDecided(position, value);
          }

          @Override
          public ByteString createValue(List<ByteString> undecidedValues) {
            return application.createValue(undecidedValues);
          }

          @Override
          public ProposalVerdict checkProposal(ByteString value, List<ByteString> undecidedValues) {
            return application.checkProposal(value, undecidedValues);
          }

          @Override
          public boolean hasPendingWork() {
            return application.hasPendingWork();
          }

          @Override
          public long getOldestPendingAgeMs() {
            return application.getOldestPendingAgeMs();
          }

          @Override
          public boolean isLeaderUnfit() {
            return application.isLeaderUnfit();
          }

          @Override
          public boolean isFarBehind() {
            return application.isFarBehind();
          }

          @Override
          public DiskAttestor getDiskAttestor() {
            return application.getDiskAttestor();
          }

          @Override
          public void requestCatchUp() {
            application.requestCatchUp();
          }

          @Override
          public void onStatusChanged() {
            application.onStatusChanged();
          }
        });
  }
}
