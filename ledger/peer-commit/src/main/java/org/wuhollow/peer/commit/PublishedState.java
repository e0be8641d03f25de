package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * The head and the state that readers see, replaced as one. Readers share a store snapshot, which
 * is released when the last of them closes it. One thread publishes; any thread reads.
 */
final class PublishedState {
  private final Consumer<Throwable> onReadError;
  private final AtomicInteger openVersionCount = new AtomicInteger();
  private final CountDownLatch allReleased = new CountDownLatch(1);
  private volatile Version current;
  private volatile boolean isClosed;

  PublishedState(ChainHead head, StateSnapshot snapshot, Consumer<Throwable> onReadError) {
    this.onReadError = onReadError;
    current = new Version(head, snapshot);
  }

  ChainHead getHead() {
    return current.head;
  }

  void publish(ChainHead head, StateSnapshot snapshot) {
    Version previous = current;
    current = new Version(head, snapshot);
    previous.release();
  }

  int countOpenVersions() {
    return openVersionCount.get();
  }

  Lease acquire() {
    // Retaining fails only if a newer version was published meanwhile.
    while (!isClosed) {
      Version version = current;
      if (version.tryRetain()) {
        return new Lease(version);
      }
    }
    throw new IllegalStateException("the ledger is closed");
  }

  /** Refuses new readers, and returns whether the existing ones finished within {@code timeout}. */
  boolean close(Duration timeout) {
    isClosed = true;
    current.release();
    try {
      return allReleased.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return allReleased.getCount() == 0;
    }
  }

  private final class Version {
    private final ChainHead head;
    private final StateSnapshot snapshot;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    Version(ChainHead head, StateSnapshot snapshot) {
      this.head = head;
      this.snapshot = snapshot;
      openVersionCount.incrementAndGet();
    }

    boolean tryRetain() {
      return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
      if (referenceCount.decrementAndGet() == 0) {
        snapshot.close();
        if (openVersionCount.decrementAndGet() == 0) {
          allReleased.countDown();
        }
      }
    }
  }

  /** One reader's hold on a version. It must not be closed while one of its reads runs. */
  final class Lease implements LedgerSnapshot, StateSnapshot {
    private final Version version;
    private volatile boolean isReleased;

    private Lease(Version version) {
      this.version = version;
    }

    @Override
    public long getHeight() {
      return version.head.height();
    }

    @Override
    public NetworkConfiguration getConfiguration() {
      return version.head.configuration();
    }

    @Override
    public @Nullable StateEntry get(ByteString stateKey) {
      return stateKey.isEmpty() ? null : get(new StateKey(stateKey));
    }

    @Override
    public @Nullable StateEntry get(StateKey key) {
      try {
        return getSnapshot().get(key);
      } catch (UncheckedIOException e) {
        throw reportError(e);
      }
    }

    @Override
    public @Nullable StateEntry[] getAll(List<ByteString> stateKeys) {
      try {
        return getSnapshot().getAll(stateKeys);
      } catch (UncheckedIOException e) {
        throw reportError(e);
      }
    }

    @Override
    public void probe(ProbeBatch batch, int startIndex, int endIndex) {
      try {
        getSnapshot().probe(batch, startIndex, endIndex);
      } catch (UncheckedIOException e) {
        throw reportError(e);
      }
    }

    @Override
    public ScanExtent scanMetadata(
        ByteString startKey, ByteString endKey, int rowLimit, ProbeBatch rows) {
      try {
        return getSnapshot().scanMetadata(startKey, endKey, rowLimit, rows);
      } catch (UncheckedIOException e) {
        throw reportError(e);
      }
    }

    @Override
    public List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit) {
      ByteString nonEmptyStartKey =
          startKey.isEmpty() ? ByteString.copyFrom(new byte[1]) : startKey;
      try {
        return getSnapshot().scan(nonEmptyStartKey, endKey, rowLimit);
      } catch (UncheckedIOException e) {
        throw reportError(e);
      }
    }

    @Override
    public long getMinBaseHeight() {
      return getSnapshot().getMinBaseHeight();
    }

    @Override
    public void visitRows(long baseHeight, ByteString startKey, EncodedRowVisitor visitor) {
      try {
        getSnapshot().visitRows(baseHeight, startKey, visitor);
      } catch (UncheckedIOException e) {
        throw reportError(e);
      }
    }

    @Override
    public synchronized void close() {
      if (!isReleased) {
        isReleased = true;
        version.release();
      }
    }

    private StateSnapshot getSnapshot() {
      if (isReleased) {
        throw new IllegalStateException("the snapshot at height " + getHeight() + " is closed");
      }
      return version.snapshot;
    }

    private UncheckedIOException reportError(UncheckedIOException error) {
      onReadError.accept(error);
      return error;
    }
  }
}
