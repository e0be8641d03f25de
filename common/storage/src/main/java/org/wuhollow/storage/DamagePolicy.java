package org.wuhollow.storage;

/** What opening a log does with a damaged record of the last segment that had been synced. */
public enum DamagePolicy {
  FAIL,
  /** Ends the log before it. A displaced copy of the segment keeps the later records. */
  TRUNCATE,
  /** Keeps the later records in the log, so that only reading the damaged one fails. */
  SKIP
}
