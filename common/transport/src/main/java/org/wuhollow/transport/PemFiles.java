package org.wuhollow.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;

/** Reads and writes PEM files that hold private keys. */
public final class PemFiles {
  static final String PRIVATE_KEY = "PRIVATE KEY";
  static final String CERTIFICATE = "CERTIFICATE";

  /** Group 1 is the ID of the writing process. */
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile("\\.key-([0-9]{1,18})-[0-9]+\\.tmp");

  private PemFiles() {}

  /**
   * Returns the contents of one section per entry of {@code expectedTypes}, in that order, and of
   * any further ones of the last type.
   */
  static List<byte[]> readSections(Path file, String... expectedTypes) throws IOException {
    List<byte[]> sections = new ArrayList<>();
    String text = new String(Files.readAllBytes(file), US_ASCII);
    try (PemReader reader = new PemReader(new StringReader(text))) {
      for (String type : expectedTypes) {
        PemObject section = reader.readPemObject();
        if (section == null || !section.getType().equals(type)) {
          throw new IOException("it lacks a PEM section of type " + type);
        }
        sections.add(section.getContent());
      }
      String lastType = expectedTypes[expectedTypes.length - 1];
      for (PemObject section = reader.readPemObject();
          section != null && section.getType().equals(lastType);
          section = reader.readPemObject()) {
        sections.add(section.getContent());
      }
    } catch (IOException | DecoderException e) {
      throw new IOException(file + " is not valid PEM: " + e.getMessage(), e);
    }
    return sections;
  }

  /**
   * Writes {@code file} atomically and durably, with mode 0600.
   *
   * @param mayReplace if false, an existing file causes a {@code FileAlreadyExistsException}
   */
  static void writeSections(Path file, boolean mayReplace, PemObject... sections)
      throws IOException {
    writeBytes(file, mayReplace, encodeSections(sections));
  }

  static byte[] encodeSections(PemObject... sections) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      for (PemObject section : sections) {
        writer.writeObject(section);
      }
    }
    return text.toString().getBytes(US_ASCII);
  }

  /** Creates or replaces {@code file} atomically and durably. A new file has mode 0600. */
  public static void writePrivateFile(Path file, byte[] bytes) throws IOException {
    writeBytes(file, true, bytes);
  }

  /** Creates or replaces {@code target} atomically and durably, also on another file system. */
  public static void copyFile(Path source, Path target) throws IOException {
    writeBytes(target, true, Files.readAllBytes(source));
  }

  static void writeBytes(Path file, boolean mayReplace, byte[] bytes) throws IOException {
    writeBytes(file, mayReplace, bytes, mayReplace ? file : null);
  }

  /** The file gets the owner, group and mode of {@code templateFile}, if that exists. */
  static void writeBytes(Path file, boolean mayReplace, byte[] bytes, @Nullable Path templateFile)
      throws IOException {
    Path directory = PublicFiles.createParentDirectories(file);
    deleteAbandonedFiles(directory);
    // A temporary file is created with mode 0600.
    Path temporaryFile =
        Files.createTempFile(directory, ".key-" + ProcessHandle.current().pid() + "-", ".tmp");
    try {
      Files.write(temporaryFile, bytes);
      if (templateFile != null) {
        // Otherwise a node could not read a file that root has written.
        FileModes.copyOwnerAndPrivateMode(templateFile, temporaryFile);
      }
      PublicFiles.forceToDisk(temporaryFile);
      if (mayReplace) {
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.createLink(file, temporaryFile);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    PublicFiles.forceToDisk(directory);
  }

  /**
   * A killed command can leave a copy of a key, which would stay when that key is moved offline.
   */
  private static void deleteAbandonedFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Matcher name = TEMPORARY_NAME.matcher(file.getFileName().toString());
        if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
          Files.deleteIfExists(file);
        }
      }
    }
  }
}
