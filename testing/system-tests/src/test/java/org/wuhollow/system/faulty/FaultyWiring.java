package org.wuhollow.system.faulty;

import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.node.OrdererNode;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.store.BlockSource;

/** Puts the faulty decorators around a real orderer's inputs and outputs. */
@SuppressWarnings("NullAway.Init") // OrdererNode decorates in the order of the arguments.
final class FaultyWiring {
  private final Faults faults;
  private OrdererEnvironment environment;
  private BlockSource trueBlocks;

  FaultyWiring(Faults faults) {
    this.faults = faults;
  }

  OrdererNode.Wiring createWiring() {
    return new OrdererNode.Wiring(
        this::decorateEnvironment,
        source -> {
          trueBlocks = source;
          return new FaultyBlockSource(faults, source, new BlockForger(environment));
        },
        receiver -> FaultyBundleReceiver.start(faults, receiver, trueBlocks, environment),
        // A faulty orderer limits neither its own lane nor that of its accomplice.
        waste -> faults.isFaulty(environment.selfId()) ? List.of() : waste);
  }

  OrdererEnvironment decorateEnvironment(OrdererEnvironment original) {
    environment = original;
    return new OrdererEnvironment(
        original.selfId(),
        original.genesisConfiguration(),
        original.settings(),
        original.consensusFactories().stream().map(this::decorateFactory).toList(),
        original.signer(),
        original.scheduler(),
        FaultySender.start(faults, original),
        original.fileSystem(),
        original.dataDirectory(),
        original.random(),
        original.metrics());
  }

  private ConsensusFactory decorateFactory(ConsensusFactory factory) {
    if (!factory.getName().equals(NetworkConfiguration.BFT)) {
      return factory;
    }
    return new ConsensusFactory() {
      @Override
      public String getName() {
        return factory.getName();
      }

      @Override
      public Consensus create(ConsensusContext context, ConsensusApplication application) {
        return factory.create(
            new ConsensusContext(
                context.epoch(),
                context.ordererIds(),
                context.quorumSize(),
                context.selfId(),
                context.signer(),
                context.fileSystem(),
                context.directory(),
                context.scheduler(),
                new FaultyConsensusNetwork(faults, context),
                context.random(),
                context.lastApplied(),
                context.isContinuation()),
            new FaultyApplication(faults, application, context.scheduler()));
      }
    };
  }
}
