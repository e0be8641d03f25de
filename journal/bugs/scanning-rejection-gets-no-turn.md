# A rejection that scanned a hot key was hardly ever settled

**Found by** a tester (a model), with an installed contract: 13 such calls ended as "not settled after N attempts". No transaction of `grain` calls `scan`.

**Cause.** The SDK selects arbiters, and those give turns, only by a record's key table. A scanned row was only in a range's digest.

**Fix.** A contended record also lists its scanned rows as reads. That adds no condition, and changes neither the validation nor the protocol.

**Rerun** on real processes for 40 s, once each, on a busy host: 24 callers added to one key, and three were rejected without a pause.

| Rejection | Settled | Not settled | Committed deltas |
|---|---|---|---|
| `scan`, before | 4 | 48 | 12,827 |
| `scan`, after | 376 | 0 | 3,256 |
| `findEntry`, before (control) | 616 | 0 | 5,729 |

Every settled reason held at its height, and the audits passed.

**Cost.** These rejections now delay the key's deltas, as those with a direct read do: about nine deltas for each rejection in both runs.

**More than 16 rows.** The first fix listed at most 16 rows. Raising that alone would have fixed nothing: a waiter held the turn of one key at a time, and gave it up when the next key was busy.
A simulation showed that no reader of even two busy keys of one guard was ever served, whether it was accepted or rejected. A reader whose turn has come now places a *barrier* on all its keys, or on none.
That stops new claims until those in flight have ended. The waiters that it overtakes get a turn before the next barrier, and an unused barrier is charged like a lapsed claim.

On real processes, for 15 s each and once, on three cores: 40 callers added to 20 keys of one guard, and two others called one function without a pause.

| Function | Without barriers | With them | Deltas without, with |
|---|---|---|---|
| Another member's rejection that scans all 20 | 0 settled, 2 refused | 25 settled | 3,512, 1,804 |
| The guard's own | 6 settled | 46 settled | 2,758, 1,785 |
| Another member's update of two of them | 15 committed | 10 committed | 3,288, 2,762 |

The deltas alone committed 2,004 and 1,350 times in these two runs, so the noise is large. The update gains nothing: a guard compares another member's result before it queues it, so that result must first match by chance.

**Remains.** There is no turn for rows that do not fit in the transaction or in half a read budget, or against insertions. Such a call can still
end as `Refused` with `CONFLICT`, which is true, and is also the outcome of an accepted transaction that scans a hot range.

**Tests.** `RejectionRecordTest.arbiterQueuesARejectionBehindTheDeltaOfAScannedRow` and the tests that follow it; `KeyClaimsTest.servesReadersOfSeveralKeysThatAreAllBusy`.
