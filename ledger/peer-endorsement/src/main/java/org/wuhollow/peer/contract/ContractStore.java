package org.wuhollow.peer.contract;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import org.wuhollow.contract.Contract;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.transport.PublicFiles;

/** The JARs that a peer's admin has installed, each named after its SHA-256. */
public final class ContractStore {
  private static final long MAX_JAR_BYTES = 64 << 20;
  private static final int MAX_ANNOTATION_BYTES = 256 << 10;
  private static final String SERVICE_ENTRY = "META-INF/services/" + Contract.class.getName();

  private final Path directory;

  public ContractStore(NodeDirectory node) {
    this.directory = node.path().resolve("contracts");
  }

  /** Returns the hash of {@code jarFile} if it declares a contract. Runs none of its code. */
  public static Hash checkJar(Path jarFile) throws IOException {
    long size = Files.size(jarFile);
    if (size > MAX_JAR_BYTES) {
      throw new IOException(
          String.format(
              Locale.ROOT, "%s has %d bytes; the limit is %d", jarFile, size, MAX_JAR_BYTES));
    }
    try (JarFile jar = new JarFile(jarFile.toFile())) {
      if (jar.getEntry(SERVICE_ENTRY) == null) {
        throw new IOException(
            "%s lacks %s, which must name the contract's class".formatted(jarFile, SERVICE_ENTRY));
      }
    } catch (ZipException e) {
      throw new IOException(jarFile + " is not a JAR: " + e.getMessage(), e);
    }
    return computeHash(jarFile);
  }

  private static Hash computeHash(Path jarFile) throws IOException {
    return Hash.fromBytes(MoreFiles.asByteSource(jarFile).hash(Hashing.sha256()).asBytes());
  }

  /** Copies {@code jarFile} atomically, so a running peer can use it at once. */
  public Hash installJar(Path jarFile) throws IOException {
    Hash hash = checkJar(jarFile);
    PublicFiles.writeFile(getFile(hash), output -> Files.copy(jarFile, output));
    return hash;
  }

  /** Omits a JAR whose content does not have the hash in its name. */
  public List<Hash> listHashes() throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    List<Hash> namedHashes;
    try (Stream<Path> files = Files.list(directory)) {
      namedHashes =
          files
              .map(file -> String.valueOf(file.getFileName()))
              .filter(name -> name.matches("[0-9a-f]{64}\\.jar"))
              .sorted()
              .map(name -> Hash.fromHex(name.replace(".jar", "")))
              .toList();
    }
    List<Hash> intactHashes = new ArrayList<>();
    for (Hash hash : namedHashes) {
      if (computeHash(getFile(hash)).equals(hash)) {
        intactHashes.add(hash);
      }
    }
    return intactHashes;
  }

  /** Returns the JAR's YAML file for the gateway's OpenAPI document, or "" if it has none. */
  public String readApiAnnotations(Hash hash, String contractName) throws IOException {
    try (JarFile jar = new JarFile(verifyJar(hash).toFile())) {
      ZipEntry entry = jar.getEntry("META-INF/wuhollow/api/" + contractName + ".yaml");
      if (entry == null) {
        return "";
      }
      byte[] content = jar.getInputStream(entry).readNBytes(MAX_ANNOTATION_BYTES + 1);
      if (content.length > MAX_ANNOTATION_BYTES) {
        throw new IOException(
            entry.getName() + " exceeds the limit of " + MAX_ANNOTATION_BYTES + " bytes");
      }
      return new String(content, StandardCharsets.UTF_8);
    }
  }

  /** Returns the file with {@code hash}, after checking its contents. */
  Path verifyJar(Hash hash) throws IOException {
    Path file = getFile(hash);
    if (!Files.exists(file)) {
      throw new IOException(
          "JAR " + hash.toHex() + " is not installed; its admin must run 'contract install'");
    }
    if (!checkJar(file).equals(hash)) {
      throw new IOException(
          "JAR " + hash.toHex() + " is damaged; its admin must repeat 'contract install'");
    }
    return file;
  }

  private Path getFile(Hash hash) {
    return directory.resolve(hash.toHex() + ".jar");
  }
}
