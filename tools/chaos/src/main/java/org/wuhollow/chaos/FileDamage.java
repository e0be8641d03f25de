package org.wuhollow.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Damage to one file of a stopped node. */
final class FileDamage {
  private static final int SECTOR_BYTES = 512;

  private enum Method {
    FLIP_BIT,
    ZERO_SECTOR,
    TRUNCATE,
    DELETE
  }

  private final Path file;
  private final byte @Nullable [] damaged;
  private final String description;

  private FileDamage(Path file, SplittableRandom random) throws IOException {
    this.file = file;
    byte[] original = Files.readAllBytes(file);
    Method method = Method.values()[random.nextInt(Method.values().length)];
    int offset = random.nextInt(countUsedBytes(original));
    byte[] bytes = Arrays.copyOf(original, method == Method.TRUNCATE ? offset : original.length);
    if (method == Method.FLIP_BIT) {
      bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    } else if (method == Method.ZERO_SECTOR) {
      int start = offset - offset % SECTOR_BYTES;
      Arrays.fill(bytes, start, Math.min(bytes.length, start + SECTOR_BYTES), (byte) 0);
    }
    damaged = method == Method.DELETE ? null : bytes;
    description =
        String.format(
            Locale.ROOT, "%s at byte %d of %d in %s", method, offset, original.length, file);
  }

  /** Returns the files under {@code root} that are not empty, in one list per directory. */
  static List<List<Path>> listFilesByDirectory(Path root) throws IOException {
    Map<Path, List<Path>> filesByDirectory = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      paths
          .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
          .sorted()
          .forEach(
              path ->
                  filesByDirectory
                      .computeIfAbsent(path.getParent(), _ -> new ArrayList<>())
                      .add(path));
    } catch (NoSuchFileException | UncheckedIOException _) {
      // The node has not created the directory yet, or has just deleted a file.
      return List.of();
    }
    return List.copyOf(filesByDirectory.values());
  }

  /** Damages one of the files, with equal odds for each directory. */
  static FileDamage damageFile(List<List<Path>> groups, long seed) throws IOException {
    List<Path> files = groups.get(Math.floorMod(seed, groups.size()));
    var random = new SplittableRandom(seed);
    // A start reads the newest files, so half of the damage goes to the last four.
    int firstIndex = random.nextBoolean() ? Math.max(0, files.size() - 4) : 0;
    var damage = new FileDamage(files.get(random.nextInt(firstIndex, files.size())), random);
    if (damage.damaged == null) {
      Files.delete(damage.file);
    } else {
      Files.write(damage.file, damage.damaged);
    }
    return damage;
  }

  /** Damage to the zeros at the end of a preallocated file would test nothing. */
  private static int countUsedBytes(byte[] content) {
    int length = content.length;
    while (length > 1 && content[length - 1] == 0) {
      length--;
    }
    return length;
  }

  @Override
  public String toString() {
    return description;
  }
}
