package org.wuhollow.consensus.conformance;

import org.wuhollow.consensus.bft.BftConsensusFactory;
import org.wuhollow.consensus.bft.BftSettings;
import org.wuhollow.orderer.consensus.ConsensusFactory;

final class BftConformanceTest extends ConformanceSuite {
  @Override
  ConsensusFactory createFactory() {
    return new BftConsensusFactory(
        new BftSettings(
            BftSettings.DEFAULT.windowSize(),
            /* fetchEntryCount= */ 16,
            /* retainedDecisionCount= */ 16,
            /* checkpointIntervalRecords= */ 32,
            /* segmentBytes= */ 8192));
  }

  @Override
  int getQuorumSize(int ordererCount) {
    int maxFaultyCount = (ordererCount - 1) / 3;
    return (ordererCount + maxFaultyCount) / 2 + 1;
  }

  @Override
  int getPruningDistance() {
    // Several log segments.
    return 400;
  }
}
