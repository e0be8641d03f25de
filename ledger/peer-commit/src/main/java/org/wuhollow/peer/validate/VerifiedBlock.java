package org.wuhollow.peer.validate;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Block;

/**
 * A final, whole block that extends the chain. Its transactions are not validated yet.
 *
 * @param bundles in block order; empty for a configuration block
 * @param configuration the configuration in force at the block
 * @param nextConfiguration the configuration in force after the block
 * @param hasValidEndorsements whether this peer has already verified every endorsement's signature
 */
public record VerifiedBlock(
    long height,
    long timeMs,
    Hash blockHash,
    Block block,
    List<ByteString> bundles,
    NetworkConfiguration configuration,
    NetworkConfiguration nextConfiguration,
    boolean hasValidEndorsements) {
  public VerifiedBlock withValidEndorsements() {
    return new VerifiedBlock(
        height, timeMs, blockHash, block, bundles, configuration, nextConfiguration, true);
  }

  public boolean isConfigurationBlock() {
    return configuration.getNumber() != nextConfiguration.getNumber();
  }
}
