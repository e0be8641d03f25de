package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.Genesis;

class FunctionRunnerTest {
  /** The budget of 32,868 units covers the identity record and 513 empty ranges. */
  @Test
  void rejectsATransactionThatNoBlockCanValidate() {
    assertThat(runScans(513, false)).isNotNull();
    assertThat(runScans(514, true)).isNotNull();
    assertThatThrownBy(() -> runScans(514, false))
        .isInstanceOfSatisfying(
            RequestFailure.class,
            error -> assertThat(error.getFailure().getMessage()).contains("read budget"));
  }

  private static CallSequence.Outcome runScans(int scanCount, boolean isQuery) {
    var runner =
        new FunctionRunner(
            (_, _, _, state) -> {
              IntStream.range(0, scanCount).forEach(_ -> state.scan(new byte[0], new byte[0], 1));
              return new SimulationResult(List.of(), List.of(), List.of(), List.of(), new byte[0]);
            },
            MemberSecrets.createEmpty(1));
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .getContractsBuilder(TestChain.CONTRACT_ID)
        .clearFunctions()
        .addFunctions(FunctionDefinition.newBuilder().setName("scan").setIsQuery(isQuery));
    var snapshot = new FakeSnapshot();
    snapshot.configuration = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
    var proposal =
        new Proposal(1, "admin", TestChain.CONTRACT_ID, 0, List.of(), ByteString.EMPTY, 0, 1);
    return new CallEnvironment(
            runner,
            proposal,
            new Credential(0, List.of(), Set.of()),
            new byte[32],
            new ProposalReads(snapshot, false),
            _ -> SecretVault.NONE,
            MemberControls.NONE)
        .runProposal(isQuery);
  }
}
