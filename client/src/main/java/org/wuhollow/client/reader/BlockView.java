package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.StoredBlock;

/** A committed block. A configuration block has no transactions. */
public record BlockView(
    long height,
    long timeMs,
    Hash hash,
    Hash previousHash,
    Hash commitHash,
    boolean isConfiguration,
    int sizeBytes,
    List<TransactionView> transactions) {
  static BlockView decode(NetworkConfiguration configuration, StoredBlock block) {
    ByteString headerBytes = block.getBlock().getSignedHeader().getHeader();
    BlockHeader header = BlockHeader.decode(headerBytes);
    Map<Integer, Integer> subjectsByIndex = new HashMap<>();
    block
        .getFlagSubjectsList()
        .forEach(
            subject -> subjectsByIndex.put(subject.getTransactionIndex(), subject.getSubject()));
    return new BlockView(
        header.height(),
        header.timeMs(),
        BlockHeader.computeHash(headerBytes),
        header.previousHash(),
        Hash.fromBytes(block.getCommitHash()),
        header.kind() == BlockHeader.Kind.CONFIGURATION,
        block.getSerializedSize(),
        StoredTransaction.decodeAll(block).stream()
            .map(
                stored ->
                    TransactionView.decode(
                        configuration,
                        header.height(),
                        stored,
                        subjectsByIndex.getOrDefault(stored.index(), 0)))
            .toList());
  }
}
