package org.wuhollow.transport;

import com.google.common.primitives.Shorts;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.protocol.NetworkHistory;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * The {@code updates.bin} beside a genesis: the configuration updates known so far. It tells a node
 * or client whom to contact and trust when the nodes of the genesis are removed. Each update is
 * verified against its predecessor, so the file may come from anyone.
 */
public final class UpdatesFile {
  public static final String FILE_NAME = "updates.bin";
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_DECOMPRESSED_BYTES = 32 << 20;
  private static final Logger LOG = LoggerFactory.getLogger(UpdatesFile.class);

  private UpdatesFile() {}

  /** Returns the latest configuration that the files in {@code directory} prove. */
  public static NetworkConfiguration readConfiguration(Path directory) throws IOException {
    return applyUpdates(directory, GenesisFile.readConfiguration(directory));
  }

  /** Returns {@code genesis} itself if the file is absent. */
  public static NetworkConfiguration applyUpdates(Path directory, NetworkConfiguration genesis)
      throws IOException {
    try {
      return genesis.applyUpdates(readUpdates(directory));
    } catch (ConfigurationException | InvalidProtocolBufferException e) {
      throw new IOException(
          "%s is damaged or belongs to another network (%s); delete it, or copy it from another member"
              .formatted(directory.resolve(FILE_NAME), e.getMessage()),
          e);
    }
  }

  public static void writeUpdates(Path directory, NetworkConfiguration configuration)
      throws IOException {
    PublicFiles.writeFile(
        directory.resolve(FILE_NAME),
        NetworkHistory.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .addAllUpdates(configuration.listUpdates())
            .build()
            .toByteArray());
  }

  /**
   * Writes the updates of {@code configuration} unless the file has them. A failure is only logged,
   * because the directory may be read-only and the updates can be fetched again.
   */
  public static void recordUpdates(Path directory, NetworkConfiguration configuration) {
    try {
      if (!configuration.isReachedBy(readUpdates(directory))) {
        writeUpdates(directory, configuration);
      }
    } catch (IOException e) {
      LOG.info("Cannot update {}: {}", directory.resolve(FILE_NAME), e.toString());
    }
  }

  /**
   * Returns {@code content} in gzip format, which readers accept from release 0.5.0 on. Each update
   * repeats nearly all of the previous configuration.
   */
  public static byte[] compressContent(byte[] content) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      output.write(decompressContent(content));
    }
    return compressed.toByteArray();
  }

  /** No message starts with gzip's magic number, whose first byte has an invalid wire type. */
  private static byte[] decompressContent(byte[] content) throws InvalidProtocolBufferException {
    if (content.length < 2
        || Shorts.fromBytes(content[1], content[0]) != (short) GZIPInputStream.GZIP_MAGIC) {
      return content;
    }
    try (var input = new GZIPInputStream(new ByteArrayInputStream(content))) {
      byte[] bytes = input.readNBytes(MAX_DECOMPRESSED_BYTES);
      if (input.read() >= 0) {
        throw new IOException("it expands to more than " + MAX_DECOMPRESSED_BYTES + " bytes");
      }
      return bytes;
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  private static List<SignedConfigurationUpdate> readUpdates(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return List.of();
    }
    NetworkHistory history = NetworkHistory.parseFrom(decompressContent(Files.readAllBytes(file)));
    if (history.getFormatVersion() > FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "format_version of " + file, history.getFormatVersion(), FORMAT_VERSION);
    }
    return history.getUpdatesList();
  }
}
