package org.wuhollow.node;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.transport.EncryptionKeyFiles;

/**
 * The private encryption keys in a peer's directory. It loads new files while the peer runs, and
 * never drops a key. Thread-safe.
 */
public final class EncryptionKeyStore {
  private static final Logger LOG = LoggerFactory.getLogger(EncryptionKeyStore.class);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final Map<ByteString, EncryptionKey> keysByPublicKey = new LinkedHashMap<>();
  private final Map<Integer, Keyring> keyringsByOrganization = new ConcurrentHashMap<>();
  private final Map<Path, FileTime> loadedFileTimes = new HashMap<>();
  private final Set<Path> unreadablePaths = new HashSet<>();

  EncryptionKeyStore(Path directory) {
    this.directory = directory;
    reloadKeys();
  }

  public static String describeMissingKeys(List<Integer> keyNumbers) {
    return "the peer lacks its organization's private encryption keys %s; copy %s from the member's directory or key backup"
        .formatted(keyNumbers, EncryptionKeyFiles.SUBDIRECTORY);
  }

  /** Loads the new files, and returns the public keys of all loaded keys. */
  public synchronized List<ByteString> reloadKeys() {
    try {
      EncryptionKeyFiles.listFiles(directory).forEach(this::loadFile);
    } catch (IOException | UncheckedIOException e) {
      logFirstFailure(directory, e);
    }
    return List.copyOf(keysByPublicKey.keySet());
  }

  /** A peer learns its organization's ID only from a configuration that lists the peer. */
  Keyring getKeyring(int organizationId) {
    Keyring keyring = keyringsByOrganization.get(organizationId);
    return keyring != null ? keyring : createKeyring(organizationId);
  }

  /** Calls {@link #reloadKeys} periodically, until the result is closed. */
  AutoCloseable startReloading() {
    return Thread.ofVirtual().name("encryption-keys").start(this::reloadUntilInterrupted)
        ::interrupt;
  }

  private synchronized Keyring createKeyring(int organizationId) {
    return keyringsByOrganization.computeIfAbsent(
        organizationId, id -> new Keyring(id, keysByPublicKey.values()));
  }

  private void reloadUntilInterrupted() {
    try {
      while (true) {
        Thread.sleep(RELOAD_INTERVAL);
        reloadKeys();
      }
    } catch (InterruptedException e) {
      // The node is stopping.
    }
  }

  /** A file that is damaged, or still being copied, must not keep the other keys from loading. */
  private void loadFile(Path file) {
    try {
      FileTime time = Files.getLastModifiedTime(file);
      if (!time.equals(loadedFileTimes.get(file))) {
        EncryptionKey key = EncryptionKeyFiles.readKey(file);
        keysByPublicKey.put(key.getPublicKey(), key);
        keyringsByOrganization.values().forEach(keyring -> keyring.addKey(key));
        loadedFileTimes.put(file, time);
      }
    } catch (IOException e) {
      logFirstFailure(file, e);
    }
  }

  private void logFirstFailure(Path path, Exception failure) {
    if (unreadablePaths.add(path)) {
      LOG.warn("Cannot load an encryption key: {}", FailureText.describeFailure(failure));
    }
  }
}
