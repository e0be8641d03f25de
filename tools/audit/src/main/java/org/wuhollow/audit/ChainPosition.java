package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.validate.BlockVerdict;
import org.wuhollow.audit.validate.Epoch;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.StoredBlock;

/**
 * A re-validated block, with what is needed to compare its copies and to read the next one.
 *
 * @param epoch the epoch in force after the block
 */
record ChainPosition(long height, BlockVerdict verdict, Epoch epoch, long horizon) {
  static ChainPosition atGenesis(Epoch genesisEpoch) {
    ByteString networkId = genesisEpoch.getHash();
    return new ChainPosition(
        0, new BlockVerdict(networkId, ByteString.EMPTY, List.of(), networkId), genesisEpoch, 0);
  }

  static ChainPosition decode(Decoder record) throws InvalidProtocolBufferException {
    long height = record.readUvarint();
    ByteString blockHash = ByteString.copyFrom(record.readBytes());
    StoredBlock stored = StoredBlock.parseFrom(record.readBytes());
    Configuration configuration = Configuration.parseFrom(record.readBytes());
    ByteString configurationHash = ByteString.copyFrom(record.readBytes());
    long membersVersion = configuration.getRulesVersion() > 2 ? record.readUvarint() : 0;
    long earlierMaxExpiryHeight = configuration.getRulesVersion() > 2 ? record.readUvarint() : 0;
    int earlierMaxTransactionBytes = configuration.getRulesVersion() > 2 ? record.readInt() : 0;
    return new ChainPosition(
        height,
        new BlockVerdict(
            blockHash, stored.getFlags(), stored.getFlagSubjectsList(), stored.getCommitHash()),
        new Epoch(
            configuration,
            configurationHash,
            membersVersion,
            earlierMaxExpiryHeight,
            earlierMaxTransactionBytes),
        record.readUvarint());
  }

  FieldWriter encode() {
    StoredBlock stored =
        StoredBlock.newBuilder()
            .setFlags(verdict.flags())
            .addAllFlagSubjects(verdict.flagSubjects())
            .setCommitHash(verdict.commitHash())
            .build();
    FieldWriter record =
        new FieldWriter()
            .writeUvarint(height)
            .writeBytes(verdict.blockHash())
            .writeBytes(stored.toByteArray())
            .writeBytes(epoch.getConfiguration().toByteArray())
            .writeBytes(epoch.getHash());
    if (epoch.getConfiguration().getRulesVersion() > 2) {
      record
          .writeUvarint(epoch.getMembersVersion())
          .writeUvarint(epoch.getEarlierMaxExpiryHeight())
          .writeUvarint(epoch.getEarlierMaxTransactionBytes());
    }
    return record.writeUvarint(horizon);
  }
}
