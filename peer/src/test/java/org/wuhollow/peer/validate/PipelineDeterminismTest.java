package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.ValidityFlag;

class PipelineDeterminismTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void flagsDoNotDependOnTheStoreOrThePipelineDepth(long seed, @TempDir Path directory)
      throws Exception {
    TestChain chain = new TestChain();
    Set<ValidityFlag> missingFlags =
        EnumSet.complementOf(
            EnumSet.of(ValidityFlag.UNRECOGNIZED, ValidityFlag.VALIDITY_FLAG_UNSPECIFIED));
    try (TestLedger stepwise = TestLedger.openInMemory(chain);
        TestLedger pipelined = TestLedger.openOnDisk(chain, directory)) {
      new RandomBlockGenerator(chain, seed).appendBlocks(250, stepwise);

      pipelined.catchUp();

      for (long height = 1; height <= chain.getHeight(); height++) {
        assertThat(pipelined.get().readBlock(height)).isEqualTo(stepwise.get().readBlock(height));
        missingFlags.removeAll(pipelined.getFlags(height));
      }
    }
    assertThat(missingFlags).as("flags that the random blocks never produced").isEmpty();
  }
}
