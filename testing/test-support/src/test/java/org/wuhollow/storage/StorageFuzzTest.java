package org.wuhollow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** A mutated file gives the stored content or a {@link DamagedFileException}, and nothing else. */
class StorageFuzzTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final LogOptions OPTIONS = LogOptions.startingAt(1).withSegmentBytes(100);
  private static final int RECORD_COUNT = 20;

  private final Random random = new Random(1);
  private final ByteMutator mutator = new ByteMutator(random);
  private final InMemoryFileSystem original = new InMemoryFileSystem();

  @Test
  void mutatedLogNeverReturnsAWrongRecord() throws IOException {
    try (SegmentedLog log = SegmentedLog.open(original, DIRECTORY, OPTIONS)) {
      for (int index = 1; index <= RECORD_COUNT; index++) {
        log.append(createPayload(index));
      }
      log.sync();
    }
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(2_000); i > 0; i--) {
      try (SegmentedLog log = SegmentedLog.open(createMutatedDisk(), DIRECTORY, OPTIONS)) {
        assertThat(log.getNextIndex()).isEqualTo(RECORD_COUNT + 1);
        for (int index = 1; index <= RECORD_COUNT; index++) {
          assertThat(log.read(index)).isEqualTo(createPayload(index));
        }
      } catch (DamagedFileException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  @Test
  void mutatedStateFileKeepsItsHashOnlyWithItsRecords() throws IOException {
    Path file = DIRECTORY.resolve("state.bin");
    List<StateRecord> expectedRecords = new ArrayList<>();
    Hash expectedHash;
    try (StateFileWriter writer = new StateFileWriter(original, file)) {
      for (int i = 1; i <= 5; i++) {
        ByteString key = ByteString.copyFromUtf8("key" + i);
        expectedRecords.add(new StateRecord(key, i, OrganizationSet.of(1, i), key));
        writer.add(expectedRecords.getLast());
      }
      expectedHash = writer.finish();
    }
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(5_000); i > 0; i--) {
      try (StateFileReader reader = StateFileReader.open(createMutatedDisk(), file)) {
        List<StateRecord> records = new ArrayList<>();
        Hash hash = reader.readRecords(records::add);
        assertThat(hash.equals(expectedHash)).isEqualTo(records.equals(expectedRecords));
      } catch (DamagedFileException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  @Test
  void mutatedAtomicFileGivesItsPayloadOrIsDamaged() throws IOException {
    Path file = DIRECTORY.resolve("manifest");
    new AtomicFile(original, file).write(createPayload(30));
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(1_000); i > 0; i--) {
      try {
        assertThat(new AtomicFile(createMutatedDisk(), file).read()).contains(createPayload(30));
      } catch (DamagedFileException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  @Test
  void mutatedChunkIsMalformedOrCanonical() {
    List<StateRecord> records =
        Stream.of("a", "ab", "b")
            .map(ByteString::copyFromUtf8)
            .map(key -> new StateRecord(key, 300, OrganizationSet.of(1, 200), key))
            .toList();

    int refusalCount =
        mutator.countRefusals(
            encodeChunk(records),
            5_000,
            mutated ->
                assertThat(encodeChunk(StateChunk.decodeRecords(mutated))).isEqualTo(mutated),
            MalformedDataException.class);

    assertThat(refusalCount).isPositive();
  }

  private static ByteString encodeChunk(List<StateRecord> records) {
    var builder = new StateChunk.Builder();
    records.forEach(builder::add);
    return builder.build().bytes();
  }

  private InMemoryFileSystem createMutatedDisk() throws IOException {
    List<String> names = original.listNames(DIRECTORY);
    for (String name : names) {
      try (FileHandle file = original.openForWriting(DIRECTORY.resolve(name))) {
        file.sync();
      }
    }
    InMemoryFileSystem disk = original.copy();
    try (FileHandle file =
        disk.openForWriting(DIRECTORY.resolve(names.get(random.nextInt(names.size()))))) {
      ByteString content = ByteString.copyFrom(file.readBytes(0, (int) file.getSize()));
      file.truncate(0);
      file.write(0, mutator.mutateBytes(content).asReadOnlyByteBuffer());
    }
    return disk;
  }

  private static byte[] createPayload(int index) {
    byte[] payload = new byte[index];
    Arrays.fill(payload, (byte) index);
    return payload;
  }
}
