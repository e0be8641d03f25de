# Reports refused heights before an upgrade, and cursors after a failover

**Found** in the manual's own limits. Two testers (models) also showed a wrong answer: `daily_position` applied today's
sums of receipts to a height of contract version 1, which did not record its adjustments.

**Cause.** The test for an upgrade was in the search for titles, not where the sums are used, and took every upgrade
for a change of the sums. A cursor in the order of the terms had no meaning below a peer's index.

**Fix.** The indexer names the first version that keeps its invariants, and every use of one checks that. Below that version the
peer subtracts the later adjustments, which it reads from the blocks; a first fix only refused those heights. Below its index, a peer continues such a cursor in a temporary index.

**Still refused.** That temporary index holds at most 20,000 titles. Beyond that, `holding_totals` below the index, and
such a cursor, end with an error that says to start again. A larger one needs the keys of every block since the height.

**Tests.** `PageSourceTest.invariantsAreRolledBackBelowTheFirstVersionThatKeepsThem` and
`cursorContinuesAtAPeerWhoseIndexIsLater`.
