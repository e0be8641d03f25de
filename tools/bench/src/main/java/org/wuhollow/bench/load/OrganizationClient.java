package org.wuhollow.bench.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.bench.history.HistoryWriter;

/** Sends the calls of one organization. */
interface OrganizationClient extends CallSender, AutoCloseable {
  /** Sends the read through every SDK instance or gateway, which connects each to a peer. */
  List<CompletableFuture<CallResult>> probeInstances(Call read);

  /** Records all later calls. */
  void setHistory(HistoryWriter history);

  /** Ends the open calls. */
  @Override
  void close();
}
