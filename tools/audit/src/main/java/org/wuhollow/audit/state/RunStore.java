package org.wuhollow.audit.state;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;

/**
 * The part of a replay's state that is on disk. Each run is more than twice as large as the next
 * newer one, so their number and the rewrites of each row are logarithmic. Several threads may read
 * it while none changes it.
 */
public final class RunStore implements Closeable {
  private static final int GROWTH_FACTOR = 2;

  /** Finds the state file that the genesis names. */
  @FunctionalInterface
  public interface InitialStateLocator {
    Path findInitialState() throws IOException;
  }

  /** Null if the runs are temporary files. */
  private final @Nullable Path directory;

  private final String filePrefix;

  /** Newest first. */
  private final List<StateRun> runs = new ArrayList<>();

  /** The files that a checkpoint on disk may name. */
  private final Set<Path> savedFiles = new HashSet<>();

  /** Without a checkpoint's {@code directory}, no file outlives the process. */
  public RunStore(@Nullable Path directory) {
    this(directory, "state-");
  }

  /** Stores that share a {@code directory} need different values of {@code filePrefix}. */
  public RunStore(@Nullable Path directory, String filePrefix) {
    this.directory = directory;
    this.filePrefix = filePrefix;
  }

  /**
   * Starts an empty store from an initial state file, which it reads but does not copy.
   *
   * @throws BadDataException if the file is malformed or does not have {@code expectedHash}
   */
  public void addInitialState(Path stateFile, ByteString expectedHash) throws IOException {
    PageFile rowFile = PageFile.open(stateFile);
    try {
      writeRun(rowFile, writer -> StateFile.indexFile(rowFile, expectedHash, writer))
          .ifPresent(runs::add);
    } finally {
      if (runs.isEmpty()) {
        rowFile.close();
      }
    }
  }

  /** Makes the runs durable, and writes their names and roots. */
  public void saveRuns(DataOutputStream output) throws IOException {
    output.writeInt(runs.size());
    for (StateRun run : runs) {
      if (savedFiles.add(run.getPath())) {
        run.syncFile();
      }
      output.writeUTF(String.valueOf(run.getPath().getFileName()));
      output.writeBoolean(run.isInitialState());
      RecordStream.writeRecord(output, run.getRoot().encodeTo(new FieldWriter()));
    }
  }

  /** Starts an empty store from the output of {@link #saveRuns}. */
  public void loadRuns(DataInputStream input, InitialStateLocator locator) throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      Path path = Objects.requireNonNull(directory).resolve(input.readUTF());
      Path initialState = input.readBoolean() ? locator.findInitialState() : null;
      StateRun.Root root = StateRun.Root.decode(RecordStream.readRecord(input));
      savedFiles.add(path);
      PageFile file = PageFile.open(path);
      runs.add(new StateRun(file, initialState == null ? file : PageFile.open(initialState), root));
      runs.getLast().checkRoot();
    }
  }

  /** Call it only while the durable checkpoint names exactly this store's runs. */
  public void deleteOtherRuns() throws IOException {
    savedFiles.retainAll(runs.stream().map(StateRun::getPath).toList());
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Objects.requireNonNull(directory), filePrefix + "*.audit")) {
      for (Path file : files) {
        deleteUnlessSaved(file);
      }
    }
  }

  @Override
  public void close() throws IOException {
    removeRuns(runs);
  }

  /** Returns null, or a deletion, if the key does not exist. */
  @Nullable StateValue findValue(byte[] key) {
    for (StateRun run : runs) {
      StateValue value = run.findValue(key);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** The cursor includes deletions. */
  RowCursor createCursor(byte[] startKey) {
    return mergeRuns(runs, startKey);
  }

  List<byte[]> listBoundaryKeys(int maxCount) {
    return runs.isEmpty() ? List.of() : runs.getLast().listBoundaryKeys(maxCount);
  }

  /**
   * Writes one run with {@code changes}, of about {@code sizeBytes}, and the runs of a similar
   * size.
   */
  void addChanges(RowCursor changes, long sizeBytes) throws IOException {
    int inputCount = 0;
    for (long totalBytes = sizeBytes;
        inputCount < runs.size()
            && runs.get(inputCount).getSizeBytes() <= GROWTH_FACTOR * totalBytes;
        inputCount++) {
      totalBytes += runs.get(inputCount).getSizeBytes();
    }
    List<StateRun> inputs = runs.subList(0, inputCount);
    boolean needsDeletions = inputCount < runs.size();
    RowCursor rows = RowCursor.merge(changes, mergeRuns(inputs, new byte[0]));
    Optional<StateRun> output =
        writeRun(
            null,
            writer -> {
              for (StateRow row = rows.readRow(); row != null; row = rows.readRow()) {
                if (needsDeletions || !row.isDeletion()) {
                  writer.addRow(row);
                }
              }
            });
    removeRuns(inputs);
    output.ifPresent(runs::addFirst);
  }

  @FunctionalInterface
  private interface RunContent {
    void writeTo(RunWriter writer) throws IOException;
  }

  private Optional<StateRun> writeRun(@Nullable PageFile rowFile, RunContent content)
      throws IOException {
    PageFile file = createFile();
    Optional<StateRun.Root> root = Optional.empty();
    try {
      var writer = new RunWriter(file);
      content.writeTo(writer);
      root = writer.finishRun();
    } catch (IOException e) {
      throw new IOException("cannot write " + file.path() + ": " + e.getMessage(), e);
    } finally {
      if (root.isEmpty()) {
        file.close();
        Files.deleteIfExists(file.path());
      }
    }
    return root.map(
        written -> new StateRun(file, Objects.requireNonNullElse(rowFile, file), written));
  }

  private PageFile createFile() throws IOException {
    Set<StandardOpenOption> options = EnumSet.of(StandardOpenOption.READ, StandardOpenOption.WRITE);
    Path path;
    if (directory == null) {
      path = Files.createTempFile(filePrefix, ".audit");
      options.add(StandardOpenOption.DELETE_ON_CLOSE);
    } else {
      path = Files.createTempFile(directory, filePrefix, ".audit");
    }
    return new PageFile(path, FileChannel.open(path, options));
  }

  private void removeRuns(List<StateRun> sublist) throws IOException {
    for (StateRun run : sublist) {
      run.close();
      deleteUnlessSaved(run.getPath());
    }
    sublist.clear();
  }

  private void deleteUnlessSaved(Path file) throws IOException {
    if (!savedFiles.contains(file)) {
      Files.deleteIfExists(file);
    }
  }

  /** The oldest run has most rows, so they pass through the fewest merges. */
  private static RowCursor mergeRuns(List<StateRun> runs, byte[] startKey) {
    return runs.stream()
        .map(run -> run.createCursor(startKey))
        .reduce(RowCursor::merge)
        .orElse(RowCursor.EMPTY);
  }
}
