package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Compares the pipeline, at two depths and on three stores, with the audit's sequential validator.
 */
class PipelineEquivalenceTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void restartsAndSnapshotsChangeNoFlag(long seed) throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(1);
    var generator = new RandomBlockGenerator(chain, seed);
    var random = new Random(seed);
    try (TestLedger restarting = TestLedger.openInMemory(chain)) {
      generator.appendBlocks(5, restarting);
      for (int round = 0; round < 100; round++) {
        try (TestLedger installing = TestLedger.openInMemory(chain)) {
          try (LedgerSnapshot snapshot = restarting.get().acquireSnapshot()) {
            installing.installSnapshot(restarting.get(), snapshot);
          }
          restarting.reopen();
          if (round == 10) {
            chain.appendUpdate(next -> next.setRulesVersion(2));
          }
          generator.appendBlocks(1 + random.nextInt(4), restarting);
          installing.catchUp();
          assertThat(installing.get().getHead().commitHash())
              .isEqualTo(restarting.get().getHead().commitHash());
        }
      }
      restarting.assertAuditAgrees();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void randomBlocksGetTheSequentialFlagsAndCommitHashes(long seed, @TempDir Path directory)
      throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(1);

    // ReadBudgetTest compares the two validators on the read budget.
    Set<ValidityFlag> missingFlags =
        EnumSet.complementOf(
            EnumSet.of(
                ValidityFlag.READ_BUDGET_EXCEEDED,
                ValidityFlag.READ_LIMIT_EXCEEDED,
                ValidityFlag.UNRECOGNIZED,
                ValidityFlag.VALIDITY_FLAG_UNSPECIFIED));
    try (TestLedger stepwise = TestLedger.openInMemory(chain);
        TestLedger pipelined = TestLedger.openOnDisk(chain, directory)) {
      var generator = new RandomBlockGenerator(chain, seed);
      generator.appendBlocks(100, stepwise);
      chain.appendUpdate(next -> next.setRulesVersion(2));
      generator.appendBlocks(250, stepwise);
      chain.appendUpdate(next -> next.setRulesVersion(3));
      generator.appendBlocks(250, stepwise);

      // Random blocks seldom repeat the reference of a rejection that its own block then refutes.
      long lastHeight = chain.getHeight();
      chain.appendTransactions(
          Stream.of(
                  new TestTransaction(-1, lastHeight + 1)
                      .setReference("last")
                      .addDelta("open/last", 1),
                  new TestTransaction(-2, lastHeight + 1).setReference("last"),
                  new TestTransaction(-3, lastHeight + 1).addWrite("open/last", 0))
              .map(
                  transaction ->
                      transaction
                          .setCheckedHeight(lastHeight)
                          .setMembersVersion(chain.getConfiguration().getMembersVersion()))
              .toArray(TestTransaction[]::new));
      chain.appendUpdate(next -> next.setRulesVersion(4));
      generator.appendBlocks(150, stepwise);
      stepwise.catchUp();
      pipelined.catchUp();
      pipelined.assertAuditAgrees();

      for (long height = 1; height <= chain.getHeight(); height++) {

        StoredBlock actual = pipelined.get().readBlock(height);

        assertThat(stepwise.get().readBlock(height)).isEqualTo(actual);

        missingFlags.removeAll(pipelined.getFlags(height));
      }
    }
    assertThat(missingFlags).as("flags that the random blocks never produced").isEmpty();
  }
}
