package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.testsupport.InMemoryFileSystem;

/**
 * A peer's main disk, and an archive disk that can be unmounted. The indexes have a third one, so
 * that their background threads do not decide which write of the block log fails.
 */
final class SimulatedDisks implements FileSystem {
  static final Path DATA = TestLedger.IN_MEMORY_DIRECTORY;
  static final Path BLOCKS = DATA.resolve("blocks");
  static final Path ARCHIVE = DATA.resolve("archive");

  final InMemoryFileSystem main = new InMemoryFileSystem();
  final InMemoryFileSystem archive = new InMemoryFileSystem();
  final InMemoryFileSystem mountPoint = new InMemoryFileSystem();
  final InMemoryFileSystem indexes = new InMemoryFileSystem();
  volatile boolean isArchiveMounted = true;

  InMemoryFileSystem selectDisk(Path path) {
    if (path.startsWith(ARCHIVE)) {
      return isArchiveMounted ? archive : mountPoint;
    }
    return path.toString().contains("-index") ? indexes : main;
  }

  List<Path> listSegments(Path... directories) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : directories) {
      if (exists(directory)) {
        listNames(directory).stream()
            .filter(name -> name.endsWith(".log"))
            .map(directory::resolve)
            .forEach(files::add);
      }
    }
    files.sort(Comparator.comparing(Path::getFileName));
    return files;
  }

  static long parseFirstHeight(Path segment) {
    return Long.parseLong(segment.getFileName().toString().replace(".log", ""));
  }

  static Path getOffsetFile(Path segment) {
    return Path.of(segment.toString().replace(".log", ".offsets"));
  }

  /** Returns the heights of the intact prefix of a file, without the log's own decoder. */
  List<Long> scanHeights(Path segment) {
    List<Long> heights = new ArrayList<>();
    try {
      ByteBuffer content = ByteBuffer.wrap(readFile(segment));
      content.position(Math.min(Long.BYTES, content.limit()));
      for (long height = parseFirstHeight(segment); content.remaining() >= Long.BYTES; height++) {
        int length = content.getInt();
        int expectedChecksum = content.getInt();
        if (length < 0 || length > content.remaining()) {
          break;
        }
        var checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(12).putLong(height).putInt(length).flip());
        checksum.update(content.slice(content.position(), length));
        if ((int) checksum.getValue() != expectedChecksum) {
          break;
        }
        content.position(content.position() + length);
        heights.add(height);
      }
    } catch (IOException unreadableFile) {
      // It has no intact block.
    }
    return heights;
  }

  byte[] readFile(Path file) throws IOException {
    try (FileHandle handle = openForReading(file)) {
      return handle.readBytes(0, (int) handle.getSize());
    }
  }

  void writeFile(Path file, byte[] content) throws IOException {
    createDirectories(file.getParent());
    deleteIfExists(file);
    try (FileHandle handle = openForWriting(file)) {
      handle.write(0, ByteBuffer.wrap(content));
      handle.sync();
    }
    syncDirectory(file.getParent());
  }

  void deleteFile(Path file) {
    new AtomicFile(this, file).delete();
  }

  @Override
  public FileHandle openForReading(Path file) throws IOException {
    return selectDisk(file).openForReading(file);
  }

  @Override
  public FileHandle openForWriting(Path file) throws IOException {
    return selectDisk(file).openForWriting(file);
  }

  @Override
  public boolean exists(Path path) {
    return selectDisk(path).exists(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    return selectDisk(directory).listNames(directory);
  }

  @Override
  public void createDirectories(Path directory) {
    selectDisk(directory).createDirectories(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    selectDisk(source).rename(source, target);
  }

  @Override
  public void deleteIfExists(Path file) throws IOException {
    selectDisk(file).deleteIfExists(file);
  }

  @Override
  public void deleteRecursively(Path directory) throws IOException {
    selectDisk(directory).deleteRecursively(directory);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    selectDisk(directory).syncDirectory(directory);
  }
}
