package org.wuhollow.peer.ledger;

import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.StoredBlock;

/**
 * A published block.
 *
 * @param configuration the configuration in force after the block
 * @param transactions in block order, without those that failed stage 1
 * @param rootSignerIds the peer ID of each verified endorsement with {@code leaf_index} 0, which is
 *     at most one per root
 */
@SuppressWarnings("ArrayRecordComponent")
public record CommittedBlock(
    long height,
    NetworkConfiguration configuration,
    List<CommittedTransaction> transactions,
    StoredBlock storedBlock,
    int[] rootSignerIds) {}
