package org.wuhollow.node;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.UpdatesFile;

/**
 * Completes a writable directory with symbolic links to a read-only configuration directory. The
 * result is an ordinary node or organization directory, so no other code knows of the two parts.
 */
public final class ConfigurationLinks {
  private static final String DATA_NAME = "data";

  /** What a running program writes. */
  private static final Set<String> STATE_NAMES =
      Set.of(
          DATA_NAME,
          "logs",
          "warm-up",
          "aot-cache",
          "node.pid",
          "member.lock",
          UpdatesFile.FILE_NAME);

  private ConfigurationLinks() {}

  /** Creates {@code directory} if needed. It replaces no file, and can be repeated. */
  public static void linkEntries(Path configurationDirectory, Path directory) throws IOException {
    // Not the real path: an orchestrator updates the files by replacing a link on the way to them.
    Path source = configurationDirectory.toAbsolutePath().normalize();
    NetworkConfiguration provided = UpdatesFile.readConfiguration(source);
    if (Files.exists(directory) && Files.isSameFile(source, directory)) {
      throw new IOException("--config-dir and --dir must differ, but both are " + source);
    }
    refuseLedgerData(source, directory);
    LocalFileSystem.INSTANCE.createDirectories(directory);
    // Read before anything is linked, so that the state of another network is left as it is.
    NetworkConfiguration known =
        UpdatesFile.applyUpdates(directory, GenesisFile.readConfiguration(source));
    deleteDanglingLinks(source, directory);
    for (String name : listNames(source)) {
      // The names of Kubernetes's own entries in a volume start with "..".
      if (!name.startsWith(".") && !STATE_NAMES.contains(name)) {
        createLink(directory.resolve(name), source.resolve(name));
      }
    }
    if (provided.getNumber() > known.getNumber()) {
      UpdatesFile.writeUpdates(directory, provided);
    }
  }

  /** A node that ignored this data would act like one that has lost its disk. */
  private static void refuseLedgerData(Path source, Path directory) throws IOException {
    Path data = source.resolve(DATA_NAME);
    if (Files.isDirectory(data) && !listNames(data).isEmpty()) {
      throw new IOException(
          "--config-dir holds ledger data; move %s to %s"
              .formatted(data, directory.resolve(DATA_NAME)));
    }
  }

  private static void deleteDanglingLinks(Path source, Path directory) throws IOException {
    for (String name : listNames(directory)) {
      Path link = directory.resolve(name);
      if (isLinkTo(link, source.resolve(name)) && Files.notExists(link)) {
        Files.deleteIfExists(link);
      }
    }
  }

  private static void createLink(Path link, Path target) throws IOException {
    try {
      Files.createSymbolicLink(link, target);
    } catch (FileAlreadyExistsException e) {
      // A peer can have downloaded its own copy, which the genesis identifies by its hash.
      boolean isInitialState = link.endsWith(NodeDirectory.INITIAL_STATE_FILE_NAME);
      if (!isInitialState && !isLinkTo(link, target)) {
        throw new IOException(
            "%s exists and is not a link to %s; move one of the two away".formatted(link, target),
            e);
      }
    }
  }

  private static boolean isLinkTo(Path link, Path target) throws IOException {
    return Files.isSymbolicLink(link) && Files.readSymbolicLink(link).equals(target);
  }

  private static List<String> listNames(Path directory) throws IOException {
    return LocalFileSystem.INSTANCE.listNames(directory);
  }
}
