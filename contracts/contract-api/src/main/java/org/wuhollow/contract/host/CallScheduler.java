package org.wuhollow.contract.host;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of a batch as coroutines, so that their requests share round trips. A call runs
 * until it has written one message, and passes the turn to the next. The last one exchanges frames
 * with the peer. Only the thread that has the turn uses the streams and the fields.
 *
 * <p>The threads are virtual and share one carrier, so passing the turn needs no system call.
 */
final class CallScheduler {
  interface CallRunner {
    /** Reads a call's first message, runs the call, and writes its last message. */
    void runCall(Slot slot) throws IOException;
  }

  /** Runs the call with one index in each batch. */
  final class Slot {
    private final int index;
    private boolean hasOpenCall;
    private volatile @Nullable Thread waitingThread;

    private Slot(int index) {
      this.index = index;
    }

    /** Returns when the reader is at the response to the request that was just written. */
    void awaitResponse() throws IOException {
      passTurn(this);
      awaitTurn();
    }

    private void awaitTurn() {
      waitingThread = Thread.currentThread();
      while (turnIndex != index) {
        LockSupport.park();
        // An interrupted thread would not park, and so keep the carrier from the other calls.
        var unused = Thread.interrupted();
      }
    }

    private void runCalls() {
      try {
        while (true) {
          awaitTurn();
          runner.runCall(this);
          hasOpenCall = false;
          passTurn(this);
        }
      } catch (IOException e) {
        Runtime.getRuntime().halt(e instanceof EOFException ? 0 : 1);
      } finally {
        // The other threads would keep the process alive.
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private final MessageReader reader;
  private final MessageWriter writer;
  private final CallRunner runner;
  private final List<Slot> slots = new ArrayList<>();
  private int callCount;
  private volatile int turnIndex = -1;

  CallScheduler(MessageReader reader, MessageWriter writer, CallRunner runner) {
    this.reader = reader;
    this.writer = writer;
    this.runner = runner;
  }

  /** Sends the written messages, and starts the first batch. Halts the JVM when the input ends. */
  void start() throws IOException {
    giveTurn(exchangeFrames());
  }

  private void passTurn(Slot current) throws IOException {
    Slot next = findOpenSlot(current.index + 1);
    giveTurn(next == null ? exchangeFrames() : next);
  }

  private void giveTurn(Slot slot) {
    if (turnIndex != slot.index) {
      turnIndex = slot.index;
      LockSupport.unpark(slot.waitingThread);
    }
  }

  /** Returns the slot that the first message of the new frame is for. */
  private Slot exchangeFrames() throws IOException {
    writer.sendFrame();
    reader.receiveFrame();
    Slot first = findOpenSlot(0);
    return first == null ? startBatch() : first;
  }

  private Slot startBatch() throws IOException {
    reader.requireKind(MessageKind.BATCH);
    callCount = reader.readInt();
    for (int index = 0; index < callCount; index++) {
      if (index == slots.size()) {
        slots.add(new Slot(index));
        Thread.startVirtualThread(slots.getLast()::runCalls);
      }
      slots.get(index).hasOpenCall = true;
    }
    return slots.getFirst();
  }

  private @Nullable Slot findOpenSlot(int startIndex) {
    for (int index = startIndex; index < callCount; index++) {
      if (slots.get(index).hasOpenCall) {
        return slots.get(index);
      }
    }
    return null;
  }
}
