package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

final class LogBaseTest {
  @Test
  void mutatedPayloadWithACorrectChecksumIsAPositionOrRefused() {
    var file = new AtomicFile(new InMemoryFileSystem(), Path.of("/raft/log_base"));
    var base = new LogBase(file);
    base.save(new LogPosition(3, 2_048), /* isObsolete= */ false);

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                ByteString.copyFrom(file.read().orElseThrow()),
                1_000,
                mutated -> {
                  file.write(mutated.toByteArray());
                  base.load();
                  assertThat(base.getPosition().term()).isPositive();
                  assertThat(base.getPosition().index()).isNotNegative();
                },
                IOException.class);

    assertThat(refusalCount).isPositive();
  }
}
