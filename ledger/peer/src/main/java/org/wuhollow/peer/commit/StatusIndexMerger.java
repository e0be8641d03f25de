package org.wuhollow.peer.commit;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.wuhollow.storage.FileSystem;

/**
 * Merges adjacent status index files. The result is at least twice as large as any input, so both
 * the number of files and the rewrites of an entry are logarithmic in the length of the ledger.
 */
record StatusIndexMerger(FileSystem fileSystem, Path directory) {
  private static final int MIN_INPUT_COUNT = 4;
  private static final int MAX_INPUT_COUNT = 32;

  /** Bounds the temporary disk space and the memory of a merge: about 800 million entries. */
  private static final long MAX_OUTPUT_BYTES = 8L << 30;

  /** Returns the files to merge next, or none. {@code files} are in the order of their heights. */
  List<StatusIndexFile> selectInputs(List<StatusIndexFile> files) throws IOException {
    long[] sizesBytes = new long[files.size()];
    for (int i = 0; i < sizesBytes.length; i++) {
      try (var reader = new StatusIndexReader(fileSystem, directory, files.get(i))) {
        sizesBytes[i] = reader.getSizeBytes();
      }
    }
    for (int start = 0; start < files.size(); start++) {
      for (int end = findContiguousEnd(files, start); end - start >= MIN_INPUT_COUNT; end--) {
        LongSummaryStatistics sizes = Arrays.stream(sizesBytes, start, end).summaryStatistics();
        if (sizes.getSum() >= 2 * sizes.getMax() && sizes.getSum() <= MAX_OUTPUT_BYTES) {
          return files.subList(start, end);
        }
      }
    }
    return List.of();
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
          .writeFile(
              inputBytes,
              group -> {
                List<ByteBuffer> parts = new ArrayList<>();
                for (StatusIndexReader reader : readers) {
                  parts.addAll(reader.readGroup(group, output.firstHeight()));
                }
                return parts;
              });
    }
    return output;
  }

  private static int findContiguousEnd(List<StatusIndexFile> files, int start) {
    int end = start + 1;
    while (end < Math.min(files.size(), start + MAX_INPUT_COUNT)
        && files.get(end).firstHeight() == files.get(end - 1).lastHeight() + 1
        && files.get(end).lastHeight() - files.get(start).firstHeight()
            < StatusIndexFile.MAX_BLOCK_COUNT) {
      end++;
    }
    return end;
  }
}
