package org.wuhollow.bench.history;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryHeader;

/**
 * Writes a history file, as history.proto defines it. Thread-safe. Any prefix of the file is a
 * valid history, so a killed run leaves one that can still be checked.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final byte[] MAGIC_AND_VERSION = {'W', 'H', 'H', 'I', 0, 0, 0, 1};
  private static final int BUFFER_BYTES = 1 << 16;
  private static final long MAX_PENDING_BYTES = 32 << 20;
  private static final long WRITE_INTERVAL_NANOS = 10_000_000;

  private final Path file;
  private final ContractDefinition contract;
  private final List<String> functionNames;
  private final OutputStream output;
  private final CodedOutputStream encoder;
  private final AtomicLong lastCallId = new AtomicLong();

  /** Lock-free, so that a descheduled SDK thread cannot delay the arrivals. */
  private final Queue<MessageLite> pendingMessages = new ConcurrentLinkedQueue<>();

  private final AtomicLong pendingBytes = new AtomicLong();
  private final Thread writerThread;
  private volatile @Nullable IOException failure;
  private volatile boolean isClosed;

  public HistoryWriter(Path file, Hash networkId, ContractDefinition contract) throws IOException {
    this.file = file;
    this.contract = contract;
    functionNames = contract.getFunctionsList().stream().map(FunctionDefinition::getName).toList();
    output = Files.newOutputStream(file);
    encoder = CodedOutputStream.newInstance(output, BUFFER_BYTES);
    encoder.writeRawBytes(MAGIC_AND_VERSION);
    ByteString id = networkId.toByteString();
    writeMessage(HistoryHeader.newBuilder().setNetworkId(id).setContract(contract).build());
    writerThread = Thread.ofPlatform().daemon().name("bench-history").start(this::writeUntilClosed);
  }

  /** Records a call, given with everything but its function and arguments. */
  public CallHistory recordCall(
      HistoryEvent.Call.Builder call, String function, Map<String, String> arguments) {
    return recordCall(call, function, arguments, List.of());
  }

  /** Records an atomic call, with the arguments of its further operations. */
  public CallHistory recordCall(
      HistoryEvent.Call.Builder call,
      String function,
      Map<String, String> arguments,
      List<Map<String, String>> furtherOperations) {
    int functionId = functionNames.indexOf(function);
    call.setFunctionId(functionId);
    for (String parameter : contract.getFunctions(functionId).getParameterNamesList()) {
      call.addArguments(arguments.getOrDefault(parameter, ""));
    }
    for (Map<String, String> further : furtherOperations) {
      call.addFurtherOperationsBuilder()
          .addAllValues(
              Lists.transform(
                  contract.getFunctions(functionId).getParameterNamesList(),
                  parameter -> further.getOrDefault(parameter, "")));
    }
    long callId = lastCallId.incrementAndGet();
    writeMessage(HistoryEvent.newBuilder().setCallId(callId).setCall(call).build());
    return new CallHistory(this, callId);
  }

  /** Queues the message. It waits only while the disk is MAX_PENDING_BYTES behind. */
  void writeMessage(MessageLite message) {
    while (pendingBytes.get() > MAX_PENDING_BYTES && !isClosed) {
      LockSupport.parkNanos(WRITE_INTERVAL_NANOS);
    }
    if (!isClosed) {
      pendingBytes.addAndGet(message.getSerializedSize());
      pendingMessages.add(message);
    }
  }

  /** Keeps a failure for {@link #close}, since the SDK's threads cannot handle it. */
  private void writeUntilClosed() {
    try {
      while (!isClosed) {
        writePendingMessages();
        LockSupport.parkNanos(WRITE_INTERVAL_NANOS);
      }
      writePendingMessages();
      encoder.writeMessageNoTag(HistoryEvent.newBuilder().setEnd(true).build());
      encoder.flush();
    } catch (IOException e) {
      failure = e;
      isClosed = true;
    }
  }

  private void writePendingMessages() throws IOException {
    for (MessageLite message; (message = pendingMessages.poll()) != null; ) {
      encoder.writeMessageNoTag(message);
      pendingBytes.addAndGet(-message.getSerializedSize());
    }
    encoder.flush();
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    try (output) {
      writerThread.join();
      if (failure != null) {
        throw new IOException(
            "history " + file + " is incomplete: " + failure.getMessage(), failure);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("history " + file + " is incomplete: the run was interrupted", e);
    }
  }
}
