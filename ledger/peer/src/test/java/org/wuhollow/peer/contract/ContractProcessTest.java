package org.wuhollow.peer.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.StateReader;

class ContractProcessTest {
  private static final int REJECT_FUNCTION_ID = 0;
  private static final int SCAN_FUNCTION_ID = 1;

  public static final class ScanningContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "scans",
          1,
          "AnyOf(1)",
          List.of(GuardRule.of("row", 1)),
          List.of(
              ContractFunction.ofQuery(
                  "reject_call",
                  _ -> {
                    throw new ContractRejection("rejected by the contract");
                  }),
              ContractFunction.ofQuery("scan_rows", context -> context.scan("row/1", "row/2", 1))));
    }
  }

  private static final class RejectingStateReader implements StateReader {
    @Override
    public @Nullable Row get(byte[] key) {
      return null;
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      throw new ContractRejection("rejected by the peer");
    }
  }

  @Test
  void processThatWaitsForTheRowsOfARejectedScanIsNotReused(@TempDir Path directory)
      throws IOException {
    Invocation invocation = ContractJars.createInvocation();
    var state = new RejectingStateReader();
    try (var process =
        new ContractProcess(ContractJars.writeJar(directory, ScanningContract.class))) {
      process.awaitDescriptor();

      assertThatThrownBy(() -> process.runFunction(REJECT_FUNCTION_ID, invocation, state))
          .hasMessage("rejected by the contract");
      assertThat(process.isUsable()).isTrue();

      assertThatThrownBy(() -> process.runFunction(SCAN_FUNCTION_ID, invocation, state))
          .isInstanceOf(ContractRejection.class)
          .hasMessage("rejected by the peer");
      assertThat(process.isUsable()).isFalse();
    }
  }
}
