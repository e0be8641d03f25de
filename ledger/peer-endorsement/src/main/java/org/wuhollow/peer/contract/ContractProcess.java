package org.wuhollow.peer.contract;

import java.io.File;
import java.io.IOException;
import java.io.StreamCorruptedException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.host.ContractHost;
import org.wuhollow.contract.host.MessageKind;
import org.wuhollow.contract.host.MessageReader;
import org.wuhollow.contract.host.MessageWriter;
import org.wuhollow.contract.host.VaultServer;
import org.wuhollow.contract.spi.ConditionalRejection;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.contract.sandbox.SandboxLauncher;
import org.wuhollow.storage.NativeFunction;

/**
 * A child JVM that runs one JAR in a sandbox. It runs one call at a time, so killing it fails only
 * that call. Only {@link #close} is thread-safe.
 */
public final class ContractProcess implements AutoCloseable {
  private static final int HEAP_MIB = 128;
  private static final int MAX_MESSAGE_BYTES = 4 << 20;
  private static final int OUT_OF_MEMORY_EXIT_CODE = 3;
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);
  private static final Watchdog.Limits START_LIMITS =
      new Watchdog.Limits(Duration.ofSeconds(10), Duration.ofSeconds(60));

  /** The failure must reach the SDK within its request timeout of 10 s, or it calls again. */
  private static final Watchdog.Limits CALL_LIMITS =
      new Watchdog.Limits(Duration.ofSeconds(1), Duration.ofSeconds(5));

  private final Process process;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final Watchdog watchdog;
  private @Nullable OrganizationDirectory sentOrganizations;

  /** True from the first byte of a call until its last message has been read in full. */
  private boolean isCallOpen;

  /** Starts the process. Call {@link #awaitDescriptor} next. */
  ContractProcess(Path jarFile) throws IOException {
    process = createProcessBuilder(jarFile).start();
    reader = new MessageReader(process.getInputStream(), MAX_MESSAGE_BYTES);
    writer = new MessageWriter(process.getOutputStream());
    watchdog = new Watchdog(process.toHandle());
  }

  /** Runs the contract's constructor and {@code getDescriptor} in a child process. */
  public static ContractDescriptor describeJar(Path jarFile) throws IOException {
    try (ContractProcess process = new ContractProcess(jarFile)) {
      return process.awaitDescriptor();
    } catch (ContractFailedException e) {
      throw new IOException("cannot load the contract in " + jarFile + ": " + e.getMessage(), e);
    }
  }

  ContractDescriptor awaitDescriptor() {
    watchdog.startCall(START_LIMITS);
    try {
      if (reader.readKind() != MessageKind.DESCRIPTOR) {
        throw new ContractFailedException(reader.readText());
      }
      return reader.readDescriptor();
    } catch (IOException e) {
      throw abortCall(e);
    } finally {
      watchdog.finishCall();
    }
  }

  SimulationResult runFunction(int functionId, Invocation invocation, StateReader state) {
    watchdog.startCall(CALL_LIMITS);
    isCallOpen = true;
    try {
      if (!invocation.organizations().equals(sentOrganizations)) {
        writer.sendOrganizations(invocation.organizations());
        sentOrganizations = invocation.organizations();
      }
      writer.sendInvocation(functionId, invocation);
      return serveReads(state, invocation);
    } catch (IOException e) {
      throw abortCall(e);
    } finally {
      if (isCallOpen) {
        // The child could read the next invocation as the rows that it waits for.
        close();
      }
      watchdog.finishCall();
    }
  }

  boolean isUsable() {
    return process.isAlive() && watchdog.getKillReason() == null;
  }

  @Override
  public void close() {
    watchdog.killProcess("the peer closed the process");
  }

  /** The watchdog bounds this loop. */
  private SimulationResult serveReads(StateReader state, Invocation invocation) throws IOException {
    while (true) {
      MessageKind kind = reader.readKind();
      switch (kind) {
        case GET -> {
          StateReader.Row row = state.get(readKey());
          writer.sendRows(row == null ? List.of() : List.of(row));
        }
        case SCAN -> serveScan(state, invocation.maxRangeRows());
        case RESULT -> {
          return completeCall(reader.readResult());
        }
        case REJECTION -> throw completeCall(readRejection());
        case FAILURE -> throw new ContractFailedException(completeCall(reader.readText()));
        case FATAL_FAILURE -> throw new ContractFailedException(reader.readText());
        default -> VaultServer.serveRequest(kind, invocation.secrets(), reader, writer);
      }
    }
  }

  private ConditionalRejection readRejection() throws IOException {
    String message = reader.readText();
    if (reader.readKind() != MessageKind.RESULT) {
      throw new StreamCorruptedException("a rejection lacks its conditions");
    }
    return new ConditionalRejection(message, reader.readResult());
  }

  private void serveScan(StateReader state, int maxRangeRows) throws IOException {
    writer.sendRows(
        state.scan(readKey(), readKey(), Math.clamp(reader.readInt(), 1, maxRangeRows)));
  }

  /** The peer retains the keys that a call reads, and the child's own check can be bypassed. */
  private byte[] readKey() throws IOException {
    byte[] key = reader.readBytes();
    if (key.length > StateKeys.MAX_KEY_BYTES) {
      throw new StreamCorruptedException(
          "a key has " + key.length + " bytes; the limit is " + StateKeys.MAX_KEY_BYTES);
    }
    return key;
  }

  private <T> T completeCall(T lastMessage) {
    isCallOpen = false;
    return lastMessage;
  }

  private ContractFailedException abortCall(IOException cause) {
    String reason = String.valueOf(cause.getMessage());
    if (!(cause instanceof StreamCorruptedException) && awaitExit()) {
      reason =
          switch (process.exitValue()) {
            case OUT_OF_MEMORY_EXIT_CODE ->
                "it exhausted its heap of " + HEAP_MIB + " MiB (exit code 3)";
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

  private static ProcessBuilder createProcessBuilder(Path jarFile) throws IOException {
    String jarPath = jarFile.toAbsolutePath().toString();
    if (jarPath.contains(File.pathSeparator)) {
      // Each part would be an entry of the class path, and so be readable in the sandbox.
      throw new IOException("the path of a contract's JAR must not contain ':', but is " + jarPath);
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(
            java,
            "-Xmx32m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            findLocation(SandboxLauncher.class)
                + File.pathSeparator
                + findLocation(NativeFunction.class)
                + File.pathSeparator
                + findLocation(MessageWriter.class),
            SandboxLauncher.class.getName(),
            java,
            "-Xms16m",
            "-Xmx" + HEAP_MIB + "m",
            "-XX:MaxMetaspaceSize=64m",
            "-XX:MaxDirectMemorySize=16m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseSerialGC",
            "-XX:ActiveProcessorCount=1",
            "-XX:-UsePerfData",
            // Standard output carries the messages.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            // Defaults that differ between machines would make results differ.
            "-Duser.timezone=UTC",
            "-Duser.language=en",
            "-Duser.country=",
            "-cp",
            findLocation(ContractHost.class) + File.pathSeparator + jarPath,
            ContractHost.class.getName());
    builder.environment().clear();
    // For file names only: the class path can hold any character.
    builder.environment().put("LC_ALL", "C.UTF-8");
    // A contract that prints in a loop must not fill the peer's disk.
    return builder.directory(new File("/")).redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  private static Path findLocation(Class<?> type) throws IOException {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException("cannot locate the JAR of " + type.getName(), e);
    }
  }
}
