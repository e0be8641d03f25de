# A member with over 200,000 receipts got no `holding_totals`

**Found** by a developer (a model), by reading. Any member can transfer that many small receipts to another.

**Cause.** The limit kept one request from occupying the report thread. A total over the current state could not continue in the
next request, which can see another height.

**Fix.** The limit is gone. After 3 s the request ends, and the peer keeps its height and time for an equal request within 20 s.

**Cost.** An equal request of another caller shared that height, [which was a bug](later-call-gets-earlier-total.md).

**Tests.** `ReportsTest.receiptsFromARivalDoNotFailTheTotals`, `LongReductionTest`.
