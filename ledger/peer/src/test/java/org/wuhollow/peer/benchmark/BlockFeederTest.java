package org.wuhollow.peer.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.wuhollow.peer.commit.ChainHead;
import org.wuhollow.peer.fixture.InMemoryStateStoreFactory;
import org.wuhollow.peer.fixture.RandomBlockGenerator;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.storage.LogReader;
import org.wuhollow.testsupport.InMemoryFileSystem;

class BlockFeederTest {
  private final TestChain chain = new TestChain();
  private final InMemoryFileSystem sourceFileSystem = new InMemoryFileSystem();

  @Test
  void storedBlocksOfSeveralSegmentsGiveTheStoredCommitHash() throws Exception {
    Path directory = TestLedger.IN_MEMORY_DIRECTORY;
    try (var source =
            new TestLedger(chain, sourceFileSystem, directory, new InMemoryStateStoreFactory());
        TestLedger target = TestLedger.openInMemory(chain);
        var reader = new LogReader(sourceFileSystem, directory.resolve("blocks"), 1)) {
      new RandomBlockGenerator(chain, 1).appendBlocks(60, source);
      assertThat(sourceFileSystem.listNames(directory.resolve("blocks"))).hasSizeGreaterThan(4);
      var feeder = new BlockFeeder(reader, target.get());
      target.get().addCommitListener(feeder);

      assertThat(feeder.commitBlocks(10, 0)).isGreaterThanOrEqualTo(10);
      ChainHead earlierHead = target.get().getHead();
      feeder.commitBlocks(Long.MAX_VALUE, 0);

      assertThat(target.get().getHead().commitHash())
          .isEqualTo(source.get().getHead().commitHash());
      assertThat(feeder.listLatencyNanos())
          .hasSize((int) (chain.getHeight() - earlierHead.height()));
      feeder.checkCommitHash(target.get().getHead());
      assertThatThrownBy(() -> feeder.checkCommitHash(earlierHead))
          .hasMessageContaining("but the peer stored");
    }
  }
}
