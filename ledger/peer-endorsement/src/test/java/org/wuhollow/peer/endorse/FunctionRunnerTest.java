package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.FunctionDefinition;

class FunctionRunnerTest {
  /** The budget of 32,868 units covers the identity record and 513 empty ranges. */
  @Test
  void rejectsATransactionThatNoBlockCanValidate() throws Exception {
    assertThat(runScans(513, false)).isNotNull();
    assertThat(runScans(514, true)).isNotNull();
    assertThatThrownBy(() -> runScans(514, false))
        .isInstanceOfSatisfying(
            RequestFailure.class,
            error -> assertThat(error.getFailure().getMessage()).contains("read budget"));
  }

  private static SimulationResult runScans(int scanCount, boolean isQuery) throws IOException {
    var runner =
        new FunctionRunner(
            (_, _, _, state) -> {
              IntStream.range(0, scanCount).forEach(_ -> state.scan(new byte[0], new byte[0], 1));
              return new SimulationResult(List.of(), List.of(), List.of(), List.of(), new byte[0]);
            },
            MemberSecrets.createEmpty(1));
    var contract =
        TestChain.createContract().toBuilder()
            .addFunctions(FunctionDefinition.newBuilder().setIsQuery(isQuery));
    var proposal =
        new Proposal(1, "admin", TestChain.CONTRACT_ID, 0, List.of(), ByteString.EMPTY, 0, 1);
    try (TestLedger ledger = TestLedger.openInMemory(new TestChain());
        LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return runner.runFunction(snapshot, contract.build(), proposal, Set.of(), new byte[32]);
    }
  }
}
