package org.wuhollow.peer.state;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Keeps the first error of a flush or compaction. RocksDB accepts writes after a compaction has run
 * out of space, until they stall without an error.
 */
final class RocksErrorListener extends AbstractEventListener {
  private final AtomicReference<@Nullable Status> firstError = new AtomicReference<>();

  RocksErrorListener() {
    super(EnabledEventCallback.ON_BACKGROUND_ERROR);
  }

  @Override
  public void onBackgroundError(BackgroundErrorReason reason, Status error) {
    firstError.compareAndSet(null, error);
  }

  void throwFirstError() throws RocksDBException {
    Status error = firstError.get();
    if (error != null) {
      throw new RocksDBException(error);
    }
  }
}
