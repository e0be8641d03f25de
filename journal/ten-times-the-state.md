# Routine jobs on ten times the state

## Problem

No routine job should cost more on an old ledger than its work requires, but nothing had run on 400 million
keys. [The sizing page](../docs/reference/sizing.md#growth-of-the-state) has the method and the present figures. All are
single runs on a busy shared machine. The first series had no memory limit.

## What the runs found

| Finding | Cause | Change | Effect at 400 million keys |
|---|---|---|---|
| The first `holdings` ended the peer with an `OutOfMemoryError` after 324 million keys, with a heap of 2,400 MiB. | `UnsafeByteOperations.unsafeWrap` of Protobuf 4.36 copies a direct buffer, so every mapped run was also on the heap. | A run reads its mapping directly. | The build ends, with a live heap of 337 MB. |
| Each audit with a checkpoint rewrote the whole state. | The checkpoint was one state file. | It names a state file, at first the initial one, and holds the later changes. | 11 MB instead of a file as large as the initial state, 23 GB |
| After every restart, the first history of a preloaded receipt hashed the whole initial state. | The chunk hashes were only in memory. | They are stored, and checked against the genesis when loaded. | 0.9 s of CPU instead of 37 |

Reading the code showed the last two, and missed the first: the index looked memory-mapped, and at 40 million
keys its 251 MB went unnoticed on the heap.

## Under a memory limit

The second series ran in a cgroup of 7.5 GiB, after these changes. The two series did not alternate.

| Job at 400 million keys | Change | CPU s before | After |
|---|---|---|---|
| Audit from a checkpoint | [Runs that are verified on use](audit-checkpoints.md) | 508 | 23 |
| First history of a preloaded receipt | The first start stores the chunk hashes that it computes anyway. A source of that file uses them too. | 37 | 0.1 |
| First page of a stock, each hour | An index of invariants | 6.1 | No scan; a page takes 0.01 |
| First `holdings` of a peer | The price of that index: a second scan | 348 | 683 |

The limit showed one more fault. The first page after the index build was empty, since its second had passed before
it reached a row. The likely cause is that the scan had evicted the mapped runs, and each page fault read 8 MiB.
They are now mapped for random reads; that was not measured again.

### Shortfalls

| Option | Objection |
|---|---|
| A key with each stock's receipted total | Every issue and load-out would write it. |
| Exact sums that follow the blocks | A block lacks the old values, so the index would need a second copy of every quantity. |
| Summing during the scan of the terms | That scan has no single snapshot, and repeating it ends reports at earlier heights. |
| Storing the sums for good | Guards that break the invariant together would never show. |
| **One scan for all stocks, stored, and repeated for at most 0.1% of the time** | Such a break shows after an hour on a small state, but after about 5 days at 400 million keys. The audit names it at its next run. |

In three alternating runs on an idle machine with 40 million keys, the first page of a further stock took 0.32 to 0.35 s of CPU
time before, and under 0.01 s after. A peer's very first page took 27 to 28 s before, and 43 to 45 s after.

## An old ledger on slow disks

`workloads/old-ledger.yaml` needed three things that arithmetic showed before any run.

| Problem | Change |
|---|---|
| A merge into the base is due only after 1.2 GB of runs, about 27 million transactions. | An operator can request one. |
| The busiest organization's reference index has 9.9 GiB, and its copy began after the snapshot: an estimated 365 s in all. | [It runs meanwhile](reference-index.md#an-empty-peer). |
| The audit would have needed 17 GiB of scratch files. | Its runs take about 1 GB. |

Regenerating 40 million keys on 2 cores took 44 s, profiled, because the common pool has one thread there. With two it takes 22 s.

## Wrong guess

An empty peer with `catch_up_mode: snapshot` fetched the initial state and replayed, which looked like a failed
survey. A source counts its later blocks in whole segments, so it reports none for a ledger of 46 MB, and no snapshot
is planned. The snapshots were timed on a longer ledger. The same mistake later spoiled the alternating runs of
an empty peer.
