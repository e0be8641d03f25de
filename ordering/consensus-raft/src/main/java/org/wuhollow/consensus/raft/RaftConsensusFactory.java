package org.wuhollow.consensus.raft;

import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;

/** The entry point of the {@code raft} plugin. */
public final class RaftConsensusFactory implements ConsensusFactory {
  private static final int DEFAULT_RETAINED_ENTRY_COUNT = 2048;

  private final int retainedEntryCount;

  public RaftConsensusFactory() {
    this(DEFAULT_RETAINED_ENTRY_COUNT);
  }

  /**
   * Creates a factory whose instances keep at least {@code retainedEntryCount} log entries behind
   * the last final block. An orderer that lags further fetches blocks instead.
   */
  public RaftConsensusFactory(int retainedEntryCount) {
    if (retainedEntryCount < 1) {
      throw new IllegalArgumentException(
          "retainedEntryCount must be positive, but is " + retainedEntryCount);
    }
    this.retainedEntryCount = retainedEntryCount;
  }

  @Override
  public String getName() {
    return "raft";
  }

  @Override
  public Consensus create(ConsensusContext context, ConsensusApplication application) {
    return new RaftConsensus(context, application, retainedEntryCount);
  }
}
