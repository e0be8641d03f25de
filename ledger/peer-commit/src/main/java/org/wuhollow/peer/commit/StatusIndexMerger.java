package org.wuhollow.peer.commit;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.MergePolicy;

/** Merges adjacent status index files. */
record StatusIndexMerger(FileSystem fileSystem, Path directory) {

  private static final int MAX_INPUT_COUNT = 32;

  /** Bounds the temporary disk space and the memory of a merge: about 800 million entries. */
  private static final long MAX_OUTPUT_BYTES = 8L << 30;

  private static final MergePolicy POLICY =
      new MergePolicy(/* minInputCount= */ 4, /* growthFactor= */ 2, MAX_OUTPUT_BYTES);

  /** Returns the files to merge next, or none. {@code files} are in the order of their heights. */
  List<StatusIndexFile> selectInputs(List<StatusIndexFile> files) throws IOException {
    Map<StatusIndexFile, Long> sizeBytesByFile = new HashMap<>();
    for (StatusIndexFile file : files) {
      try (var reader = new StatusIndexReader(fileSystem, directory, file)) {
        sizeBytesByFile.put(file, reader.getSizeBytes());
      }
    }
    return POLICY.selectInputs(
        files,
        file -> Objects.requireNonNull(sizeBytesByFile.get(file)),
        StatusIndexMerger::isMergeable);
  }

  /** Leaves the inputs in place. */
  StatusIndexFile mergeFiles(List<StatusIndexFile> inputs) throws IOException {
    var output =
        new StatusIndexFile(inputs.getFirst().firstHeight(), inputs.getLast().lastHeight());
    try (Closer closer = Closer.create()) {
      List<StatusIndexReader> readers = new ArrayList<>();
      long inputBytes = 0;
      for (StatusIndexFile input : inputs) {
        readers.add(closer.register(new StatusIndexReader(fileSystem, directory, input)));
        inputBytes += readers.getLast().getSizeBytes();
      }
      new StatusIndexWriter(fileSystem, directory, output)
          .writeFile(inputBytes, new PacedGroupSource(readers, output.firstHeight()));
    }
    return output;
  }

  /** Pauses between groups, since a merge at full speed takes a core from validation. */
  private static final class PacedGroupSource implements StatusIndexWriter.GroupSource {
    private final Throttle throttle = new Throttle(/* coreFraction= */ 0.1, Long.MAX_VALUE);
    private final List<StatusIndexReader> readers;
    private final long firstHeight;
    private long startNanos = System.nanoTime();

    PacedGroupSource(List<StatusIndexReader> readers, long firstHeight) {
      this.firstHeight = firstHeight;
      this.readers = readers;
    }

    @Override
    public List<ByteBuffer> readGroup(int group) throws IOException {
      try {
        throttle.pauseAfter(startNanos, 0);
      } catch (InterruptedException e) {
        // The index is closing, so the merge ends without further pauses.
        Thread.currentThread().interrupt();
      }
      startNanos = System.nanoTime();
      List<ByteBuffer> parts = new ArrayList<>();
      for (StatusIndexReader reader : readers) {
        parts.addAll(reader.readGroup(group, firstHeight));
      }
      return parts;
    }
  }

  private static boolean isMergeable(List<StatusIndexFile> files) {
    return files.size() <= MAX_INPUT_COUNT
        && files.getLast().lastHeight() - files.getFirst().firstHeight()
            < StatusIndexFile.MAX_BLOCK_COUNT
        && IntStream.range(1, files.size())
            .allMatch(i -> files.get(i).firstHeight() == files.get(i - 1).lastHeight() + 1);
  }
}
