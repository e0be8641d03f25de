package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.spi.ConditionalRejection;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** The peer's end of one call in a child process, from its first message to its outcome. */
public final class ChildCall<T> {
  /** The child reported an exception of the contract. */
  public static final class FailedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private FailedException(String message) {
      super(message);
    }
  }

  /** What a call may request. */
  private record Context(Invocation invocation, StateReader state, @Nullable ReportSource source) {}

  private interface ResultDecoder<T> {
    T readResult(MessageReader reader, MessageWriter writer) throws IOException;
  }

  private final BiConsumer<MessageReader, MessageWriter> headerEncoder;
  private final @Nullable Context context;
  private final ResultDecoder<T> resultDecoder;
  private @Nullable RequestServer server;
  private @Nullable T result;
  private @Nullable RuntimeException failure;

  private ChildCall(
      BiConsumer<MessageReader, MessageWriter> headerEncoder,
      @Nullable Context context,
      ResultDecoder<T> resultDecoder) {
    this.headerEncoder = headerEncoder;
    this.context = context;
    this.resultDecoder = resultDecoder;
  }

  public static ChildCall<SimulationResult> ofFunction(
      int functionId, Invocation invocation, StateReader state) {
    return ofSimulation(
        (reader, writer) -> {
          writer.startMessage(MessageKind.FUNCTION);
          writer.writeInt(functionId);
        },
        new Context(invocation, state, null));
  }

  /** The call must be the only one of its batch. */
  public static ChildCall<SimulationResult> ofReport(
      String name, Invocation invocation, StateReader state, ReportSource source) {
    return ofSimulation(
        (reader, writer) -> writer.writeTextMessage(MessageKind.REPORT, name),
        new Context(invocation, state, source));
  }

  public static ChildCall<SimulationResult> ofEffectsCheck(
      CommittedEffects effects, Invocation invocation, StateReader state) {
    return ofSimulation(
        (reader, writer) -> {
          writer.startMessage(MessageKind.EFFECTS_CHECK);
          ContractCode.EFFECTS_CODEC.writeValue(
              effects, new ValueCodec.Endpoint(reader, writer, true));
        },
        new Context(invocation, state, null));
  }

  /** Calls a method of {@link ContractInspector}, all of which return a value. */
  public static ChildCall<Object> ofInspection(Method method, Object @Nullable [] arguments) {
    RemoteMethod remote = RemoteMethod.findMethod(ContractCode.INSPECTOR_METHODS, method);
    return new ChildCall<>(
        (reader, writer) -> {
          writer.startMessage(MessageKind.INSPECTION);
          remote.writeCall(arguments, new ValueCodec.Endpoint(reader, writer, true));
        },
        null,
        (reader, writer) ->
            Objects.requireNonNull(
                remote.readResult(new ValueCodec.Endpoint(reader, writer, true))));
  }

  private static ChildCall<SimulationResult> ofSimulation(
      BiConsumer<MessageReader, MessageWriter> headerEncoder, Context context) {
    return new ChildCall<>(headerEncoder, context, (reader, writer) -> reader.readResult());
  }

  public void writeFirstMessage(MessageReader reader, MessageWriter writer) {
    headerEncoder.accept(reader, writer);
    if (context != null) {
      writer.writeInvocation(context.invocation());
      server =
          new RequestServer(
              reader, writer, context.invocation(), context.state(), context.source());
    }
  }

  /**
   * Reads the call's next message, and writes the response if it is a request.
   *
   * @throws IOException if the process must not be used again
   */
  public void serveMessage(MessageReader reader, MessageWriter writer) throws IOException {
    MessageKind kind = reader.readKind();
    switch (kind) {
      case RESULT -> result = resultDecoder.readResult(reader, writer);
      case REJECTION -> failure = new ConditionalRejection(reader.readText(), reader.readResult());
      case FAILURE -> failure = new FailedException(reader.readText());
      case FATAL_FAILURE -> throw new StreamCorruptedException(reader.readText());
      default -> {
        if (server == null) {
          throw new StreamCorruptedException("message kind " + kind + " is unexpected");
        }
        server.serveRequest(kind);
      }
    }
  }

  public boolean isFinished() {
    return result != null || failure != null;
  }

  /** Throws the failure of a finished call: the peer's own, or else the child's. */
  public T getResult() {
    RuntimeException peerFailure = server == null ? null : server.getFailure();
    if (peerFailure != null) {
      throw peerFailure;
    }
    if (failure != null) {
      throw failure;
    }
    return Objects.requireNonNull(result, "the call has not finished");
  }
}
