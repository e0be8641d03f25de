package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * What a store contains. It is written atomically with each batch, and first at the end of the
 * import, so a store without one is unfinished.
 *
 * @param scope identifies the store's format and the indexer's output
 * @param baseHeight that of the imported state
 * @param blockHash empty until the store has a block
 */
record StoreHead(String scope, long baseHeight, long height, long timeMs, ByteString blockHash) {
  static final byte[] KEY = {StoreKeys.HEAD};
  private static final int FORMAT_VERSION = 2;

  static String describeScope(BatchIndexer.Scope scope) {
    return List.of(
            FORMAT_VERSION,
            scope.version(),
            scope.termKeyPrefixes(),
            scope.invariantKeyPrefixes(),
            scope.totalKeyPrefixes())
        .toString();
  }

  static StoreHead decode(byte[] bytes) {
    var reader = new ByteReader(bytes);
    return new StoreHead(
        reader.readBytes().toStringUtf8(),
        reader.readUvarint(),
        reader.readUvarint(),
        reader.readUvarint(),
        reader.readBytes());
  }

  StoreHead withBlock(BlockHeader header, ByteString hash) {
    return new StoreHead(scope, baseHeight, header.height(), header.timeMs(), hash);
  }

  byte[] encode() {
    return new ByteWriter()
        .writeBytes(ByteString.copyFromUtf8(scope))
        .writeUvarint(baseHeight)
        .writeUvarint(height)
        .writeUvarint(timeMs)
        .writeBytes(blockHash)
        .toByteArray();
  }
}
