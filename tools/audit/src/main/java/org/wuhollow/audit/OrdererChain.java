package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.BlockReader;
import org.wuhollow.audit.log.StoredNode;
import org.wuhollow.protocol.replication.HeaderRecord;

/**
 * The block hashes of one orderer's stored headers, each shortened to a summary's digest.
 *
 * @param warnings why later headers could not be read
 */
record OrdererChain(String name, LedgerSummary.Run hashes, List<String> warnings) {
  private static final int MAX_READ_ATTEMPTS = 3;

  /** Reads the orderers of a cluster's directory, or the one whose directory this is. */
  static List<OrdererChain> readAll(Path directory) throws IOException {
    return StoredNode.findAll(directory, "orderer").stream()
        .map(OrdererChain::readChainWithRetries)
        .toList();
  }

  /** Returns whether this chain has a block other than {@code blockHash} at {@code height}. */
  boolean contradictsBlock(long height, ByteString blockHash) {
    return height >= hashes.firstHeight()
        && height < hashes.computeEndHeight()
        && !blockHash.startsWith(hashes.getDigest(height));
  }

  /** An orderer prunes and repairs its log while it runs. */
  private static OrdererChain readChainWithRetries(StoredNode orderer) {
    OrdererChain chain = readChain(orderer);
    for (int attempt = 1; attempt < MAX_READ_ATTEMPTS && !chain.warnings().isEmpty(); attempt++) {
      chain = readChain(orderer);
    }
    return chain;
  }

  private static OrdererChain readChain(StoredNode orderer) {
    long firstHeight = 1;
    ByteArrayOutputStream digests = new ByteArrayOutputStream();
    List<String> warnings = List.of();
    try {
      BlockLog log = BlockLog.findLog(orderer.directory().resolve("data/headers")).orElse(null);
      if (log != null) {
        firstHeight = log.getFirstHeight();
        try (BlockReader reader = new BlockReader(log, firstHeight)) {
          ByteString digest;
          while ((digest = reader.readNext(OrdererChain::computeDigest)) != null) {
            digest.writeTo(digests);
          }
        }
      }
    } catch (BadDataException | IOException e) {
      warnings = List.of("not all of its headers were compared: " + e.getMessage());
    }
    return new OrdererChain(
        orderer.name(), new LedgerSummary.Run(firstHeight, digests.toByteArray()), warnings);
  }

  private static ByteString computeDigest(byte[] record) {
    try {
      return Digest.compute(
              Digest.BLOCK, HeaderRecord.parseFrom(record).getSignedHeader().getHeader())
          .substring(0, LedgerSummary.DIGEST_BYTES);
    } catch (InvalidProtocolBufferException e) {
      throw new BadDataException("a record is not a HeaderRecord: " + e.getMessage());
    }
  }
}
