package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.BiFunction;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.state.ReplayState;

/**
 * A directory with the outcome of an audit that passed. {@code checkpoint.bin} names a state file,
 * and holds the later changes and the rest of the replay. Replacing it switches to a new checkpoint
 * atomically.
 */
final class Checkpoint {
  private static final long MAGIC_AND_VERSION = 0x57484143_00000002L; // "WHAC"

  /** Opens the state that the genesis names. */
  @FunctionalInterface
  interface InitialStateLoader {
    ReplayState loadInitialState() throws IOException;
  }

  private final Path directory;
  private final Path file;
  private final ByteString networkId;

  /** The state file in the directory, or empty for the initial state of the genesis. */
  private String stateName = "";

  private ByteString stateHash = ByteString.EMPTY;

  Checkpoint(Path directory, ByteString networkId) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.file = directory.resolve("checkpoint.bin");
    this.networkId = networkId;
  }

  boolean exists() {
    return Files.exists(file);
  }

  /** Throws an {@link IOException} if the checkpoint is damaged or of another network. */
  Replay loadReplay(
      InitialStateLoader loader, BiFunction<ChainPosition, ReplayState, Replay> replayFactory)
      throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      BadDataException.require(hasCorrectDigest(), "checkpoint.bin fails its checksum");
      BadDataException.require(
          input.readLong() == MAGIC_AND_VERSION, "its format version is not 2");
      Decoder header = RecordStream.readRecord(input);
      BadDataException.require(
          ByteString.copyFrom(header.readBytes()).equals(networkId),
          "it belongs to another network");
      stateName = header.readText();
      stateHash = ByteString.copyFrom(header.readBytes());
      ReplayState state =
          stateName.isEmpty()
              ? loader.loadInitialState()
              : ReplayState.openCheckpoint(directory.resolve(stateName), stateHash);
      if (input.readBoolean()) {
        state.loadChanges(input);
      }
      Replay replay =
          replayFactory.apply(ChainPosition.decode(RecordStream.readRecord(input)), state);
      replay.loadFrom(input);
      return replay;
    } catch (BadDataException | NoSuchFileException e) {
      throw new IOException(
          "cannot use the checkpoint in %s: %s%s; name an empty directory to audit from the genesis"
              .formatted(
                  directory, e.getMessage(), e instanceof NoSuchFileException ? " is missing" : ""),
          e);
    }
  }

  void saveReplay(Replay replay) throws IOException {
    ReplayState state = replay.getState();
    boolean isIncremental = state.canSaveIncrementally();
    if (!isIncremental) {
      stateName = "state-" + UUID.randomUUID() + ".audit";
      stateHash = state.writeFile(directory.resolve(stateName));
    }
    Path temporaryFile = directory.resolve("checkpoint.tmp");
    Files.deleteIfExists(temporaryFile);
    try (FileChannel channel =
        FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      var output =
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
      output.writeLong(MAGIC_AND_VERSION);
      RecordStream.writeRecord(
          output,
          new FieldWriter()
              .writeBytes(networkId)
              .writeBytes(ByteString.copyFromUtf8(stateName))
              .writeBytes(stateHash));
      output.writeBoolean(isIncremental);
      if (isIncremental) {
        state.saveChanges(output);
      }
      RecordStream.writeRecord(output, replay.getPosition().encode());
      replay.saveTo(output);
      output.flush();
      try (InputStream written = Files.newInputStream(temporaryFile)) {
        computeDigest(written, channel.size()).writeTo(output);
      }
      output.flush();
      channel.force(/* metaData= */ true);
    }
    syncDirectory();
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory();
    try (DirectoryStream<Path> stateFiles = Files.newDirectoryStream(directory, "state-*.audit")) {
      for (Path stateFile : stateFiles) {
        if (!stateFile.endsWith(stateName)) {
          Files.delete(stateFile);
        }
      }
    }
  }

  private void syncDirectory() throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(/* metaData= */ true);
    }
  }

  private boolean hasCorrectDigest() throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return computeDigest(input, Files.size(file) - Digest.BYTES)
          .equals(ByteString.readFrom(input));
    }
  }

  private static ByteString computeDigest(InputStream input, long byteCount) throws IOException {
    Digest digest = new Digest(Digest.AUDIT_CHECKPOINT);
    int bufferBytes = 1 << 16;
    for (long remaining = byteCount; remaining > 0; remaining -= bufferBytes) {
      digest.addRaw(input.readNBytes((int) Math.min(remaining, bufferBytes)));
    }
    return digest.finish();
  }
}
