package org.wuhollow.bench.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.wuhollow.bench.history.HistoryWriter;
import org.wuhollow.bench.monitor.HeadTimeline;

/** The clients of the local organizations, by index. One thread sends through it. */
final class ClientPool implements CallSender, AutoCloseable {
  private final Map<Integer, OrganizationClient> clients = new HashMap<>();
  private final HeadTimeline timeline;

  ClientPool(HeadTimeline timeline) {
    this.timeline = timeline;
  }

  /** The pool closes the client. */
  void addClient(int organization, OrganizationClient client) {
    clients.put(organization, client);
  }

  void setHistory(HistoryWriter history) {
    clients.values().forEach(client -> client.setHistory(history));
  }

  List<CompletableFuture<CallResult>> probeInstances(Call read) {
    return clients.values().stream()
        .flatMap(client -> client.probeInstances(read).stream())
        .toList();
  }

  @Override
  public void sendWrite(
      Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback) {
    getClient(call)
        .sendWrite(
            call,
            reference,
            isDuplicated,
            result -> {
              timeline.recordHeight(result.height(), result.completedNanos());
              callback.accept(result);
            });
  }

  @Override
  public void sendRead(Call call, Consumer<CallResult> callback) {
    getClient(call).sendRead(call, callback);
  }

  private OrganizationClient getClient(Call call) {
    return Objects.requireNonNull(clients.get(call.organization()), "the caller must be local");
  }

  /** Ends the open calls. */
  @Override
  public void close() {
    clients.values().forEach(OrganizationClient::close);
  }
}
