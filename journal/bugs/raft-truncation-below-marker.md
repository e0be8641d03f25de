# A kill after a truncation made an intact `raft` disk look old

A tester (a model) found it by reading.

**Cause.** A marker only rises, but the log's end falls when a leader or final blocks replace entries. The orderer then could not
vouch for itself, and refused its operator's vouch.

**Fix.** `replaced_log_end` keeps the earlier end, and markers are compared with the higher one. A copy from after the truncation
can lack only entries of earlier terms, whose acknowledgements commit nothing (`truncated-log.pml`). It does not count if damage has shortened
the log below the kept entries.

**Cost.** One atomic write per truncation.

**Tests.** `RatisServerTest` (`*MarkerPosition*`).
