package org.wuhollow.peer.endorse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.ConditionalRejection;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.SimulationResult.KeyAccess;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;

/** An installed contract can bypass the checks in its own process, and send any result. */
class MalformedResultTest {
  static List<SimulationResult> listMalformedResults() {
    return List.of(
        createResult(createRead("open/" + "x".repeat(600), 0)),
        createResult(createRead("", 0)),
        createResult(createRead("open/a", -2)),
        createResult(createRead("open/b", 0), createRead("open/a", 0)),
        createResult(new KeyAccess("open/a".getBytes(UTF_8), 0, new Change.Add(List.of()))),
        new SimulationResult(
            List.of(),
            List.of(new SimulationResult.RangeRead(new byte[0], new byte[0], 0, List.of())),
            List.of(),
            List.of(1),
            new byte[0]));
  }

  @ParameterizedTest
  @MethodSource("listMalformedResults")
  void malformedResultFailsOnlyItsCall(SimulationResult result) throws Exception {
    assertOnlyFirstCallFails(() -> result);
  }

  @ParameterizedTest
  @MethodSource("listMalformedResults")
  void malformedRejectionFailsOnlyItsCall(SimulationResult conditions) throws Exception {
    assertOnlyFirstCallFails(
        () -> {
          throw new ConditionalRejection("rejected", conditions);
        });
  }

  @Test
  void invalidOrganizationIdFailsOnlyItsCall() throws Exception {
    assertOnlyFirstCallFails(
        () -> new SimulationResult(List.of(), List.of(), List.of(), List.of(-1), new byte[0]));
  }

  private static KeyAccess createRead(String key, long version) {
    return new KeyAccess(key.getBytes(UTF_8), version, null);
  }

  private static SimulationResult createResult(KeyAccess... keys) {
    return new SimulationResult(List.of(keys), List.of(), List.of(), List.of(1), new byte[0]);
  }

  private static void assertOnlyFirstCallFails(Supplier<SimulationResult> firstCall)
      throws Exception {
    var chain = new TestChain();
    chain.appendUpdate(
        next ->
            next.setContracts(
                TestChain.CONTRACT_ID,
                TestChain.createContract().toBuilder()
                    .setVersion(2)
                    .setCodeHash(new Hash(1, 2, 3, 4).toByteString())
                    .addFunctions(FunctionDefinition.newBuilder().setName("run"))));
    var calls = List.<Supplier<SimulationResult>>of(firstCall, () -> createResult()).iterator();
    var request = EndorseRequest.newBuilder();
    for (int index = 0; index < 2; index++) {
      request.addProposals(
          TestEndorser.signProposal(chain, new TestTransaction(index, chain.getHeight() + 10))
              .setIsRejectionContended(true));
    }
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      ledger.commit(new TestTransaction(2, chain.getHeight() + 10).setContractVersion(2));
      var endorser = new TestEndorser(1, ledger, TestEndorser.createClaims(1));

      assertThat(endorser.executeProposals(request.build(), (_, _, _, _) -> calls.next().get()))
          .satisfiesExactly(
              first ->
                  assertThat(first.getFailure().getCode()).isEqualTo(Failure.Code.CONTRACT_FAILED),
              second -> assertThat(second.getResult()).isNotEmpty());
    }
  }
}
