package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

class StateFileIndexFuzzTest {
  @Test
  void mutatedPayloadWithACorrectChecksumGivesTheStoredHashesOrNothing() {
    var index = new StateFileIndex();
    var chunks = new StateChunk.Builder();
    for (String key : List.of("a", "b", "c")) {
      chunks.add(
          new StateRecord(
              ByteString.copyFromUtf8(key), 1, OrganizationSet.EMPTY, ByteString.EMPTY));
      index.addChunk(chunks.build().bytes());
    }
    var file = new AtomicFile(new InMemoryFileSystem(), Path.of("/data/index"));
    index.writeFile(file);
    Set<List<Hash>> results = new HashSet<>();

    new ByteMutator(new Random(1))
        .countRefusals(
            ByteString.copyFrom(file.read().orElseThrow()),
            1_000,
            mutated -> {
              file.write(mutated.toByteArray());
              results.add(
                  StateFileIndex.readFile(file, index.computeFileHash().toByteString())
                      .map(StateFileIndex::getChunkHashes)
                      .orElse(List.of()));
            });

    assertThat(results).isEqualTo(Set.of(index.getChunkHashes(), List.of()));
  }
}
