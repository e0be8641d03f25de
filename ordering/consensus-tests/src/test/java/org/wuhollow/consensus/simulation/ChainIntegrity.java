package org.wuhollow.consensus.simulation;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Block;
import org.wuhollow.simulation.SimulatedSigner;

/**
 * Every final block passes a peer's checks: it links to its predecessor, is signed under the
 * configuration in force, matches its digests and keeps the limits, and its time does not decrease.
 */
final class ChainIntegrity implements Invariant {
  private record Link(Hash blockHash, long timeMs, int nextConfigurationNumber) {}

  private final Topology topology;
  private final Map<Long, Link> links = new HashMap<>();

  ChainIntegrity(Topology topology) {
    this.topology = topology;
    links.put(0L, new Link(topology.getGenesis().getNetworkId(), 0, 0));
  }

  @Override
  public void onFinalBlock(int ordererId, long height, Block block) {
    try {
      BlockHeader header = BlockHeader.decode(block.getSignedHeader().getHeader());
      int number = (int) header.configurationNumber();
      NetworkConfiguration configuration = topology.configurations().get(number);
      new SimulatedSigner(0).verifyFinalHeader(configuration, block.getSignedHeader());
      BlockVerifier.verifyPayloads(header, block);
      boolean isUpdate = header.kind() == BlockHeader.Kind.CONFIGURATION;
      if (!isUpdate
          && block.getPayloadsList().stream().mapToInt(Batches::countTransactions).sum()
              > configuration.getLimits().getMaxBlockTransactions()) {
        throw createViolation("block " + height + " exceeds max_block_transactions");
      }
      checkLink(height, header);
      Hash blockHash = BlockHeader.computeHash(block.getSignedHeader().getHeader());
      links.put(height, new Link(blockHash, header.timeMs(), isUpdate ? number + 1 : number));
    } catch (MalformedDataException e) {
      throw createViolation("orderer " + ordererId + ": " + e.getMessage());
    }
  }

  private void checkLink(long height, BlockHeader header) {
    // The predecessor is unknown if only Byzantine orderers have finalized it so far.
    Link previous = links.get(height - 1);
    if (header.height() != height
        || (previous != null
            && (!header.previousHash().equals(previous.blockHash())
                || header.timeMs() < previous.timeMs()
                || header.configurationNumber() != previous.nextConfigurationNumber()))) {
      throw createViolation("block " + height + " does not follow its predecessor");
    }
  }
}
