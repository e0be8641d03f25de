package org.wuhollow.peer.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
  private static final int LONG_KEY_FUNCTION_ID = 2;
  private static final int LONG_MESSAGE_FUNCTION_ID = 3;
  private static final byte GET_MESSAGE_KIND = 3;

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
              ContractFunction.ofQuery("scan_rows", context -> context.scan("row/1", "row/2", 1)),
              ContractFunction.ofQuery("read_long_key", _ -> requestLongKey()),
              ContractFunction.ofQuery(
                  "reject_at_length",
                  _ -> {
                    throw new ContractRejection("125,000.50 ".repeat(200));
                  })));
    }

    /** Bypasses the context, which checks the key's length. */
    private static void requestLongKey() {
      try {
        new FileOutputStream(FileDescriptor.out)
            .write(
                ByteBuffer.allocate(9 + 513)
                    .putInt(5 + 513)
                    .put(GET_MESSAGE_KIND)
                    .putInt(513)
                    .array());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  public static final class GuardingContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "guards",
          1,
          "AnyOf(1)",
          List.of(GuardRule.of("row", 1)),
          List.of(
              ContractFunction.ofTransaction(
                      "put_rows",
                      context -> {
                        context.put("row/1/a", new byte[0], List.of(3, GuardRule.MAJORITY_ID));
                        context.put("row/1/b", new byte[0], List.of(4));
                      })
                  .withSuspendedCallers()));
    }
  }

  private static final class OverridableStateReader implements StateReader {
    @Override
    public Row get(byte[] key) {
      return new Row(key, 1, List.of(2, GuardRule.MAJORITY_ID), key);
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      return List.of();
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
  void processThatWaitedForTheRowsOfARejectedScanAnswersTheNextCall(@TempDir Path directory)
      throws IOException {
    Invocation invocation = ContractJars.createInvocation();
    var state = new RejectingStateReader();
    try (var process =
        new ContractProcess(
            ContractJars.writeJar(directory, ScanningContract.class), ProcessPurpose.FUNCTIONS)) {
      process.awaitDescriptor();

      assertThatThrownBy(() -> process.runFunction(REJECT_FUNCTION_ID, invocation, state))
          .hasMessage("rejected by the contract");
      assertThat(process.isUsable()).isTrue();

      assertThatThrownBy(() -> process.runFunction(SCAN_FUNCTION_ID, invocation, state))
          .isInstanceOf(ContractRejection.class)
          .hasMessage("rejected by the peer");
      assertThatThrownBy(() -> process.runFunction(REJECT_FUNCTION_ID, invocation, state))
          .hasMessage("rejected by the contract");
    }
  }

  @Test
  void truncatedMessageHasAMarkerAndNoPartOfANumber(@TempDir Path directory) throws IOException {
    try (var process =
        new ContractProcess(
            ContractJars.writeJar(directory, ScanningContract.class), ProcessPurpose.FUNCTIONS)) {
      process.awaitDescriptor();

      assertThatThrownBy(
              () ->
                  process.runFunction(
                      LONG_MESSAGE_FUNCTION_ID,
                      ContractJars.createInvocation(),
                      new RejectingStateReader()))
          .hasMessage("125,000.50 ".repeat(181) + "...");
    }
  }

  @Test
  void readOfAnOversizedKeyFailsTheCall(@TempDir Path directory) throws IOException {
    try (var process =
        new ContractProcess(
            ContractJars.writeJar(directory, ScanningContract.class), ProcessPurpose.FUNCTIONS)) {
      process.awaitDescriptor();

      assertThatThrownBy(
              () ->
                  process.runFunction(
                      LONG_KEY_FUNCTION_ID,
                      ContractJars.createInvocation(),
                      new RejectingStateReader()))
          .isInstanceOf(ContractFailedException.class)
          .hasMessageContaining("513 bytes");
    }
  }

  @Test
  void overridableGuardsPassThroughThePipe(@TempDir Path directory) throws IOException {
    try (var process =
        new ContractProcess(
            ContractJars.writeJar(directory, GuardingContract.class), ProcessPurpose.FUNCTIONS)) {
      assertThat(process.awaitDescriptor().functions().getFirst().allowsSuspended()).isTrue();

      var result =
          process.runFunction(0, ContractJars.createInvocation(), new OverridableStateReader());

      assertThat(result.requiredOrganizations()).containsExactly(1, 4);
      assertThat(result.keys().stream().map(access -> access.overridableGuards()))
          .containsExactly(List.of(2, 3), List.of(2));
    }
  }
}
