package org.wuhollow.client.internal.engine;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.routing.HeightWaiter;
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
  private static final long HEIGHT_TIMEOUT_MS = 3_000;

  private final Topology topology;
  private final HeightWaiter heightWaiter;
  private final Connector connector;
  private final SignedConfigurationUpdate update;
  private final OpenCall<Long> call;
  private final Set<Integer> refusingOrdererIds = new HashSet<>();
  private int failureCount;
  private boolean hasUnansweredCopy;

  ConfigurationUpdateCall(
      Topology topology,
      HeightWaiter heightWaiter,
      Connector connector,
      SignedConfigurationUpdate update,
      OpenCall<Long> call) {
    this.topology = topology;
    this.heightWaiter = heightWaiter;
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
                                ? () -> completeAtHeight(height)
                                : () -> handleError(orderer, error)));
  }

  /** The wait is bounded, since the update can be the one that replaces the own peers. */
  private void completeAtHeight(long height) {
    heightWaiter.awaitHeight(height, call::isOpen, () -> call.complete(height));
    topology.getLoop().schedule(HEIGHT_TIMEOUT_MS, () -> call.complete(height));
  }

  private void handleError(NodeDefinition orderer, Throwable error) {
    String message = "orderer " + orderer.getName() + ": " + error.getMessage();
    if (error instanceof LedgerException refusal && refusal.getCode() == ErrorCode.REJECTED) {
      refusingOrdererIds.add(orderer.getId());
    } else {
      hasUnansweredCopy = true;
    }
    // So many orderers include a correct one.
    if (refusingOrdererIds.size() >= topology.getConfiguration().getHeaderSignatureThreshold()) {
      String caveat =
          !hasUnansweredCopy
              ? ""
              : " (an earlier copy had no answer and may have taken effect; check the configuration)";
      call.fail(new LedgerException(ErrorCode.REJECTED, message + caveat));
    } else {
      call.setProgress(message + "; the update can still take effect");
      topology.getLoop().schedule(Backoff.RETRY.getDelayMs(failureCount++), this::start);
    }
  }
}
