package org.wuhollow.gateway.log;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files access-N.log.0, which is the newest, and up. Each gateway on a directory locks an N.
 */
public final class RotatedFiles implements Consumer<String>, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RotatedFiles.class);
  private static final long MAX_FILE_BYTES = 128 << 20;
  private static final int FILE_COUNT = 8;

  private final FileHandler handler;

  public RotatedFiles(Path directory) throws IOException {
    this(directory, MAX_FILE_BYTES);
  }

  RotatedFiles(Path directory, long maxFileBytes) throws IOException {
    String prefix =
        Files.createDirectories(directory).toAbsolutePath().toString().replace("%", "%%");
    handler =
        new FileHandler(prefix + "/access-%u.log.%g", maxFileBytes, FILE_COUNT, /* append= */ true);
    handler.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord lines) {
            return lines.getMessage();
          }
        });
    handler.setErrorManager(
        new ErrorManager() {
          @Override
          public synchronized void error(String message, Exception cause, int code) {
            LOGGER.error("Cannot write the access log in {}: {}", directory, String.valueOf(cause));
          }
        });
  }

  @Override
  public void accept(String lines) {
    handler.publish(new LogRecord(Level.INFO, lines));
  }

  @Override
  public void close() {
    handler.close();
  }
}
