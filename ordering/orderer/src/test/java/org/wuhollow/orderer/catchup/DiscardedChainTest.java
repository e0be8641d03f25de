package org.wuhollow.orderer.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiscardedChainTest {
  private static final Instant NOW = Instant.parse("2027-01-31T08:00:00Z");

  @TempDir private Path directory;

  @Test
  void absentFileDiscardsNoBlock() throws IOException {
    assertThat(DiscardedChain.readFile(directory, NOW).containsBlock(1, 0)).isFalse();
  }

  @Test
  void onlyEarlyBlocksAboveTheKeptHeightAreDiscarded() throws IOException {
    DiscardedChain chain = readText("12 2027-01-31T09:00:00+01:00\n");

    assertThat(chain.containsBlock(13, NOW.toEpochMilli())).isTrue();
    assertThat(chain.containsBlock(12, NOW.toEpochMilli())).isFalse();
    assertThat(chain.containsBlock(13, NOW.toEpochMilli() + 1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "12", "-1 2027-01-31T08:00:00Z", "12 2027-01-31", "12 a b"})
  void malformedFileIsRefused(String text) {
    assertThatIOException().isThrownBy(() -> readText(text)).withMessageContaining("such as");
  }

  @Test
  void futureTimeIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> readText("12 2027-01-31T08:00:01Z"))
        .withMessageContaining("correct the file or the clock");
  }

  private DiscardedChain readText(String text) throws IOException {
    Files.writeString(directory.resolve(DiscardedChain.FILE_NAME), text);
    return DiscardedChain.readFile(directory, NOW);
  }
}
