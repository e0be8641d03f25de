package org.wuhollow.orderer.assembly;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;

/**
 * A block that is decided but not final.
 *
 * @param certificates empty in a configuration block
 * @param configurationUpdate empty in a block of batches
 */
public record AssembledBlock(
    ByteString header,
    ChainTip tip,
    List<BatchCertificate> certificates,
    ByteString configurationUpdate) {
  public List<BatchDescriptor> listBatches() {
    return certificates.stream().map(BatchCertificate::getBatch).toList();
  }
}
