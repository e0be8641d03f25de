# Routine jobs on ten times the state

## Problem

No routine job should cost more on an old ledger than its work requires, but nothing had run on 400 million
keys. [The sizing page](../docs/sizing.md#growth-of-the-state) has the method and the present figures. All are
single runs on a busy shared machine, without a memory limit.

## What the runs found

| Finding | Cause | Change | Effect at 400 million keys |
|---|---|---|---|
| The first `holdings` ended the peer with an `OutOfMemoryError` after 324 million keys, with a heap of 2,400 MiB. | `UnsafeByteOperations.unsafeWrap` of Protobuf 4.36 copies a direct buffer, so every mapped run was also on the heap. | A run reads its mapping directly. | The build ends, with a live heap of 337 MB. |
| Each audit with a checkpoint rewrote the whole state. | The checkpoint was one state file. | It names a state file, at first the initial one, and holds the later changes. | 11 MB instead of a file as large as the initial state, 23 GB |
| After every restart, the first history of a preloaded receipt hashed the whole initial state. | The chunk hashes were only in memory. | They are stored, and checked against the genesis when loaded. | 0.9 s of CPU instead of 37 |

Reading the code showed the last two, and missed the first: the index looked memory-mapped, and at 40 million
keys its 251 MB went unnoticed on the heap.

## Not changed

- An audit from a checkpoint costs as much CPU time as the first, since it hashes the state and checks each record
  again. Storing the sums of the stocks would save the second pass; saving the first needs chunks that are verified
  on use. Neither was built.
- A shortfall could be read from the recorded adjustments alone if every stock had started balanced. An initial
  state need not, so the peer sums the receipts.

## Wrong guess

An empty peer with `catch_up_mode: snapshot` fetched the initial state and replayed, which looked like a failed
survey. A source counts its later blocks in whole segments, so it reports none for a ledger of 46 MB, and no snapshot
is planned. The snapshots were timed on a longer ledger.
