package org.wuhollow.bench.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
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

  private final Path file;
  private final ContractDefinition contract;
  private final List<String> functionNames;
  private final OutputStream output;
  private final AtomicLong lastCallId = new AtomicLong();
  private @Nullable IOException failure;
  private boolean isClosed;

  public HistoryWriter(Path file, Hash networkId, ContractDefinition contract) throws IOException {
    this.file = file;
    this.contract = contract;
    functionNames = contract.getFunctionsList().stream().map(FunctionDefinition::getName).toList();
    output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES);
    output.write(MAGIC_AND_VERSION);
    ByteString id = networkId.toByteString();
    writeMessage(HistoryHeader.newBuilder().setNetworkId(id).setContract(contract).build());
    output.flush();
  }

  /** Records a call, given with everything but its function and arguments. */
  public CallHistory recordCall(
      HistoryEvent.Call.Builder call, String function, Map<String, String> arguments) {
    int functionId = functionNames.indexOf(function);
    call.setFunctionId(functionId);
    for (String parameter : contract.getFunctions(functionId).getParameterNamesList()) {
      call.addArguments(arguments.getOrDefault(parameter, ""));
    }
    long callId = lastCallId.incrementAndGet();
    writeMessage(HistoryEvent.newBuilder().setCallId(callId).setCall(call).build());
    return new CallHistory(this, callId);
  }

  /** Keeps a failure for {@link #close}, since the SDK's threads cannot handle it. */
  synchronized void writeMessage(MessageLite message) {
    if (failure == null && !isClosed) {
      try {
        message.writeDelimitedTo(output);
      } catch (IOException e) {
        failure = e;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writeMessage(HistoryEvent.newBuilder().setEnd(true).build());
    isClosed = true;
    try (output) {
      if (failure != null) {
        throw new IOException(
            "history " + file + " is incomplete: " + failure.getMessage(), failure);
      }
    }
  }
}
