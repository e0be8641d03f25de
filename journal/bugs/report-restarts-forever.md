# `accounts` at an earlier height timed out on every try

**Found** by a tester (a model), on real processes, with about 120,000 accounts opened since the height.

**Cause.** Each request runs the report's handler from its start, and relied on shared caches of 16 MiB for its progress. A scan had to pass all later
keys, and evicted its own first pages. The same mistake had three more forms, which tests then showed:
- `search` seeks a lot with a scan, which never ended behind about 80,000 later lots.
- A page's work was stored under its last key, so each key that was inserted in its range restarted it.
- Concurrent reports evicted each other's work in turn.
- A proof of a list was refused as "more than one page" once its scan took a second or 1,000 block reads. It now continues as a reduction.

A lookup of an integer with deltas also read a block in every request, and a scan without an end key returned no rows. No grain report has such a scan.

**Fix.** `ReportProgress` owns the work of one page. A `RangeScan` keeps the rows that it has found and one page in progress, and frees the rest.
`InterruptedReports` holds 24 MiB of them, or one of any size. It evicts abandoned reports and then the newest, so the oldest always completes.
Proofs have a second instance. A shorter page with a cursor would have been simpler, but a proof must be one page.

**Cost.** Up to twice 24 MiB of heap instead of twice 16 MiB. A repeated `accounts` or `daily_position` at a height reads its blocks again.
While the memory is full, a newer report waits for older ones, and up to a minute for abandoned ones.

**Test.** `ReportProgressTest`.
