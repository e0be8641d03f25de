package org.wuhollow.peer.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.protocol.StoredBlock;

/**
 * A published block.
 *
 * @param configuration the configuration in force after the block
 * @param transactions in block order, without those that failed stage 1
 */
public record CommittedBlock(
    long height,
    NetworkConfiguration configuration,
    List<CommittedTransaction> transactions,
    StoredBlock storedBlock) {
  /** Returns the peer ID of each endorsement with {@code leaf_index} 0, which is one per root. */
  public int[] rootSignerIds() {
    IntStream.Builder ids = IntStream.builder();
    for (ByteString batch :
        transactions.isEmpty() ? List.<ByteString>of() : storedBlock.getBlock().getPayloadsList()) {
      for (ByteString bundle : Batches.decode(batch)) {
        try {
          Bundle.decode(bundle).endorsements().stream()
              .filter(one -> one.proof().leafIndex() == 0)
              .forEach(one -> ids.add(one.peerId()));
        } catch (MalformedDataException e) {
          // A malformed bundle has no roots.
        }
      }
    }
    return ids.build().toArray();
  }
}
