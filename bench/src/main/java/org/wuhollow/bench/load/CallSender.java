package org.wuhollow.bench.load;

import java.util.function.Consumer;

/** Sends calls without waiting. Each callback runs once, on any thread. */
interface CallSender {
  void sendWrite(Call call, boolean isDuplicated, Consumer<CallResult> callback);

  void sendRead(Call call, Consumer<CallResult> callback);
}
