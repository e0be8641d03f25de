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
 */
public record VerifiedBlock(
    long height,
    long timeMs,
    Hash blockHash,
    Block block,
    List<ByteString> bundles,
    NetworkConfiguration configuration,
    NetworkConfiguration nextConfiguration) {
  public boolean isConfigurationBlock() {
    return configuration.getNumber() != nextConfiguration.getNumber();
  }
}
