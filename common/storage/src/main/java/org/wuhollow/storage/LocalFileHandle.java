package org.wuhollow.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * A local file. A {@code FileChannel} closes itself when any caller is interrupted, which would let
 * one cancelled reader fail the log's writer. An asynchronous channel that runs on the calling
 * thread makes the same system calls and ignores interrupts.
 */
final class LocalFileHandle implements FileHandle {
  /** The JDK keeps a direct buffer per thread, as large as that thread's largest transfer. */
  private static final int MAX_TRANSFER_BYTES = 256 * 1024;

  private static final CallingThreadExecutor EXECUTOR = new CallingThreadExecutor();

  private final Path file;
  private final AsynchronousFileChannel channel;

  LocalFileHandle(Path file, Set<? extends OpenOption> options) throws IOException {
    this.file = file;
    this.channel = AsynchronousFileChannel.open(file, options, EXECUTOR);
  }

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public void readFully(long offset, ByteBuffer destination) throws IOException {
    long position = offset;
    while (destination.hasRemaining()) {
      int byteCount = getByteCount(channel.read(sliceTransfer(destination), position));
      if (byteCount < 0) {
        throw new EOFException(file + " ends before offset " + position);
      }
      destination.position(destination.position() + byteCount);
      position += byteCount;
    }
  }

  @Override
  public void write(long offset, ByteBuffer source) throws IOException {
    long position = offset;
    while (source.hasRemaining()) {
      int byteCount = getByteCount(channel.write(sliceTransfer(source), position));
      source.position(source.position() + byteCount);
      position += byteCount;
    }
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    try {
      channel.truncate(sizeBytes);
    } catch (IOException e) {
      throw DiskErrors.attachPath(file, e);
    }
  }

  @Override
  public void sync() throws IOException {
    forceChannel(/* includeMetadata= */ false);
  }

  void syncWithMetadata() throws IOException {
    forceChannel(/* includeMetadata= */ true);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void forceChannel(boolean includeMetadata) throws IOException {
    try {
      channel.force(includeMetadata);
    } catch (IOException e) {
      throw DiskErrors.attachPath(file, e);
    }
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }

  private int getByteCount(Future<Integer> transfer) throws IOException {
    if (transfer.state() == Future.State.FAILED) {
      throw DiskErrors.attachPath(file, transfer.exceptionNow());
    }
    return transfer.resultNow();
  }

  private static final class CallingThreadExecutor extends AbstractExecutorService {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public void shutdown() {}

    @Override
    public List<Runnable> shutdownNow() {
      return List.of();
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
      return false;
    }
  }
}
