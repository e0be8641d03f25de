package org.wuhollow.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * A file that shows whether its directory is a copy, and when the directory was last in use. It
 * states its own inode and creation time, which a copy changes. Each write makes a new file, so
 * that a backup that is copied over the existing files differs too. A snapshot of the volume keeps
 * both facts, and looks like an outage. Thread-safe, with one writer at a time.
 */
public final class DirectoryStamp {
  public static final String FILE_NAME = "stamp";
  public static final long WRITE_INTERVAL_MS = 5_000;

  /** A longer time without a write can be the age of a restored snapshot. */
  public static final long LONG_OUTAGE_MS = TimeUnit.MINUTES.toMillis(10);

  /** What the file showed when it was opened. */
  public enum Origin {
    ORIGINAL,
    /** Also if the file is damaged. */
    COPY,
    /** The directory is new, or of release 0.4.0 or earlier. */
    UNSTAMPED
  }

  private record Identity(long inode, long creationSeconds, long creationNanos) {
    static Identity of(FileMetadata metadata) {
      Instant time = metadata.creationTime();
      return new Identity(metadata.inode(), time.getEpochSecond(), time.getNano());
    }
  }

  /** {@code continuousSinceMs} is the end of the last long outage. */
  private record Times(long useTimeMs, long continuousSinceMs, long verifiedTimeMs) {
    Times advanceTo(long nowMs, long newVerifiedTimeMs) {
      return new Times(
          nowMs, nowMs - useTimeMs > LONG_OUTAGE_MS ? nowMs : continuousSinceMs, newVerifiedTimeMs);
    }
  }

  private record Content(Identity identity, Times times) {}

  private final FileSystem fileSystem;
  private final AtomicFile file;
  private final Origin origin;
  private volatile Times times;

  private DirectoryStamp(FileSystem fileSystem, Path path, Origin origin, Times times) {
    this.fileSystem = fileSystem;
    this.file = new AtomicFile(fileSystem, path);
    this.origin = origin;
    this.times = times;
  }

  /** Reads the stamp of {@code directory}, and writes nothing. Times are of the wall clock. */
  public static DirectoryStamp open(FileSystem fileSystem, Path directory, long nowMs)
      throws IOException {
    Path path = directory.resolve(FILE_NAME);
    var newTimes = new Times(nowMs, nowMs, 0);
    Content content;
    try {
      content = new AtomicFile(fileSystem, path).read(DirectoryStamp::decodeContent).orElse(null);
    } catch (DamagedFileException e) {
      return new DirectoryStamp(fileSystem, path, Origin.COPY, newTimes);
    }
    if (content == null) {
      return new DirectoryStamp(fileSystem, path, Origin.UNSTAMPED, newTimes);
    }
    return content.identity().equals(Identity.of(fileSystem.readMetadata(path)))
        ? new DirectoryStamp(fileSystem, path, Origin.ORIGINAL, content.times())
        : new DirectoryStamp(fileSystem, path, Origin.COPY, newTimes);
  }

  public Origin getOrigin() {
    return origin;
  }

  /**
   * Returns whether {@code path}, an existing file that its owner overwrites in place, may be a
   * copy. Without a stamp, only a write since the file's creation shows that it is none.
   */
  public boolean isCopy(Path path) throws IOException {
    return origin == Origin.UNSTAMPED
        ? !fileSystem.readMetadata(path).isWrittenAfterCreation()
        : origin == Origin.COPY;
  }

  /** Returns the time of the last write, or without an original stamp that of {@link #open}. */
  public long getUseTimeMs() {
    return times.useTimeMs();
  }

  /** Returns for how long the directory has been in use without a long outage. */
  public long getContinuousMs(long nowMs) {
    return Math.max(0, nowMs - times.advanceTo(nowMs, 0).continuousSinceMs());
  }

  /** Returns the last {@code verifiedTimeMs} of {@link #write}, or 0 for a copy. */
  public long getVerifiedTimeMs() {
    return times.verifiedTimeMs();
  }

  /**
   * Makes the directory an original. The caller must first have dropped, durably, what a copy must
   * not supply.
   *
   * @param verifiedTimeMs when the caller last knew that the directory's data is no old copy; not
   *     positive if never
   */
  public void write(long nowMs, long verifiedTimeMs) {
    Times written = times.advanceTo(nowMs, verifiedTimeMs);
    times = written;
    file.writeWithMetadata(metadata -> encodeContent(Identity.of(metadata), written));
  }

  private static byte[] encodeContent(Identity identity, Times times) {
    return new ByteWriter()
        .writeSvarint(identity.inode())
        .writeSvarint(identity.creationSeconds())
        .writeSvarint(identity.creationNanos())
        .writeSvarint(times.useTimeMs())
        .writeSvarint(times.continuousSinceMs())
        .writeSvarint(times.verifiedTimeMs())
        .toByteArray();
  }

  private static Content decodeContent(byte[] payload) {
    var reader = new ByteReader(payload);
    return new Content(
        new Identity(reader.readSvarint(), reader.readSvarint(), reader.readSvarint()),
        new Times(reader.readSvarint(), reader.readSvarint(), reader.readSvarint()));
  }
}
