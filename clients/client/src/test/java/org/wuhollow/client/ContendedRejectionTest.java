package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

/** The rejection of a call that reads a hot key of organization 2. */
class ContendedRejectionTest extends SimulatedClientTest {
  @Test
  void asksTheArbiterAfterTheSecondConflict() {
    assertThat(listEndorsersOfRecords()).containsExactly(List.of(1), List.of(1), List.of(1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void settlesWithoutAnArbiterThatIsDownOrSilent(boolean isSilent) {
    for (int peerId : List.of(21, 22)) {
      network.getPeer(peerId).isPaused = isSilent;
      if (!isSilent) {
        network.getPeer(peerId).kill();
      }
    }

    assertThat(listEndorsersOfRecords()).containsOnly(List.of(1));
  }

  @ParameterizedTest
  @CsvSource({"2, 3", "3, 2"})
  void keepsItsTurnAtOneArbiterWhileAnotherIsSilent(int silentId, int answeringId) {
    ledger.furtherRequiredOrganizations = OrganizationSet.of(3);
    network.getPeer(10 * silentId + 1).isPaused = true;
    network.getPeer(10 * silentId + 2).isPaused = true;

    assertThat(listEndorsersOfRecords())
        .containsExactly(List.of(1), List.of(1), List.of(1, answeringId));
  }

  @ParameterizedTest
  @CsvSource({"KEY_BUSY, 1", "RESULT_MISMATCH, 2"})
  void asksTheSecondArbiterOnceTheFirstHoldsItsKeys(Failure.Code code, int expectedRequestCount) {
    ledger.furtherRequiredOrganizations = OrganizationSet.of(3);
    network.getPeer(21).scriptedFailures.add(code);

    assertThat(listEndorsersOfRecords()).endsWith(List.of(1, 2, 3));
    assertThat(network.getPeer(31).proposalCount).isEqualTo(expectedRequestCount);
  }

  @Test
  void settlesWithoutAnArbiterThatAlwaysComputesAnotherRecord() {
    for (int peerId : List.of(21, 22)) {
      network
          .getPeer(peerId)
          .scriptedFailures
          .addAll(Collections.nCopies(1_000, Failure.Code.RESULT_MISMATCH));
    }

    assertThat(listEndorsersOfRecords()).containsOnly(List.of(1));
    assertThat(network.getPeer(21).proposalCount + network.getPeer(22).proposalCount).isEqualTo(2);
    assertThat(network.getPeer(11).proposalCount + network.getPeer(12).proposalCount)
        .as("the record for which the arbiter holds the keys is the one that is ordered")
        .isEqualTo(4);
  }

  private List<List<Integer>> listEndorsersOfRecords() {
    ledger.scriptedRejectionFlags.addAll(Collections.nCopies(2, ValidityFlag.READ_CONFLICT));
    runExpecting(Outcome.Rejected.class, createIncrement("2", "refusal", "limit reached"));
    return ledger.orderedBundles.stream()
        .map(bundle -> ledger.getEndorsers(bundle, 0).toList())
        .toList();
  }
}
