package org.wuhollow.consensus.conformance;

import org.wuhollow.consensus.raft.RaftConsensusFactory;
import org.wuhollow.orderer.consensus.ConsensusFactory;

final class RaftConformanceTest extends ConformanceSuite {
  private static final int RETAINED_ENTRY_COUNT = 4;

  @Override
  ConsensusFactory createFactory() {
    return new RaftConsensusFactory(RETAINED_ENTRY_COUNT);
  }

  @Override
  int getQuorumSize(int ordererCount) {
    return ordererCount / 2 + 1;
  }

  @Override
  int getPruningDistance() {
    // Several log segments.
    return 400;
  }
}
