package org.wuhollow.system.formats;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZInputStream;
import org.tukaani.xz.XZOutputStream;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.StateStores;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.LedgerSettings;
import org.wuhollow.storage.LocalFileSystem;

/** An unpacked fixture: a stopped network, a backup, a proof, and what they must contain. */
record Fixture(Path path) {
  /** Relative to the module, which is the working directory of its tests. */
  static final Path ARCHIVE_DIRECTORY = Path.of("src/test/fixtures");

  static final String REJECTED_REFERENCE = "rejected";
  static final String CANCELLED_REFERENCE = "cancelled";
  static final String BANK = "bank1";
  static final String SORTED_RUNS_PEER = "bank1-peer1";

  /** Used RocksDB in release 0.1.0. */
  static final String ROCKSDB_PEER = "trader1-peer1";

  static final String ARCHIVING_PEER = "warehouse1-peer1";

  /** What the release that wrote the fixture reported. */
  record Expectation(
      long height,
      String commitHash,
      SortedMap<String, Long> flagCounts,
      String firstDepositId,
      int depositCount,
      String holdings) {}

  static List<Path> listArchives() throws IOException {
    try (Stream<Path> files = Files.list(ARCHIVE_DIRECTORY)) {
      return files.filter(file -> file.toString().endsWith(".zip.xz")).sorted().toList();
    }
  }

  static Fixture unpackArchive(Path archive, Path directory) throws IOException {
    try (var zip = new ZipInputStream(new XZInputStream(Files.newInputStream(archive)))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
    return new Fixture(directory);
  }

  void writeArchive(Path archive) throws IOException {
    try (var zip =
        new ZipOutputStream(
            new XZOutputStream(Files.newOutputStream(archive), new LZMA2Options()))) {
      // XZ compresses across files, and all nodes hold the same blocks.
      zip.setLevel(Deflater.NO_COMPRESSION);
      for (Path file : listFiles(path)) {
        // RocksDB's unpacked library and its log are no stored data.
        if (file.toString().endsWith(".so") || file.endsWith("LOG")) {
          continue;
        }
        zip.putNextEntry(new ZipEntry(path.relativize(file).toString()));
        Files.copy(file, zip);
      }
    }
  }

  static void copyFiles(Path source, Path target) throws IOException {
    for (Path file : listFiles(source)) {
      Path copy = target.resolve(source.relativize(file).toString());
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
  }

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  ClusterDirectory getCluster() {
    return new ClusterDirectory(path.resolve("network"));
  }

  Path getBackupDirectory() {
    return path.resolve("backup");
  }

  Path getProofFile() {
    return path.resolve("deposit.proof");
  }

  Expectation readExpectation() throws IOException {
    return new ObjectMapper().readValue(path.resolve("expected.json").toFile(), Expectation.class);
  }

  void writeExpectation(Expectation expectation) throws IOException {
    new ObjectMapper().writeValue(path.resolve("expected.json").toFile(), expectation);
  }

  /** Returns what opens the ledger of a stopped peer. */
  LedgerEnvironment createLedgerEnvironment(String peerName) throws IOException {
    NodeDirectory peer = getCluster().getNode(peerName);
    return new LedgerEnvironment(
        LocalFileSystem.INSTANCE,
        peer.getDataDirectory(),
        peer.getInitialStateFile(),
        peer.loadGenesisConfiguration(),
        StateStores.createFactory(LocalFileSystem.INSTANCE, peer, 64 << 20),
        LedgerSettings.forMachine(2, 256 << 20, peer.loadSettings().getLogSegmentBytes()),
        new SimpleMeterRegistry(),
        // The failing call throws the same error.
        _ -> {});
  }
}
