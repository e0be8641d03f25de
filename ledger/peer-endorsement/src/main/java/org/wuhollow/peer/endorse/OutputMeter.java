package org.wuhollow.peer.endorse;

import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.core.config.NetworkConfiguration;

/**
 * Stops a transaction once its calls have produced more than its result can hold. Each call is
 * bounded alone, but the peer retains the outputs of up to 1,280 of them until the last has run.
 *
 * <p>The counts are lower bounds, so this refuses no transaction that would fit.
 */
final class OutputMeter {
  private static final int MIN_EVENT_BYTES = 2;
  private static final int MIN_PAYMENT_BYTES = 3;
  private static final int MIN_RANGE_BYTES = 35;

  private final NetworkConfiguration configuration;
  private int callCount;
  private long byteCount;
  private long rangeRowCount;

  OutputMeter(NetworkConfiguration configuration) {
    this.configuration = configuration;
  }

  /**
   * Throws {@link ContractRejection} beyond a limit.
   *
   * @param totalPaymentCount the payments of all completed calls, including this one
   */
  void addCall(Call call, boolean isNested, SimulationResult result, int totalPaymentCount) {
    byteCount += (isNested ? countArgumentBytes(call) : 0) + countResultBytes(result);
    for (SimulationResult.RangeRead range : result.ranges()) {
      rangeRowCount += range.rows().size();
    }
    // The result of a sole call is measured exactly, once it is encoded.
    if (++callCount == 1) {
      return;
    }
    long totalBytes = byteCount + (long) MIN_PAYMENT_BYTES * totalPaymentCount;
    int maxBytes = configuration.getLimits().getMaxTransactionBytes();
    if (totalBytes > maxBytes) {
      throw new ContractRejection(
          "the calls so far have produced at least "
              + totalBytes
              + " bytes; max_transaction_bytes is "
              + maxBytes);
    }
    int maxRowCount = configuration.getLimits().getMaxRangeRows();
    if (rangeRowCount > maxRowCount) {
      throw new ContractRejection(
          "scans ask for at least " + rangeRowCount + " rows, but the limit is " + maxRowCount);
    }
  }

  /** A result repeats the arguments of a nested call, with a commitment for each secret one. */
  private static long countArgumentBytes(Call call) {
    long count = 0;
    for (int index = 0; index < call.arguments().size(); index++) {
      String argument = call.arguments().get(index);
      if (argument != null && !call.target().secretIndexes().contains(index)) {
        count += argument.length();
      }
    }
    return count;
  }

  private long countResultBytes(SimulationResult result) {
    // No valid result requires more organizations than the members and the majority.
    int maxRequiredCount = configuration.getOrganizations().size() + 1;
    long count =
        result.returnValue().length
            + (long) MIN_RANGE_BYTES * result.ranges().size()
            + Math.max(0, result.requiredOrganizations().size() - maxRequiredCount);
    for (SimulationResult.Event event : result.events()) {
      count += MIN_EVENT_BYTES + event.name().length() + event.payload().length;
    }
    for (SimulationResult.KeyAccess access : result.keys()) {
      count +=
          switch (access.change()) {
            case null -> 0;
            case Change.Write write ->
                1 + write.value().length + (write.guards() == null ? 0 : write.guards().size());
            case Change.Add add -> add.deltas().size();
            case Change.Delete _ -> 1;
          };
    }
    return count;
  }
}
