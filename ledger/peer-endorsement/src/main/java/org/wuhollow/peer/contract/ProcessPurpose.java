package org.wuhollow.peer.contract;

/** What a contract's child process runs. Its command line shows this to an operator. */
enum ProcessPurpose {
  /** Transactions and queries. */
  FUNCTIONS,

  /** The descriptor, reports, checks of effects, the indexer and the formatter. */
  INSPECTION
}
