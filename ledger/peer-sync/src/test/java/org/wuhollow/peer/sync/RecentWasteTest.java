package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.WasteReports;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.PayloadWaste;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

class RecentWasteTest {
  @Test
  void reportsTransactionsWithoutAFinalVerdictUntilTheirBlockLeavesTheWindow() {
    byte[] flags = {
      ValidityFlag.VALID_VALUE,
      ValidityFlag.READ_CONFLICT_VALUE,
      ValidityFlag.VALID_VALUE,
      ValidityFlag.DUPLICATE_VALUE,
      ValidityFlag.MALFORMED_VALUE
    };
    Block.Builder block =
        Block.newBuilder()
            .addPayloads(Batches.encode(List.of(createBundle(2, 600))))
            .addPayloads(Batches.encode(List.of(createBundle(2, 600), createBundle(1, 5_000))));
    var waste = new RecentWaste();

    waste.recordBlock(
        1, StoredBlock.newBuilder().setBlock(block).setFlags(ByteString.copyFrom(flags)).build());
    waste.recordBlock(WasteReports.BLOCK_COUNT, StoredBlock.getDefaultInstance());

    assertThat(waste.listPayloads())
        .containsExactly(
            PayloadWaste.newBuilder()
                .setHeight(1)
                .setPayloadIndex(1)
                .setTransactionCount(2)
                .setSizeBytes(5_300)
                .build());
    waste.recordBlock(WasteReports.BLOCK_COUNT + 1, StoredBlock.getDefaultInstance());
    assertThat(waste.listPayloads()).isEmpty();
  }

  private static ByteString createBundle(int transactionCount, int sizeBytes) {
    byte[] bytes = new byte[sizeBytes];
    bytes[0] = (byte) transactionCount;
    return ByteString.copyFrom(bytes);
  }
}
