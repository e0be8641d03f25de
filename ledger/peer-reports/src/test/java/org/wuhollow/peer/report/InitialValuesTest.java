package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;

class InitialValuesTest {
  private static final int FIRST_KEY = 1000;
  private static final int LAST_KEY = 3999;

  @TempDir Path directory;

  private static StateRecord createRecord(int number, String text) {
    return new StateRecord(
        ByteString.copyFromUtf8("k" + number),
        1,
        OrganizationSet.EMPTY,
        ByteString.copyFromUtf8(text.repeat(1000)));
  }

  /** Writes three chunks, and returns the file's hash. */
  private ByteString writeState(String text) throws IOException {
    Files.deleteIfExists(directory.resolve("state"));
    try (var writer = new StateFileWriter(LocalFileSystem.INSTANCE, directory.resolve("state"))) {
      for (int number = FIRST_KEY; number <= LAST_KEY; number++) {
        writer.add(createRecord(number, text));
      }
      return writer.finish().toByteString();
    }
  }

  private InitialValues openValues(ByteString hash) {
    return new InitialValues(
        directory.resolve("state"), directory.resolve("index"), hash, Runnable::run, () -> false);
  }

  private StateRecord readAfterRestart(ByteString hash, int number) {
    try (InitialValues values = openValues(hash)) {
      return values.readRecord(createRecord(number, "").key());
    }
  }

  private void corruptFileEnd(String name) throws IOException {
    byte[] content = Files.readAllBytes(directory.resolve(name));
    content[content.length - 5] ^= 1;
    Files.write(directory.resolve(name), content);
  }

  @Test
  void lookupAfterARestartReadsAndVerifiesOnlyItsChunk() throws IOException {
    ByteString hash = writeState("a");
    readAfterRestart(hash, FIRST_KEY);
    corruptFileEnd("state");

    assertThat(readAfterRestart(hash, FIRST_KEY)).isEqualTo(createRecord(FIRST_KEY, "a"));
    assertThatThrownBy(() -> readAfterRestart(hash, LAST_KEY)).hasMessageContaining("is damaged");
  }

  @Test
  void laterLookupInAChunkReadsAndVerifiesOnlyItsPage() throws IOException {
    try (InitialValues values = openValues(writeState("a"))) {
      ByteString lastKey = createRecord(LAST_KEY, "").key();
      values.readRecord(lastKey);
      corruptFileEnd("state");

      StateRecord expected = createRecord(LAST_KEY - 100, "a");
      assertThat(values.readRecord(expected.key())).isEqualTo(expected);
      assertThatThrownBy(() -> values.readRecord(lastKey)).hasMessageContaining("is damaged");
    }
  }

  @Test
  void findsEveryStoredKeyAndNoOther() throws IOException {
    try (InitialValues values = openValues(writeState("a"))) {
      for (int number = LAST_KEY; number >= FIRST_KEY; number--) {
        StateRecord expected = createRecord(number, "a");
        assertThat(values.readRecord(expected.key())).isEqualTo(expected);
      }
      for (String key : List.of("a", "k20000", "z")) {
        assertThatThrownBy(() -> values.readRecord(ByteString.copyFromUtf8(key)))
            .hasMessageContaining("lacks a key");
      }
    }
  }

  @Test
  void damagedIndexIsRebuilt() throws IOException {
    ByteString hash = writeState("a");
    readAfterRestart(hash, FIRST_KEY);
    byte[] index = Files.readAllBytes(directory.resolve("index"));
    corruptFileEnd("index");

    assertThat(readAfterRestart(hash, LAST_KEY)).isEqualTo(createRecord(LAST_KEY, "a"));
    assertThat(directory.resolve("index")).hasBinaryContent(index);
  }

  @Test
  void indexOfAnotherStateIsRebuilt() throws IOException {
    readAfterRestart(writeState("a"), FIRST_KEY);

    assertThat(readAfterRestart(writeState("b"), LAST_KEY)).isEqualTo(createRecord(LAST_KEY, "b"));
  }
}
