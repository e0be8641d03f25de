package org.wuhollow.orderer.consensus;

/** A plugin's entry point, found with {@link java.util.ServiceLoader}. */
public interface ConsensusFactory {
  /** Returns the value of {@code ordering_plugin} that selects this plugin. */
  String getName();

  /** Creates the instance for one epoch, without I/O and without calling the application. */
  Consensus create(ConsensusContext context, ConsensusApplication application);
}
