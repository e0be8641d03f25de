package org.wuhollow.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;

/**
 * The active and waiting admin keys of a directory. Peers require a rotated key from its update's
 * block on, but a command activates its file only later. Thread-safe.
 */
final class AdminKeyFiles {
  private static final Logger LOG = LoggerFactory.getLogger(AdminKeyFiles.class);

  /** Keeps a directory without a listed key from being read for each signature. */
  private static final long MISS_CACHE_NANOS = Duration.ofMillis(10).toNanos();

  private final OrganizationDirectory directory;
  private SigningKey selectedKey;
  private List<ByteString> missingKeys = List.of();
  private long missTimeNanos;

  AdminKeyFiles(OrganizationDirectory directory, SigningKey activeKey) {
    this.directory = directory;
    this.selectedKey = activeKey;
  }

  /** Returns a key of {@code listedKeys}, or the last selected key if the directory has none. */
  synchronized SigningKey selectKey(List<ByteString> listedKeys) {
    if (listedKeys.contains(selectedKey.getVerifyingKey().getBytes())
        || (listedKeys.equals(missingKeys)
            && System.nanoTime() - missTimeNanos < MISS_CACHE_NANOS)) {
      return selectedKey;
    }
    for (SigningKey key : readKeys()) {
      if (listedKeys.contains(key.getVerifyingKey().getBytes())) {
        selectedKey = key;
        return key;
      }
    }
    missingKeys = listedKeys;
    missTimeNanos = System.nanoTime();
    return selectedKey;
  }

  /** An activation writes the active file before it deletes the waiting one, so that comes last. */
  List<SigningKey> readKeys() {
    List<Path> files = new ArrayList<>();
    try {
      files.addAll(directory.listWaitingFiles(OrganizationDirectory.ADMIN_KEY_FILE));
    } catch (IOException e) {
      LOG.debug("Cannot list the waiting admin keys of {}", directory.getPath(), e);
    }
    files.add(directory.getPath().resolve(OrganizationDirectory.ADMIN_KEY_FILE));
    List<SigningKey> keys = new ArrayList<>();
    for (Path file : files) {
      try {
        keys.add(SigningKeyFiles.readKey(file));
      } catch (IOException e) {
        LOG.debug("Cannot read the admin key {}", file, e);
      }
    }
    return keys;
  }
}
