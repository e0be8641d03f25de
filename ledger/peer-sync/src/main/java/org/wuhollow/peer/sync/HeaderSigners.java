package org.wuhollow.peer.sync;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;

/** Checks who has signed a header, whatever configuration number the header names. */
final class HeaderSigners {
  private HeaderSigners() {}

  /**
   * Returns whether so many orderers of {@code configuration} have signed that one of them is
   * correct. Its block is then final, on this peer's chain or on another.
   */
  static boolean reachThreshold(NetworkConfiguration configuration, SignedHeader signed) {
    return listSignerIds(configuration, signed).size()
        >= configuration.getHeaderSignatureThreshold();
  }

  /** Verifies at most one signature per orderer of {@code configuration}. */
  static List<Integer> listSignerIds(NetworkConfiguration configuration, SignedHeader signed) {
    Hash blockHash = BlockHeader.computeHash(signed.getHeader());
    Set<Integer> checkedIds = new HashSet<>();
    return signed.getSignaturesList().stream()
        .filter(signature -> checkedIds.add(signature.getNodeId()))
        .filter(signature -> BlockVerifier.isHeaderSignature(configuration, blockHash, signature))
        .map(NodeSignature::getNodeId)
        .toList();
  }
}
