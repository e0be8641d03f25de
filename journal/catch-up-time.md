# Shortening the catch-up

## Problem

At peak, two peers [needed 608 s and 538 s](twenty-minutes-at-peak.md#catch-up) to endorse again. The
target is 300 s.

## Roofline

Computed for the reference machines, 2.4 GB of state and 0.36 GB of window blocks.

| Step | Bound | Time |
|---|---|---|
| Scan and SHA-256 at a source | About 10 CPU-s, on half a core | 20 s |
| Download | 1 Gbit/s; the disk needs 20 s, and the receiver 17 to 25 CPU-s | 23 s |
| Installation | 2.4 GB at 135 MB/s | 18 s |
| Replay of what arrives during T seconds | 12,000 / (42,000 - 12,000) | 0.4 T |

## Method

One machine: 3 organizations, one orderer, 3 sources, 40 million keys, heaps of 2 GiB, no added round
trip and one shared disk. The sources, the orderer and the generator shared 6 cores, and each node saw
2 processors. The returning peers had 2 other cores. Other work kept the remaining cores overloaded.
Three endorsers carry the whole load here, so most runs used 6,000 tx/s. Each row is one run, the runs
did not alternate, and rows 3 to 5 include unrelated changes, such as the collector in rows 4 and 5.

| | Run | Hashing | Its CPU | Download after it | Install | Replay | Start to ready |
|---|---|---|---|---|---|---|---|
| 1 | Before, with the memtable fix; empty disk | 44 s | 20.2 s | 33 s | 15 s | 12 s | 115 s |
| 2 | Chunks encoded from the store's rows; empty disk; profiled, with cold sources | 32 s | 9.7 s | 24 s | 15 s | 10 s | 90 s |
| 3 | Download during hashing; 3.0 GB of ledger behind | 46 s | 10.0 s | 2 s | 15 s | 5 s | 78 s |
| 4 | Both at once on the same 2 cores, one lying source, both killed at 35 s | 28 s | 8.1 s | 38 s | 22 s | 13 to 15 s | 131 and 133 s |
| 5 | 12,000 tx/s, over 3.9 GB behind, one lying source | 40 s | 7.8 s | 4 s | 11 s | 6 s | 68 s |

In row 4, the limit of 40 MiB/s at the two correct sources bounded the download. The kill cost 22 s,
of which 10 s passed while the cold JVMs checked 900 staged chunks.

## Each change

| Change | Gain by itself |
|---|---|
| One cursor per chunk, and no objects per row | Hashing took 9.7 CPU-s in place of 20.2, and serving 3.1 in place of 13.1. The bytes are the same. |
| A window of 32 parts in place of 16 | Not isolated. It is meant for round trips, which this setup lacks. |
| Download during hashing | Both phases took 48 s in place of 55 s. Serving shares the source's half core with hashing, and each source served a third here, against a seventh among 14 organizations. |
| A rounded height, and the survey directly before the request | In row 4 both peers chose one height, so each source hashed once. |
| Replay pauses during the download | Not isolated. Replay alone used 88% of the 2 cores. |
| The SDK's slow start; readiness at a lag of 300 ms in place of 5 s; a later and slower backfill | Not separated. The worst p99 over 5 s after readiness was 562 ms in row 1, against about 100 ms otherwise. It was 1,026, 217 and 227 ms in rows 3 to 5. The spike of row 3 is unexplained. |

## Latency during the transfer

The p99 over 5 s stayed between 72 and 129 ms in row 4, against 73 to 238 ms before it. In row 3 it rose
from about 110 ms to 160 to 490 ms, and in row 5 from 100 ms to 200 to 580 ms. In a further run at
12,000 tx/s, the 6 shared cores were 83% busy before the request and 95% after it. The mean wait of a
request then rose from 2 to 10 ms to 30 to 310 ms, and p99 reached 2 s; the log's fsync stayed under
4 ms. That run was stopped after 50 s, before the hashing had ended.

So the throttle bounds a source's share, but does not protect a source that lacks that half core. The
reference setup prefers sources that use about 75% of their 200%. A throttle that follows the source's
queue wait was not built.

## What did not pay

- **The replay was not limited by its downloads.** It ran at 65,000 tx/s with both cores 88% busy, a
  fifth of that in the JIT compiler. At peak a reference peer spends about 44% of a core on 12,000 tx/s,
  which makes 54,000 the roofline of the measured 42,000. Checking each stripe twice costs a few percent.
- **One key comparison less per merged row.** Alternating scans took 6.5, 5.7 and 6.3 CPU-s before, and
  5.7, 6.1 and 4.4 after. That is within the noise, so it was reverted. SHA-256 took 2.4 to 2.7 s.
- **Installing during the download** was not built. Both write to one disk, so it would save about 3
  of 41 s, and the old state would be gone before the new one is complete.

## Signers that stall

A signer that reported one more byte at each poll could hold an attempt for 30 minutes. Reported
progress proves nothing, and one foreign signer can sign a false manifest at once, so neither sets the
deadline. It follows the state's size, and shortens once a signer that must be correct has finished.
Signers that serve correct chunks just within the 15 s timeout can still slow a download if nearly all
of them do so.

## What failed

- With the backfill delayed, archiving ran first. The backfill then left a gap in each directory, and an
  audit that ran meanwhile reported intact blocks as missing. Archiving now waits too.
- A peer without an open ledger has no `wuhollow_height`, which the benchmark read as 0. That is now a
  missed sample.
