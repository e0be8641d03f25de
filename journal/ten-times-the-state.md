# Routine jobs on ten times the state

## Problem

No routine job should cost more on an old ledger than its work requires, but nothing had run on 400 million
keys. [The sizing page](../docs/reference/sizing.md#growth-of-the-state) has the present figures, and the last section the method. All are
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

## All jobs, before release 0.2.0

| Preloaded keys | 40 million | 400 million |
|---|---|---|
| Key files, GB | 0.35 | 3.45 |
| Value files, GB | 0.57 | 5.71 |
| `initial-state.bin`, GB | 2.27 | 22.8 |

Each size has the wall time, the CPU time and the bytes written. A CPU time after `+` is that of one source
peer. The measured peer and the audit each ran under a **memory limit of 7.5 GiB**, page cache included.
The figures were recorded in commit `7c9d439a`. Those of audits are too low, because they omit its reads of
the stored state, the indexes and the blocks below its checkpoint.

| Job | 40 million: s | CPU s | MB | 400 million: s | CPU s | MB |
|---|---|---|---|---|---|---|
| **Routine** | | | | | | |
| Restart after a clean stop, four runs | 3.6 to 6.4 | 8.3 to 8.8 | 16 | 3.2 to 4.7 | 8.0 to 9.2 | 16 |
| Restart after SIGKILL, replaying 100,000 transactions | 3.6 | 10 | 24 | 7.4 | 15 | 24 |
| Catch-up of up to 400,000 transactions by replay | 7.0 | 26 + 0.1 | 151 | 11 | 30 + 0.1 | 148 |
| The same by an incremental snapshot | 6.6 | 22 + 0.3 | 160 | 6.3 | 18 + 0.3 | 108 |
| Backup of 100,000 more transactions | 2.8 | 3.0 + 0.2 | 34 | 2.7 | 2.9 + 0.1 | 34 |
| Audit of 100,000 more, from its checkpoint | 5.2 | 22 | 28 | 6.5 | 23 | 28 |
| `status` by ID or reference, four runs | 2.5 to 4.0 | 0.1 to 0.9 | 0 | 2.0 to 2.3 | 0.1 | 0 |
| **Once** | | | | | | |
| First start | 13 | 21 | 927 | 71 | 105 | 9,178 |
| Catch-up from an empty disk, by a snapshot | 35 | 28 + 12 | 1,849 | 299 | 153 + 127 | 18,077 |
| First backup, without `initial-state.bin` | 44 | 24 + 24 | 1,107 | 460 | 194 + 213 | 9,075 |
| First audit, of 100,000 transactions | 15 | 61 | 92 | 160 | 448 | 746 |

### Limits

- The jobs under **Once** read the whole state. For an empty peer, so does each source, one in each of more than a third of
  the organizations. That catch-up needs disk space for the state twice.
- An empty peer also copies its organization's reference index, in about 22 s per GiB, at the same time.
- A restarted peer is ready before its files are in memory, and loads them in the background. The replay
  after SIGKILL ended when it had read 1.0 GB at 40 million keys, and 2.0 GB at 400 million.
- The disk was not limited. At 400 million keys, a scan of the state read 5.7 to 7.5 GB, a first audit 46 GB, and one from
  a checkpoint 1.4 GB in small reads. At 125 MiB/s and 3,000 IOPS these would take an estimated 50 s, 350 s and up to 110 s.

### Method

These are single runs on one shared 32-core machine with a load average of 28 to 118, some of them
concurrent, so compare CPU times and bytes. Four peers and the orderer ran, each seeing 2 processors. The
measured peer had a heap of 2,400 MiB, the other peers 1 GiB, and the audit 4 GiB with 4 processors. The limit was a
memory cgroup, which a backup shared with its peer. The runs precede the [version cache](../docs/reference/state-store.md#version-cache),
which only the smaller state would have.

```sh
wuhollow cluster init --dir D --hosts loopback.txt --orgs 3 --peers-per-org 2 \
  --keys 400000000 --expiry-window-blocks 400 --set memory_budget_mib=8192
WUHOLLOW_JAVA_OPTIONS='-Xms2400m -Xmx2400m -XX:ActiveProcessorCount=2' wuhollow peer --dir N --warm-up-s 0
wuhollow backup --dir N --to B --rate-mib-s 1000
wuhollow audit --dir N --checkpoint C
```

- `wuhollow bench` sent the default mix between the jobs. The transaction counts are those that it offered.
- Starts and catch-ups are timed from the start of the process until the peer is ready. `catch_up_mode` forced each method.
- A peer's files were evicted from the page cache before each timed start, and the initial state before each audit.
- For `status`, the wall time is the command's, with at least 2 s for its JVM. The CPU time and bytes
  are the peer's.
- The bytes of the other jobs include 9 to 13 MB that each JVM writes at its start.
