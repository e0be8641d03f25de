package org.wuhollow.peer.commit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.Segment.State;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.SegmentDirectory;
import org.wuhollow.storage.SegmentedLog;

/** Lists and reads the files of a block log, whatever a manifest says about them. */
final class SegmentFiles {
  private final Path blockDirectory;
  private final SegmentedLog tail;
  private final Map<State, SegmentDirectory> directoryByState = new EnumMap<>(State.class);

  /** {@code tail} appends to {@code blockDirectory}, and reads the blocks above a manifest's. */
  SegmentFiles(
      FileSystem fileSystem,
      Path blockDirectory,
      @Nullable Path archiveDirectory,
      SegmentedLog tail) {
    this.blockDirectory = blockDirectory;
    this.tail = tail;
    directoryByState.put(State.ONLINE, new SegmentDirectory(fileSystem, blockDirectory));
    if (archiveDirectory != null) {
      directoryByState.put(State.ARCHIVED, new SegmentDirectory(fileSystem, archiveDirectory));
    }
  }

  SegmentDirectory getDirectory(State state) {
    return Objects.requireNonNull(directoryByState.get(state));
  }

  /**
   * Lists every file except those of the tail from {@code tailHeight} on. A directory that has just
   * the names of {@code knownFiles} is not examined further, since an archive can be slow.
   */
  List<Segment> listFiles(BlockManifest recorded, long tailHeight, List<Segment> knownFiles)
      throws IOException {
    Map<State, NavigableSet<Long>> heightsByState = new EnumMap<>(State.class);
    NavigableSet<Long> allHeights = new TreeSet<>();
    for (State state : directoryByState.keySet()) {
      NavigableSet<Long> heights = listFirstHeights(state);
      allHeights.addAll(heights);
      heightsByState.put(
          state, state == State.ONLINE ? heights.headSet(tailHeight, false) : heights);
    }
    List<Segment> files = new ArrayList<>();
    heightsByState.forEach(
        (state, heights) -> {
          List<Segment> known = knownFiles.stream().filter(file -> file.state() == state).toList();
          if (heights.equals(
              known.stream().map(Segment::firstHeight).collect(Collectors.toSet()))) {
            files.addAll(known);
            return;
          }
          for (long height : heights) {
            Long next = allHeights.higher(height);
            long distance = next != null && heights.contains(next) ? next - height : 0;
            files.add(measureFile(recorded, state, height, distance));
          }
        });
    return files;
  }

  /** Throws {@link DamagedLogException} unless the block's file in {@code manifest} holds it. */
  StoredBlock readBlock(BlockManifest manifest, long height) {
    Segment segment = manifest.findSegment(height).orElse(null);
    if (segment != null && !segment.hasFile()) {
      throw new DamagedLogException(blockDirectory, height);
    }
    return readFromFile(segment, height);
  }

  Optional<StoredBlock> findBlock(BlockManifest manifest, long height) {
    try {
      return Optional.of(readBlock(manifest, height));
    } catch (DamagedLogException | IndexOutOfBoundsException e) {
      return Optional.empty();
    }
  }

  Optional<StoredBlock> findInFile(Segment file, long height) {
    try {
      return file.containsHeight(height)
          ? Optional.of(readFromFile(file, height))
          : Optional.empty();
    } catch (DamagedLogException e) {
      return Optional.empty();
    }
  }

  /** An archive that cannot be listed counts as absent, so that the other files are maintained. */
  private NavigableSet<Long> listFirstHeights(State state) throws IOException {
    try {
      return getDirectory(state).listFirstIndexes().tailSet(1L, true);
    } catch (IOException e) {
      if (state == State.ONLINE) {
        throw e;
      }
      return new TreeSet<>();
    }
  }

  /** {@code distance} is the number of heights to the next file if that is beside it, or 0. */
  private Segment measureFile(BlockManifest recorded, State state, long height, long distance) {
    SegmentDirectory directory = getDirectory(state);
    Segment known = recorded.segmentByFirstHeight().get(height);
    long entryCount = directory.countOffsetEntries(height);
    try {
      long sizeBytes = directory.getSizeBytes(height);
      if (known != null
          && sizeBytes > 0
          && sizeBytes == known.sizeBytes()
          && height + entryCount - 1 <= known.lastHeight()) {
        return new Segment(height, known.lastHeight(), state, sizeBytes);
      }
      // Scanning an archive of release 0.2.0, which has no offset files, would take hours. A file
      // that is shorter than assumed reads as damaged. A longer one gets an offset file when read.
      boolean endsAtNextFile =
          distance > 0
              && entryCount == 0
              && directory.countOffsetEntries(height + distance) == 0
              && recorded
                  .findSegment(height + distance - 1)
                  .filter(gap -> gap.state() == State.MISSING)
                  .isEmpty();
      long blockCount = endsAtNextFile ? distance : directory.countRecords(height);
      return new Segment(height, height + Math.max(1, blockCount) - 1, state, sizeBytes);
    } catch (IOException reportedByTheReadOfABlock) {
      return known != null && known.state() == state
          ? known
          : new Segment(height, height + Math.max(1, entryCount) - 1, state, 0);
    }
  }

  /** Reads from the tail if {@code file} is null. */
  private StoredBlock readFromFile(@Nullable Segment file, long height) {
    try {
      byte[] payload =
          file == null
              ? tail.read(height)
              : getDirectory(file.state()).read(file.firstHeight(), height);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(payload).newCodedInput();
      input.enableAliasing(true);
      StoredBlock block = StoredBlock.parser().parseFrom(input);
      if (block.getCommitHash().size() != Hash.BYTES) {
        throw new MalformedDataException(
            "commit_hash has " + block.getCommitHash().size() + " bytes");
      }
      return block;
    } catch (MalformedDataException | InvalidProtocolBufferException e) {
      throw tail.describeMalformedRecord(height, e);
    } catch (IOException | UncheckedIOException e) {
      throw new DamagedLogException(blockDirectory, height, "is unreadable: " + e);
    }
  }
}
