package org.wuhollow.contract.host;

import java.io.BufferedInputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StreamCorruptedException;
import java.util.Locale;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.spi.ConditionalRejection;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.RejectionMessages;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;

/** Runs the one contract on the class path for the peer, over standard input and output. */
public final class ContractHost {
  /** An error interrupted a read of the state, so that no further message can be exchanged. */
  public static final int INTERRUPTED_READ_EXIT_CODE = 113;

  private static final int MAX_MESSAGE_LENGTH = 2_000;

  private final MessageReader reader =
      new MessageReader(
          new BufferedInputStream(new FileInputStream(FileDescriptor.in)), Long.MAX_VALUE);
  private final MessageWriter writer = new MessageWriter(new FileOutputStream(FileDescriptor.out));

  private ContractHost() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    // A contract's own use of these streams must not mix with the messages.
    System.setOut(System.err);
    System.setIn(InputStream.nullInputStream());
    // A looping function never sees the end of the input when the peer is killed.
    ProcessHandle.current().parent().ifPresent(ContractHost::haltAfterExit);
    try {
      new ContractHost().serveCalls();
    } finally {
      // A thread of the contract would keep the process alive.
      Runtime.getRuntime().halt(1);
    }
  }

  private static void haltAfterExit(ProcessHandle parent) {
    var unused = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(0));
  }

  private void serveCalls() throws IOException, InterruptedException {
    ContractCode code;
    try {
      code = new ContractCode(loadContract());
    } catch (RuntimeException | Error e) {
      writeText(MessageKind.FAILURE, e.getCause() == null ? e.toString() : e + ": " + e.getCause());
      writer.sendFrame();
      return;
    }
    writer.writeDescriptor(code.getDescriptor());
    new CallScheduler(reader, writer, slot -> runCall(code, slot)).start();
    // Virtual threads do not keep the JVM alive.
    Thread.currentThread().join();
  }

  private static Contract loadContract() {
    var providers = ServiceLoader.load(Contract.class).stream().toList();
    if (providers.size() != 1) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "META-INF/services/%s names %d classes, but must name 1",
              Contract.class.getName(),
              providers.size()));
    }
    return providers.getFirst().get();
  }

  private void runCall(ContractCode code, CallScheduler.Slot slot) throws IOException {
    var channel = new CallChannel(reader, writer, slot);
    MessageKind kind = reader.readKind();
    switch (kind) {
      case FUNCTION -> {
        int functionId = reader.readInt();
        runFunction(() -> code.getDescriptor().functions().get(functionId), channel);
      }
      case REPORT -> {
        String name = reader.readText();
        runFunction(
            () -> code.createReportFunction(name, PeerService.REPORT_SOURCE.createProxy(channel)),
            channel);
      }
      case EFFECTS_CHECK -> {
        var end = new ValueCodec.Endpoint(reader, writer, false);
        Object effects = Objects.requireNonNull(ContractCode.EFFECTS_CODEC.readValue(end));
        runFunction(() -> code.createEffectsCheck((CommittedEffects) effects), channel);
      }
      case INSPECTION -> runInspection(code);
      default -> throw new StreamCorruptedException("message kind " + kind + " is unexpected");
    }
  }

  private void runFunction(Supplier<ContractFunction> function, CallChannel channel)
      throws IOException {
    Invocation invocation = reader.readInvocation(channel);
    SimulationResult result;
    try {
      result = simulateCall(function, invocation, channel);
    } catch (ConditionalRejection e) {
      writeText(MessageKind.REJECTION, String.valueOf(e.getMessage()));
      writer.writeResult(e.getConditions());
      return;
    } catch (Exception | Error e) {
      writeFailure(e);
      return;
    }
    writer.startMessage(MessageKind.RESULT);
    writer.writeResult(result);
  }

  private static SimulationResult simulateCall(
      Supplier<ContractFunction> function, Invocation invocation, CallChannel channel) {
    try {
      return Simulation.runWithConditions(function.get(), invocation, channel);
    } finally {
      if (!channel.finishCall()) {
        Runtime.getRuntime().halt(INTERRUPTED_READ_EXIT_CODE);
      }
    }
  }

  private void runInspection(ContractInspector inspector) throws IOException {
    var end = new ValueCodec.Endpoint(reader, writer, false);
    RemoteMethod method = RemoteMethod.readMethod(ContractCode.INSPECTOR_METHODS, reader);
    @Nullable Object[] arguments = method.readArguments(end, (index, values) -> false);
    int frameLength = writer.getFrameLength();
    try {
      Object result = method.invoke(inspector, arguments);
      writer.startMessage(MessageKind.RESULT);
      method.writeResult(result, end);
    } catch (RuntimeException | Error e) {
      writer.truncateFrame(frameLength);
      writeFailure(e);
    }
  }

  private void writeFailure(Throwable failure) {
    StackTraceElement[] frames = failure.getStackTrace();
    writeText(
        failure instanceof Error ? MessageKind.FATAL_FAILURE : MessageKind.FAILURE,
        failure + (frames.length == 0 ? "" : " at " + frames[0]));
  }

  private void writeText(MessageKind kind, String text) {
    writer.writeTextMessage(kind, RejectionMessages.truncateMessage(text, MAX_MESSAGE_LENGTH));
  }
}
