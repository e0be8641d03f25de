# One member could slow every block with deleted keys

**Found** by the project's own [measurements](../read-budget.md), and wrongly filed as a matter of speed.

**Cause.** The identity contract takes one endorsement, so a member's own peer can endorse deletions of absent keys. The store keeps them
until its runs have half as many rows as its base, and a range passes over them outside the read budget.

Measured in one process with the disk store, 6 million keys, on a shared machine. One member's block with one range, four times each:

| Deleted keys | 0 | 500,000 | 1,000,000 | 2,000,000 |
|---|---|---|---|---|
| ms | 30, 8, 4, 4 | 56, 44, 52, 32 | 56, 71, 35, 65 | 70, 70, 67, 61 |

With 40 million keys, up to 20 million can accumulate. By extrapolation that is 0.7 s for each block, where the peak allows 0.17 s.

**First fix.** From rules version 3, a deletion in the identity contract, which never deletes, is `KEY_UNWRITABLE`.
Three colluding members could still do this in the grain contract, and one in an installed contract whose policy it meets alone.

**Fix of the rest.** `RangeCache` already held the current rows of the intervals that a block had scanned. It now keeps a page across blocks if a scan of it costs more than its rows are charged:
more than 32 deleted keys per row. The validator sees every change, so the page stays exact, and flags do not depend on it.

| Option, on paper | Why not |
|---|---|
| Charge for deleted keys | Their number differs between peers. |
| Merge into the base when scans pass many | Members could cause unbounded disk writes, and delete millions more during a merge. |
| Remember empty intervals in the store, and seek past them | One live row in a few hundred makes each charged row cost a seek. |
| Keep every scanned page | A member flushes the cache with dense rows. |

A page ends after 4,096 deleted keys, or rows that are written at one end would evict the whole interval. The gaps between retained pages are retained too, or each would cost an uncharged seek.

**Cost.** Up to 1/64 of the heap, and one look-up for each change while a page is retained. The first scan after a start still passes over all deleted keys.
Beyond the capacity, which takes over 32 deleted keys for each of about 500,000 rows with a heap of 4 GiB, the pages that save least are scanned again. Not measured at full size.

**Tests.** `ValidityRulesTest.identityRecordsCannotBeDeletedFromRulesVersion3`; `DeletedKeysTest`, which counts the work in the real store; `StateOverlayTest`.

## Endorsement and queries

They do not use that cache, and still passed over every deleted key, for each of up to 668 ranges of a call. The fix above had deleted the test that shows this. A reviewer, which is a model, noticed.

**Fix.** A scan of the store records each gap between rows that cost more than a seek, or 256 deleted keys, in `EmptyIntervals`, and later scans seek past it.
Each version of the state has its own exact set, as an immutable tree. A commit derives the next set by cutting out the keys that it writes.
So a returned row costs at most about one seek, which is too much for validation, but bounded by the budget.

| Option, on paper | Why not |
|---|---|
| Reject a call that passes many deleted keys | Correct contracts would fail, at some peers and until the next merge. |
| Skip only the deletions, by a bit for each block of a table | A key that is written and then deleted would still cost a pass. |
| One shared set, with the height from which each interval holds | One deletion in each block would make an interval useless for the snapshots that running calls hold. |

**Cost.** Up to half a memtable of heap, 16 MiB or about 100,000 intervals, and one look-up for each written key while the set is not empty.
A version inherits only what scans have found before its commit, so after a start, the first calls over millions of deleted keys are still slow.
A full set is emptied, so a member that keeps writing into it can cause one more pass for each 100,000 keys, or each 8,000 of the greatest length. Not measured at full size.

**Tests.** `SortedRunStateStoreTest.repeatedScanDoesNotPassOverDeletedKeys`, and `EmptyIntervalsTest`, which counts the work and compares old and new snapshots with a model.
