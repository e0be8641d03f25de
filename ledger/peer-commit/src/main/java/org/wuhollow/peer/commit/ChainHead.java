package org.wuhollow.peer.commit;

import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SignedHeader;

/**
 * The last block of a ledger.
 *
 * @param signedHeader empty at height 0
 * @param configuration the configuration in force after the block
 */
public record ChainHead(
    long height,
    SignedHeader signedHeader,
    Hash blockHash,
    Hash commitHash,
    NetworkConfiguration configuration) {
  static ChainHead atGenesis(NetworkConfiguration genesis) {
    Hash networkId = genesis.getNetworkId();
    return new ChainHead(0, SignedHeader.getDefaultInstance(), networkId, networkId, genesis);
  }
}
