# Reports used the peer's wall clock

**Found by** two testers (models). A peer whose clock ran two days ahead listed a loan as overdue and omitted an open
offer. A peer that lacked block H answered `--height H` by its clock.

**Cause.** The peer's clock was the time of a current report, and the fallback for a missing block.

**Fix.** With a height, the time is the block's, or the peer refuses. Without one, it is the caller's, which the
peer checks against its own clock as it does for a query. A request without a time gets the last block's.

Always taking the last block's time was rejected: an idle ledger has no new blocks, so `offers` would list an
offer that expired days ago, and disagree with the queries.

**Cost.** A new field in `ReportRequest`. A caller whose clock is wrong by five minutes gets no current report.

**Tests.** `ReportHeightTest.reportAtAHeightHasTheBlockTimeOrIsRefused` and `currentReportNeverHasThePeersTime`.
