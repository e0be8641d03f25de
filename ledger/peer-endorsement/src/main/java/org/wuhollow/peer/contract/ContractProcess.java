package org.wuhollow.peer.contract;

import java.io.IOException;
import java.io.StreamCorruptedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.host.ChildCall;
import org.wuhollow.contract.host.ContractHost;
import org.wuhollow.contract.host.MessageKind;
import org.wuhollow.contract.host.MessageReader;
import org.wuhollow.contract.host.MessageWriter;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** A child JVM that runs one JAR in a sandbox. Only {@link #close} is thread-safe. */
public final class ContractProcess implements AutoCloseable {
  /** The failure must reach the SDK within its request timeout of 10 s, or it calls again. */
  static final Watchdog.Limits CALL_LIMITS =
      new Watchdog.Limits(Duration.ofSeconds(1), Duration.ofSeconds(5));

  private static final Watchdog.Limits START_LIMITS =
      new Watchdog.Limits(Duration.ofSeconds(10), Duration.ofSeconds(60));

  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** Bounds the peer's heap for the messages of a batch of several calls. */
  private static final int MAX_BATCH_BYTES = 16 << 20;

  private static final int OUT_OF_MEMORY_EXIT_CODE = 3;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  private final Process process;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final Watchdog watchdog;

  /** Starts the process. Call {@link #awaitDescriptor} next. */
  ContractProcess(Path jarFile, ProcessPurpose purpose) throws IOException {
    process = ContractCommandLine.createProcessBuilder(jarFile, purpose).start();
    reader = new MessageReader(process.getInputStream(), MAX_MESSAGE_BYTES);
    writer = new MessageWriter(process.getOutputStream());
    watchdog = new Watchdog(process.toHandle());
  }

  /** Runs the contract's constructor and {@code getDescriptor} in a child process. */
  public static ContractDescriptor describeJar(Path jarFile) throws IOException {
    try (ContractProcess process = new ContractProcess(jarFile, ProcessPurpose.INSPECTION)) {
      return process.awaitDescriptor();
    } catch (ContractFailedException e) {
      throw new IOException("cannot load the contract in " + jarFile + ": " + e.getMessage(), e);
    }
  }

  ContractDescriptor awaitDescriptor() {
    watchdog.startCall(START_LIMITS);
    try {
      reader.receiveFrame();
      if (reader.readKind() != MessageKind.DESCRIPTOR) {
        throw new ContractFailedException(reader.readText());
      }
      return reader.readDescriptor();
    } catch (IOException e) {
      throw abortCalls(e);
    } finally {
      watchdog.finishCall();
    }
  }

  SimulationResult runFunction(int functionId, Invocation invocation, StateReader state) {
    return runCall(ChildCall.ofFunction(functionId, invocation, state), CALL_LIMITS);
  }

  <T> T runCall(ChildCall<T> call, Watchdog.Limits limits) {
    runBatch(List.of(call), limits);
    return getResult(call);
  }

  static <T> T getResult(ChildCall<T> call) {
    try {
      return call.getResult();
    } catch (ChildCall.FailedException e) {
      throw new ContractFailedException(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Runs {@code calls} together, within one call's {@code limits}.
   *
   * @throws ContractFailedException if the process is lost. Any unfinished call can be the cause.
   */
  void runBatch(List<? extends ChildCall<?>> calls, Watchdog.Limits limits) {
    watchdog.startCall(limits);
    List<ChildCall<?>> openCalls = new ArrayList<>(calls);
    try {
      writer.startBatch(calls.size());
      calls.forEach(call -> call.writeFirstMessage(reader, writer));
      long maxChargedBytes =
          calls.size() == 1 ? Long.MAX_VALUE : reader.getChargedBytes() + MAX_BATCH_BYTES;
      // The watchdog bounds this loop.
      while (!openCalls.isEmpty()) {
        serveRound(openCalls, maxChargedBytes);
      }
    } catch (IOException e) {
      throw abortCalls(e);
    } finally {
      if (!openCalls.isEmpty()) {
        // The child would read the next batch as the responses that it waits for.
        close();
      }
      watchdog.finishCall();
    }
  }

  /** Runs the call of another contract for this one, whose timeout does not include that time. */
  void runNestedCall(Runnable call) {
    watchdog.pauseTimeout();
    try {
      call.run();
    } finally {
      watchdog.resumeTimeout();
    }
  }

  boolean isUsable() {
    return process.isAlive() && watchdog.getKillReason() == null;
  }

  @Override
  public void close() {
    watchdog.killProcess("the peer closed the process");
  }

  private void serveRound(List<ChildCall<?>> openCalls, long maxChargedBytes) throws IOException {
    writer.sendFrame();
    reader.receiveFrame();
    for (ChildCall<?> call : openCalls) {
      call.serveMessage(reader, writer);
      if (reader.getChargedBytes() + writer.getFrameLength() > maxChargedBytes) {
        throw new StreamCorruptedException("a batch exceeds " + MAX_BATCH_BYTES + " bytes");
      }
    }
    openCalls.removeIf(ChildCall::isFinished);
  }

  private ContractFailedException abortCalls(IOException cause) {
    String reason = String.valueOf(cause.getMessage());
    if (!(cause instanceof StreamCorruptedException) && awaitExit()) {
      reason =
          switch (process.exitValue()) {
            case OUT_OF_MEMORY_EXIT_CODE ->
                "it exhausted its heap of " + ContractCommandLine.HEAP_MIB + " MiB (exit code 3)";
            case ContractHost.INTERRUPTED_READ_EXIT_CODE ->
                "an error, such as a StackOverflowError, interrupted a read of the state";
            default -> "its process exited with code " + process.exitValue();
          };
    }
    watchdog.killProcess(reason);
    return new ContractFailedException(Objects.requireNonNull(watchdog.getKillReason()));
  }

  private boolean awaitExit() {
    try {
      return process.waitFor(EXIT_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
