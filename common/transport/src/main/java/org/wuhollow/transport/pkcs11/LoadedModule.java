package org.wuhollow.transport.pkcs11;

import static org.xipki.pkcs11.wrapper.PKCS11Constants.CKR_CRYPTOKI_ALREADY_INITIALIZED;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.xipki.pkcs11.wrapper.PKCS11Exception;
import org.xipki.pkcs11.wrapper.PKCS11Module;
import org.xipki.pkcs11.wrapper.StaticLogger;

/**
 * A PKCS #11 library. Many read their tokens only when they are initialized, so a token that has
 * returned needs a restart of the module. That ends the sessions of all its tokens. Thread-safe.
 */
final class LoadedModule {
  /** An absent token must not make the module's other tokens log in for each signature. */
  private static final Duration MIN_RESTART_INTERVAL = Duration.ofSeconds(2);

  private static final Map<String, LoadedModule> MODULES_BY_PATH = new HashMap<>();

  private final PKCS11Module module;
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  /** False if the application uses the module too, or two paths name one library. */
  private final boolean isOwned;

  private boolean isInitialized = true;
  private volatile boolean hasFailed;
  private long restartNanos = System.nanoTime() - MIN_RESTART_INTERVAL.toNanos();
  private int restartCount;

  private LoadedModule(PKCS11Module module, boolean isOwned) {
    this.module = module;
    this.isOwned = isOwned;
  }

  static synchronized LoadedModule loadModule(String path) throws PKCS11Exception, IOException {
    LoadedModule loaded = MODULES_BY_PATH.get(path);
    if (loaded == null) {
      StaticLogger.setLogger(new WrapperLogger());
      PKCS11Module module = PKCS11Module.getInstance(path);
      boolean isOwned = true;
      try {
        module.initialize();
      } catch (PKCS11Exception e) {
        if (e.getErrorCode() != CKR_CRYPTOKI_ALREADY_INITIALIZED) {
          throw e;
        }
        isOwned = false;
      }
      loaded = new LoadedModule(module, isOwned);
      MODULES_BY_PATH.put(path, loaded);
    }
    return loaded;
  }

  PKCS11Module getModule() {
    return module;
  }

  /** Every call into the module holds this lock, since a restart frees the module's memory. */
  Lock getCallLock() {
    return lock.readLock();
  }

  /** After a restart, the handle of an earlier session can name another token's session. */
  int getRestartCount() {
    return restartCount;
  }

  void recordFailure() {
    hasFailed = true;
  }

  /** The caller must not hold the call lock. */
  void restartIfFailed() throws PKCS11Exception {
    if (!hasFailed || !isOwned) {
      return;
    }
    lock.writeLock().lock();
    try {
      if (hasFailed && System.nanoTime() - restartNanos >= MIN_RESTART_INTERVAL.toNanos()) {
        restartNanos = System.nanoTime();
        restartCount++;
        if (isInitialized) {
          isInitialized = false;
          module.finalize(null);
        }
        module.initialize();
        isInitialized = true;
        hasFailed = false;
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
