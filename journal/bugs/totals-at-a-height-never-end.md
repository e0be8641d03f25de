# `holding_totals` at an earlier height never ended

**Found by** a tester (a model). After 90,000 later receipts, its progress reached 74,001 and restarted until the timeout.

**Cause.** Each request began at the first key, and relied on the cache of the keys' history for its progress. Beyond
16 MiB, that cache evicted the first keys.

**Fix.** The peer keeps the handler's accumulator and the next candidate between the requests of one call and height. That
takes constant memory, whereas a larger cache would only have moved the limit.

**Cost.** `ReportSource.reduceEntries` replaces `forEachEntry`.

**Test.** `PageSourceTest.reductionContinuesAcrossRequests`.
