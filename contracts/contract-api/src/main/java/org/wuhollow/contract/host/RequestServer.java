package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.SecretReader;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.StateReader;

/** The peer's end of one call's {@link CallChannel}. It trusts nothing that it reads. */
final class RequestServer {
  private static final int MAX_KEY_BYTES = 512;

  /** A callback can send a request with callbacks. This bounds the recursion of the peer. */
  private static final int MAX_CALLBACK_DEPTH = 8;

  /** Leaves the peer's method whose callback has failed. The child has the exception. */
  private static final class CallbackException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final MessageReader reader;
  private final MessageWriter writer;
  private final Invocation invocation;
  private final StateReader state;
  private final @Nullable ReportSource source;
  private int callbackDepth;
  private @Nullable IOException callbackStreamFailure;
  private @Nullable RuntimeException failure;

  RequestServer(
      MessageReader reader,
      MessageWriter writer,
      Invocation invocation,
      StateReader state,
      @Nullable ReportSource source) {
    this.reader = reader;
    this.writer = writer;
    this.invocation = invocation;
    this.state = state;
    this.source = source;
  }

  /** Returns the first exception of the peer that was no rejection. It overrides any result. */
  @Nullable RuntimeException getFailure() {
    return failure;
  }

  /** Reads the rest of a request whose {@code kind} has been read, and writes the response. */
  void serveRequest(MessageKind kind) throws IOException {
    try {
      executeRequest(kind);
    } catch (ContractRejection e) {
      writer.writeTextMessage(MessageKind.REJECTION, String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      if (failure == null && !(e instanceof CallbackException)) {
        failure = e;
      }
      writer.writeTextMessage(MessageKind.REJECTION, "the request failed at the peer");
    }
    if (callbackStreamFailure != null) {
      throw callbackStreamFailure;
    }
  }

  /** Writes nothing before the value of the response is known. */
  private void executeRequest(MessageKind kind) throws IOException {
    SecretVault vault = invocation.secrets();
    switch (kind) {
      case GET -> {
        StateReader.Row row = state.get(readKey());
        startResponse().writeRows(row == null ? List.of() : List.of(row));
      }
      case SCAN -> {
        int maxRowCount = Math.max(1, invocation.maxRangeRows());
        List<StateReader.Row> rows =
            state.scan(readKey(), readKey(), Math.clamp(reader.readInt(), 1, maxRowCount));
        startResponse().writeRows(rows);
      }
      case ENCODE_AMOUNT -> writeBytes(vault.encodeAmount(VaultCodec.readAmount(reader)));
      case ENCRYPT_ARGUMENT ->
          writeBytes(vault.encryptArgument(reader.readInt(), reader.readList(reader::readInt)));
      case VERIFY_STEPS -> {
        int verdict = vault.verifySteps(reader.readList(() -> VaultCodec.readStep(reader)));
        startResponse().writeInt(verdict);
      }
      case FIND_AMOUNT -> writeNumber(getSecrets().findAmount(VaultCodec.readAmount(reader)));
      case FIND_TEXT -> writeText(getSecrets().findText(reader.readBytes()));
      case FIND_BALANCE -> writeNumber(getSecrets().findBalance(reader.readText()));
      case CONTRACT_CALL -> invokeMethod(PeerService.CONTRACT_CALLS, invocation.calls());
      case REPORT_SOURCE -> invokeMethod(PeerService.REPORT_SOURCE, source);
      default -> throw new StreamCorruptedException("message kind " + kind + " is unexpected");
    }
  }

  private <T> void invokeMethod(PeerService<T> service, @Nullable T target) throws IOException {
    if (target == null) {
      throw new StreamCorruptedException("message kind " + service.kind() + " is unexpected");
    }
    var end = new ValueCodec.Endpoint(reader, writer, true);
    RemoteMethod method = RemoteMethod.readMethod(service.methods(), reader);
    @Nullable Object[] arguments =
        method.readArguments(end, (index, values) -> callBack(method, index, values, end));
    Object result = method.invoke(target, arguments);
    startResponse();
    method.writeResult(result, end);
  }

  /** Only a report has callbacks, and it is the only call of its batch. */
  private boolean callBack(
      RemoteMethod method, int parameterIndex, List<?> arguments, ValueCodec.Endpoint end) {
    callbackDepth++;
    try {
      if (callbackDepth > MAX_CALLBACK_DEPTH) {
        throw new ContractRejection("filters are nested deeper than " + MAX_CALLBACK_DEPTH);
      }
      writer.startMessage(MessageKind.CALLBACK);
      method.writeCallback(parameterIndex, arguments, end);
      return awaitCallbackResult();
    } catch (IOException e) {
      callbackStreamFailure = e;
      throw new CallbackException();
    } finally {
      callbackDepth--;
    }
  }

  private boolean awaitCallbackResult() throws IOException {
    while (true) {
      writer.sendFrame();
      reader.receiveFrame();
      MessageKind kind = reader.readKind();
      switch (kind) {
        case RESPONSE -> {
          return reader.readBoolean();
        }
        case FAILURE -> throw new CallbackException();
        default -> serveRequest(kind);
      }
    }
  }

  /** The peer retains the keys that a call reads, and the child's own check can be bypassed. */
  private byte[] readKey() throws IOException {
    byte[] key = reader.readBytes();
    if (key.length > MAX_KEY_BYTES) {
      throw new StreamCorruptedException(
          "a key has " + key.length + " bytes; the limit is " + MAX_KEY_BYTES);
    }
    return key;
  }

  private SecretReader getSecrets() {
    return invocation.secrets().getReader();
  }

  private MessageWriter startResponse() {
    writer.startMessage(MessageKind.RESPONSE);
    return writer;
  }

  private void writeBytes(byte[] bytes) {
    startResponse().writeBytes(bytes);
  }

  private void writeNumber(Optional<BigInteger> number) {
    writeText(number.map(BigInteger::toString));
  }

  private void writeText(Optional<String> text) {
    startResponse().writeOptionalText(text.orElse(null));
  }
}
