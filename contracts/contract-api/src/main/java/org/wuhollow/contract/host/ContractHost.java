package org.wuhollow.contract.host;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StreamCorruptedException;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.spi.ConditionalRejection;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.RejectionMessages;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;

/** Runs the one contract on the class path, one call at a time, over standard input and output. */
public final class ContractHost {
  /** An error interrupted a read of the state, so that no further message can be exchanged. */
  public static final int INTERRUPTED_READ_EXIT_CODE = 113;

  private static final int MAX_MESSAGE_LENGTH = 2_000;

  private final MessageReader reader =
      new MessageReader(
          new BufferedInputStream(new FileInputStream(FileDescriptor.in)), Long.MAX_VALUE);
  private final MessageWriter writer =
      new MessageWriter(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));

  private ContractHost() {}

  public static void main(String[] arguments) throws IOException {
    // A contract's own use of these streams must not mix with the messages.
    System.setOut(System.err);
    System.setIn(InputStream.nullInputStream());
    // A looping function never sees the end of the input when the peer is killed.
    ProcessHandle.current().parent().ifPresent(ContractHost::haltAfterExit);
    try {
      new ContractHost().serveCalls();
    } catch (EOFException e) {
      Runtime.getRuntime().halt(0);
    } finally {
      // A thread of the contract would keep the process alive.
      Runtime.getRuntime().halt(1);
    }
  }

  private static void haltAfterExit(ProcessHandle parent) {
    var unused = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(0));
  }

  private void serveCalls() throws IOException {
    ContractDescriptor descriptor;
    try {
      descriptor = loadDescriptor();
    } catch (RuntimeException | Error e) {
      sendMessage(
          MessageKind.FAILURE, e.getCause() == null ? e.toString() : e + ": " + e.getCause());
      return;
    }
    writer.sendDescriptor(descriptor);
    OrganizationDirectory organizations = new OrganizationDirectory(List.of());
    while (true) {
      MessageKind kind = reader.readKind();
      switch (kind) {
        case ORGANIZATIONS -> organizations = reader.readOrganizations();
        case INVOCATION -> runFunction(descriptor.functions().get(reader.readInt()), organizations);
        default -> throw new StreamCorruptedException("message kind " + kind + " is unexpected");
      }
    }
  }

  private static ContractDescriptor loadDescriptor() {
    var providers = ServiceLoader.load(Contract.class).stream().toList();
    if (providers.size() != 1) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "META-INF/services/%s names %d classes, but must name 1",
              Contract.class.getName(),
              providers.size()));
    }
    return providers.getFirst().get().getDescriptor();
  }

  private void runFunction(ContractFunction function, OrganizationDirectory organizations)
      throws IOException {
    var state = new CallStateReader(reader, writer);
    Invocation invocation = reader.readInvocation(organizations, new VaultProxy(state));
    SimulationResult result;
    try {
      result = simulateCall(function, invocation, state);
    } catch (ConditionalRejection e) {
      sendMessage(MessageKind.REJECTION, String.valueOf(e.getMessage()));
      writer.sendResult(e.getConditions());
      return;
    } catch (Exception | Error e) {
      StackTraceElement[] frames = e.getStackTrace();
      sendMessage(
          e instanceof Error ? MessageKind.FATAL_FAILURE : MessageKind.FAILURE,
          e + (frames.length == 0 ? "" : " at " + frames[0]));
      return;
    }
    writer.sendResult(result);
  }

  private static SimulationResult simulateCall(
      ContractFunction function, Invocation invocation, CallStateReader state) {
    try {
      return Simulation.runWithConditions(function, invocation, state);
    } finally {
      if (!state.finishCall()) {
        Runtime.getRuntime().halt(INTERRUPTED_READ_EXIT_CODE);
      }
    }
  }

  private void sendMessage(MessageKind kind, String text) throws IOException {
    writer.sendText(kind, RejectionMessages.truncateMessage(text, MAX_MESSAGE_LENGTH));
  }
}
