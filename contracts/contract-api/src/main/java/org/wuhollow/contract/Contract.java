package org.wuhollow.contract;

import java.util.List;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Report;

/**
 * A contract, found through {@link java.util.ServiceLoader}.
 *
 * <p>Handlers run concurrently, on the peers of several organizations, and all must compute the
 * same result. They may therefore use nothing but their {@link ContractContext}: no clock, no
 * randomness, no I/O and no mutable fields.
 */
public interface Contract {
  ContractDescriptor getDescriptor();

  default List<Report> getReports() {
    return List.of();
  }

  default Indexer getIndexer() {
    return Indexer.NONE;
  }

  default RecordFormatter getRecordFormatter() {
    return RecordFormatter.NONE;
  }

  /**
   * Decides whether a peer attests a valid transaction. Its endorsers can have signed any result,
   * so check that it changed the records that its arguments name: their guards then ran the
   * function. {@code context} has the transaction's caller and arguments, and an empty state.
   *
   * @throws ContractRejection if no version of the function has these effects
   */
  default void checkEffects(ContractContext context, CommittedEffects effects) {}
}
