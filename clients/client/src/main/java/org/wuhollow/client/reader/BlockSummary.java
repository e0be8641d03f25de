package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The fields of a committed block that need no decoding of its transactions.
 *
 * @param sizeBytes the size of the header and the payloads; it excludes the orderers' signatures,
 *     of which each peer may hold a different set
 */
public record BlockSummary(
    long height,
    long timeMs,
    Hash hash,
    Hash previousHash,
    Hash commitHash,
    boolean isConfiguration,
    int sizeBytes,
    int transactionCount,
    int invalidCount) {
  static BlockSummary decode(StoredBlock block) {
    ByteString headerBytes = block.getBlock().getSignedHeader().getHeader();
    BlockHeader header = BlockHeader.decode(headerBytes);
    ByteString flags = block.getFlags();
    long invalidCount =
        IntStream.range(0, flags.size())
            .filter(i -> flags.byteAt(i) != ValidityFlag.VALID_VALUE)
            .count();
    return new BlockSummary(
        header.height(),
        header.timeMs(),
        BlockHeader.computeHash(headerBytes),
        header.previousHash(),
        Hash.fromBytes(block.getCommitHash()),
        header.kind() == BlockHeader.Kind.CONFIGURATION,
        headerBytes.size()
            + block.getBlock().getPayloadsList().stream().mapToInt(ByteString::size).sum(),
        flags.size(),
        (int) invalidCount);
  }
}
