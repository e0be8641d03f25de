package org.wuhollow.gateway;

import com.google.protobuf.ByteString;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Supplies the TLS context of the last certificate and key that fitted each other. */
final class CertificateReloader implements Supplier<SslContext>, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CertificateReloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final TlsFiles files;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("certificate-reloader").daemon().factory());
  private ByteString loadedContent;
  private volatile SslContext context;

  CertificateReloader(TlsFiles files) throws IOException {
    this.files = files;
    loadedContent = readContent(files);
    context = files.createContext();
    var _ =
        executor.scheduleWithFixedDelay(
            this::reloadChangedFiles,
            POLL_INTERVAL.toMillis(),
            POLL_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  @Override
  public SslContext get() {
    return context;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** It compares contents, since a swapped link or a restored file can keep its time. */
  private void reloadChangedFiles() {
    try {
      ByteString content = readContent(files);
      if (!content.equals(loadedContent)) {
        context = files.createContext();
        loadedContent = content;
        LOGGER.info("Loaded the new certificate in {}", files.certificateFile());
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("The previous certificate stays in use: {}", e.toString());
    }
  }

  private static ByteString readContent(TlsFiles files) throws IOException {
    return ByteString.copyFrom(Files.readAllBytes(files.certificateFile()))
        .concat(ByteString.copyFrom(Files.readAllBytes(files.keyFile())));
  }
}
