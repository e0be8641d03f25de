package org.wuhollow.orderer.runtime;

import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.consensus.ConsensusFactory;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.storage.FileSystem;

/**
 * All inputs of an orderer's core. Equal inputs give equal behavior.
 *
 * @param consensusFactories the plugins, of which the configuration selects one by name
 * @param random must be unpredictable in production
 */
public record OrdererEnvironment(
    int selfId,
    NetworkConfiguration genesisConfiguration,
    OrdererSettings settings,
    List<ConsensusFactory> consensusFactories,
    OrdererSigner signer,
    Scheduler scheduler,
    MessageSender sender,
    FileSystem fileSystem,
    Path dataDirectory,
    RandomGenerator random,
    OrdererMetrics metrics) {
  public OrdererEnvironment withSettings(OrdererSettings newSettings) {
    return new OrdererEnvironment(
        selfId,
        genesisConfiguration,
        newSettings,
        consensusFactories,
        signer,
        scheduler,
        sender,
        fileSystem,
        dataDirectory,
        random,
        metrics);
  }
}
