package org.wuhollow.contract;

import java.util.List;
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
}
