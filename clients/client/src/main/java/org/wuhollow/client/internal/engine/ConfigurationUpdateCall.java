package org.wuhollow.client.internal.engine;

import java.util.List;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.routing.Orderer;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * Offers a configuration update to one orderer after another. An update names the configuration
 * that it replaces, so copies of it cannot apply twice.
 */
final class ConfigurationUpdateCall {
  private static final long ORDERER_TIMEOUT_MS = 10_000;

  private final Topology topology;
  private final Connector connector;
  private final SignedConfigurationUpdate update;
  private final OpenCall<Long> call;
  private int failureCount;

  ConfigurationUpdateCall(
      Topology topology,
      Connector connector,
      SignedConfigurationUpdate update,
      OpenCall<Long> call) {
    this.topology = topology;
    this.connector = connector;
    this.update = update;
    this.call = call;
    call.setProgress("no orderer has answered; the update can still take effect");
  }

  void start() {
    if (!call.isOpen()) {
      return;
    }
    List<Orderer> orderers = topology.getOrdererRouter().getOrderers();
    NodeDefinition orderer = orderers.get(failureCount % orderers.size()).getDefinition();
    var unused =
        connector
            .submitConfigurationUpdate(orderer, update, ORDERER_TIMEOUT_MS)
            .whenComplete(
                (height, error) ->
                    topology
                        .getLoop()
                        .execute(
                            error == null
                                ? () -> call.complete(height)
                                : () -> handleError(orderer, error)));
  }

  private void handleError(NodeDefinition orderer, Throwable error) {
    String message = "orderer " + orderer.getName() + ": " + error.getMessage();
    if (error instanceof LedgerException refusal && refusal.getCode() == ErrorCode.REJECTED) {
      String caveat =
          failureCount == 0
              ? ""
              : " (an earlier copy had no answer and may have taken effect; check the configuration)";
      call.fail(new LedgerException(ErrorCode.REJECTED, message + caveat));
    } else {
      call.setProgress(message + "; the update can still take effect");
      topology.getLoop().schedule(Backoff.RETRY.getDelayMs(failureCount++), this::start);
    }
  }
}
