package org.wuhollow.orderer.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/** Every configuration since the genesis and the block that installed it. Never pruned. */
public final class ConfigurationChain implements AutoCloseable {
  private final SegmentedLog log;

  /** The index is the configuration's number. */
  private final List<NetworkConfiguration> configurations = new ArrayList<>();

  /** The block at index i installed configuration i + 1. */
  private final List<Block> blocks = new CopyOnWriteArrayList<>();

  ConfigurationChain(OrdererEnvironment environment) {
    log =
        SegmentedLog.open(
            environment.fileSystem(),
            environment.dataDirectory().resolve("configurations"),
            LogOptions.startingAt(1).withDamagedTailTruncation());
    configurations.add(environment.genesisConfiguration());
    for (long number = 1; number < log.getNextIndex(); number++) {
      Block block = log.read(number, Block::parseFrom);
      try {
        BlockHeader header = BlockHeader.decode(block.getSignedHeader().getHeader());
        if (header.kind() != BlockHeader.Kind.CONFIGURATION) {
          throw new MalformedDataException("it is not a configuration block");
        }
        BlockVerifier.verifyPayloads(header, block);
        configurations.add(getCurrent().applyUpdate(block.getPayloads(0)));
      } catch (MalformedDataException | ConfigurationException e) {
        throw log.describeMalformedRecord(number, e);
      }
      blocks.add(block);
    }
  }

  public NetworkConfiguration getCurrent() {
    return configurations.getLast();
  }

  /** {@code nodeId} must be an orderer or a peer of the current configuration. */
  public NodeDefinition getCurrentNode(int nodeId) {
    return Objects.requireNonNullElseGet(
        getCurrent().findOrderer(nodeId),
        () -> Objects.requireNonNull(getCurrent().findPeer(nodeId)));
  }

  public @Nullable NetworkConfiguration findConfiguration(long number) {
    return number >= 0 && number < configurations.size() ? configurations.get((int) number) : null;
  }

  /** Returns the configuration whose orderers signed the block at {@code height}. */
  public NetworkConfiguration getConfigurationAt(long height) {
    return configurations.get(
        (int) blocks.stream().filter(block -> getHeight(block) < height).count());
  }

  /**
   * Returns the blocks that installed the configurations above {@code number}, in order.
   * Thread-safe.
   */
  public List<Block> getBlocksAfter(long number) {
    return blocks.stream().skip(Math.max(number, 0)).toList();
  }

  /** Returns the height at which {@code update} was installed, or 0 if it was not. */
  public long findHeight(SignedConfigurationUpdate update) {
    Hash hash = Hash.compute(HashDomain.CONFIGURATION, update.getUpdate());
    for (int number = 1; number < configurations.size(); number++) {
      if (configurations.get(number).getHash().equals(hash)) {
        return getHeight(blocks.get(number - 1));
      }
    }
    return 0;
  }

  /** Blocks until {@code block} is durable. */
  void append(Block block) {
    NetworkConfiguration next = getCurrent().applyUpdate(block.getPayloads(0));
    log.append(block.toByteArray());
    log.sync();
    configurations.add(next);
    blocks.add(block);
  }

  @Nullable Block findLastBlock() {
    return blocks.isEmpty() ? null : blocks.getLast();
  }

  public static long getHeight(Block block) {
    return BlockHeader.decode(block.getSignedHeader().getHeader()).height();
  }

  @Override
  public void close() {
    log.close();
  }
}
