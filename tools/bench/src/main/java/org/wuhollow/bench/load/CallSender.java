package org.wuhollow.bench.load;

import java.util.function.Consumer;

/** Sends calls without waiting. Each callback runs once, on any thread. */
interface CallSender {
  /** The reference is empty for an operation without one. */
  void sendWrite(Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback);

  void sendRead(Call call, Consumer<CallResult> callback);
}
