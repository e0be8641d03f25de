package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.testsupport.InMemoryFileSystem;

class StateFileTest {
  private static final Path FILE = Path.of("/state/initial-state.bin");

  private final InMemoryFileSystem disk = new InMemoryFileSystem();

  @Test
  void recordsSurviveAcrossChunksAndCopyWithTheSameHash() {
    List<StateRecord> records =
        IntStream.range(0, 3000).mapToObj(StateFileTest::createRecord).toList();
    Hash hash = writeFile(records);
    disk.crash();
    List<StateRecord> readRecords = new ArrayList<>();
    try (StateFileReader reader = StateFileReader.open(disk, FILE);
        StateFileWriter copy = new StateFileWriter(disk, Path.of("/state/copy.bin"))) {
      assertThat(reader.getChunkCount()).isEqualTo(3);
      assertThat(reader.readRecords(readRecords::add)).isEqualTo(hash);
      for (int index = 0; index < reader.getChunkCount(); index++) {
        copy.addChunk(StateChunk.parse(reader.readChunk(index)));
      }
      assertThat(copy.finish()).isEqualTo(hash);
    }
    assertThat(readRecords).isEqualTo(records);
  }

  @Test
  void emptyStateHasNoChunks() {
    Hash hash = writeFile(List.of());
    try (StateFileReader reader = StateFileReader.open(disk, FILE)) {
      assertThat(reader.getChunkCount()).isZero();
      assertThat(reader.computeHash()).isEqualTo(hash);
    }
  }

  @Test
  void unorderedKeysLeaveNoFile() throws IOException {
    assertThatThrownBy(() -> writeFile(List.of(createRecord(2), createRecord(2))))
        .isInstanceOf(MalformedDataException.class);
    assertThat(disk.listNames(FILE.getParent())).isEmpty();
  }

  @Test
  void overlappingChunksAreRefused() {
    StateChunk.Builder builder = new StateChunk.Builder();
    builder.add(createRecord(1));
    try (StateFileWriter writer = new StateFileWriter(disk, FILE)) {
      writer.add(createRecord(5));
      assertThatThrownBy(() -> writer.addChunk(builder.build()))
          .hasMessageContaining("strictly ascending");
    }
  }

  @Test
  void damageChangesTheHashAndTruncationIsReported() throws IOException {
    Hash hash = writeFile(List.of(createRecord(1)));
    disk.flipBit(FILE, 100);
    try (StateFileReader reader = StateFileReader.open(disk, FILE)) {
      assertThat(reader.computeHash()).isNotEqualTo(hash);
    }
    try (FileHandle handle = disk.openForWriting(FILE)) {
      handle.truncate(handle.getSize() - 1);
    }
    assertThatThrownBy(() -> StateFileReader.open(disk, FILE)).hasMessageContaining("truncated");
  }

  private Hash writeFile(List<StateRecord> records) {
    try (StateFileWriter writer = new StateFileWriter(disk, FILE)) {
      records.forEach(writer::add);
      return writer.finish();
    }
  }

  private static StateRecord createRecord(int number) {
    return new StateRecord(
        ByteString.copyFromUtf8(String.format(Locale.ROOT, "\1key/%06d", number)),
        1,
        OrganizationSet.of(1 + number % 3),
        ByteString.copyFrom(new byte[1000]));
  }
}
