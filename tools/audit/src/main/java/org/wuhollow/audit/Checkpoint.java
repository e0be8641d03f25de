package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.function.Function;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.RecordStream;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.model.ContractInvariants;
import org.wuhollow.audit.secret.AmountsFile;
import org.wuhollow.audit.secret.SecretChecker;
import org.wuhollow.audit.state.RunStore;

/**
 * A directory with the outcome of an audit that passed. {@code checkpoint.bin} names the runs of
 * the state, and holds the rest of the replay. Replacing it switches to a new checkpoint
 * atomically.
 */
final class Checkpoint {
  private static final long MAGIC_AND_VERSION = 0x57484143_00000004L; // "WHAC"

  /** Has no runs of delegations, and ends with a list of the unexpired ones. */
  private static final long MAGIC_AND_VERSION_3 = 0x57484143_00000003L;

  private final Path directory;
  private final Path file;
  private final ByteString networkId;

  private final RunStore store;
  private final RunStore delegationStore;
  private final ContractInvariants invariants;
  private final SecretChecker secrets;

  /** The stores keep their runs in {@code directory}, whose lock the caller holds. */
  Checkpoint(
      Path directory,
      ByteString networkId,
      RunStore store,
      RunStore delegationStore,
      ContractInvariants invariants,
      SecretChecker secrets) {
    this.secrets = secrets;
    this.delegationStore = delegationStore;
    this.store = store;
    this.invariants = invariants;
    this.directory = directory;
    this.file = directory.resolve("checkpoint.bin");
    this.networkId = networkId;
  }

  boolean exists() {
    return Files.exists(file);
  }

  /** Throws an {@link IOException} if the checkpoint is damaged or of another network. */
  Replay loadReplay(
      RunStore.InitialStateLocator locator, Function<ChainPosition, Replay> replayFactory)
      throws IOException {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      BadDataException.require(hasCorrectDigest(), "checkpoint.bin fails its checksum");
      long version = input.readLong();
      BadDataException.require(
          version == MAGIC_AND_VERSION || version == MAGIC_AND_VERSION_3,
          "its format version is not 3 or 4");
      Decoder header = RecordStream.readRecord(input);
      BadDataException.require(
          ByteString.copyFrom(header.readBytes()).equals(networkId),
          "it belongs to another network");
      store.loadRuns(input, locator);
      invariants.loadFrom(input);
      Replay replay = replayFactory.apply(ChainPosition.decode(RecordStream.readRecord(input)));
      replay.loadFrom(input);
      if (version == MAGIC_AND_VERSION_3) {
        replay.getDelegations().loadEntries(input);
      } else {
        delegationStore.loadRuns(input, locator);
      }
      if (hasSecrets(replay)) {
        secrets.loadFrom(input, locator);
      }
      return replay;
    } catch (BadDataException | InvalidPathException | IOException e) {
      throw describeFailure(directory, e);
    }
  }

  static IOException describeFailure(Path directory, Exception cause) {
    return new IOException(
        "cannot use the checkpoint in %s: %s%s; name an empty directory to audit from the genesis"
            .formatted(
                directory,
                cause instanceof EOFException ? "a file is truncated" : cause.getMessage(),
                cause instanceof NoSuchFileException ? " is missing" : ""),
        cause);
  }

  void saveReplay(Replay replay) throws IOException {
    replay.flushChanges();
    Path temporaryFile = directory.resolve("checkpoint.tmp");
    Files.deleteIfExists(temporaryFile);
    try (FileChannel channel =
        FileChannel.open(
            temporaryFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            AmountsFile.PRIVATE_MODE)) {
      var output =
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
      output.writeLong(MAGIC_AND_VERSION);
      RecordStream.writeRecord(output, new FieldWriter().writeBytes(networkId));
      store.saveRuns(output);
      invariants.saveTo(output);
      RecordStream.writeRecord(output, replay.getPosition().encode());
      replay.saveTo(output);
      delegationStore.saveRuns(output);
      if (hasSecrets(replay)) {
        secrets.saveTo(output);
      }
      output.flush();
      try (InputStream written = Files.newInputStream(temporaryFile)) {
        computeDigest(written, channel.size()).writeTo(output);
      }
      output.flush();
      channel.force(/* metaData= */ true);
    }
    syncDirectory();
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    deleteUnusedRuns();
  }

  /** Deletes the runs of earlier checkpoints and interrupted audits. No run may be unsaved. */
  void deleteUnusedRuns() throws IOException {
    syncDirectory();
    store.deleteOtherRuns();
    delegationStore.deleteOtherRuns();
    secrets.getStore().deleteOtherRuns();
  }

  /** Under earlier rules, the checkpoint has no such section, and release 0.3.0 can use it too. */
  private static boolean hasSecrets(Replay replay) {
    return replay.getPosition().epoch().getConfiguration().getRulesVersion()
        >= Secrets.MIN_RULES_VERSION;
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
