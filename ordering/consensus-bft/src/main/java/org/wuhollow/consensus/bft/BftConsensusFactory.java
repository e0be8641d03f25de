package org.wuhollow.consensus.bft;

import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;

/** Registers the plugin under the name {@code bft}. */
public final class BftConsensusFactory implements ConsensusFactory {
  private final BftSettings settings;

  public BftConsensusFactory() {
    this(BftSettings.DEFAULT);
  }

  public BftConsensusFactory(BftSettings settings) {
    this.settings = settings;
  }

  @Override
  public String getName() {
    return "bft";
  }

  @Override
  public Consensus create(ConsensusContext context, ConsensusApplication application) {
    return new BftConsensus(context, application, settings);
  }
}
