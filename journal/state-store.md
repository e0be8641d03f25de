# The state store and the cost of validation

## Problem

A 2-core peer should validate and commit 60,000 tx/s against 40 million keys, and 300,000 on 16
cores. On RocksDB, reads and writes of the state took about two thirds of validation's CPU. The
duplicate index could also exhaust a small heap.

## Method

`wuhollow bench validate` with a 2,400 MiB heap, G1 and `taskset`, on 2.76 million transactions of
the harvest-peak mix that 4 organizations committed at 20,000 tx/s against 40 million keys. Every
run checks the commit hash. With 4 endorsing peers the blocks need only 0.02 signature verifications
per transaction; the 0.2 modelled for the reference network would add about 9 µs.

The 32-core machine was shared, at a load average of 35 to 225, and so was its disk. The two stores
ran at the same time on different core pairs. Only figures taken side by side are comparable: the
same build gave 79,000 tx/s under heavy load and 158,000 under lighter load.

## Options

| Option | Result |
|---|---|
| RocksDB with a hot-key cache | Built; `state_store: rocksdb`. |
| An off-heap index of versions and guards over RocksDB | Not built. It keeps the write cost, 8 to 12 µs, and endorsers' reads, and must hold 40 million whole keys to be exact. |
| Memory-mapped sorted runs with a hash index per table | Built; the default. |

| 2 cores, 40 million keys | `sorted_runs` | `rocksdb` |
|---|---|---|
| tx/s, first version, 2.26 million timed | 89,500 | 44,600 |
| tx/s, final version, 0.7 million timed | 146,600; 158,000 | 59,700; 60,600 |
| CPU µs/tx in those two runs | 12.9; 11.9 | 31.2; 31.1 |
| CPU µs/tx at 25,000 tx/s | 20.5; 17.4; 24.2 | 38.2; 40.5; 42.3 |
| Block commit p50 at 25,000 tx/s, ms | 8.2; 8.3; 8.6 | 16.9; 17.3; 18.0 |
| Block commit p99 at 25,000 tx/s, ms | **78; 100; 125** | 40; 45; 61 |
| Initial load, s | 11.4 to 13.6 | 24.2 to 27.4 |
| Restart after a clean stop, warm page cache, s | 1.1 to 1.5 | 1.0 to 1.2 |
| Files; live heap | 1.9 GB; 53 to 58 MB | 1.1 GB; 31 to 42 MB, plus native memory |
| Point read; 10 rows; 1,000 rows, µs | 2 to 3; 56 to 76; 146 to 174 | 6 to 10; 28 to 39; 505 to 647 |
| State evicted from memory every second, tx/s | 3,300; 2,000; 4,100 | 5,900; 4,000; 6,500 |
| The same, 10 rows, ms | 4.9; 5.1; 6.9 | 0.4; 0.5; 1.6 |

The last two rows stand in for a state far larger than memory; no memory limit was set. They are
harsher on sorted runs, whose indexes were evicted too, while RocksDB keeps its own in native memory.

Sorted runs are the default because CPU limits a 2-core peer. They lose in three ways: twice the
bytes, slower reads from disk, and a higher commit p99 in all three runs. The cause of that p99 is
not known. The log step took 5.8 µs/tx against 2.8 in the first pair, which suggests the flush's
fsync per MiB; the allocation of a memtable on the commit thread is another candidate.

On 16 cores that other work also used, sorted runs gave 170,500, 235,700 and 339,200 tx/s as that
work declined. Stage 2 is still one thread, at 2.3 to 2.6 µs, and the commit thread at 1.7 to 2.0 µs
plus its fsync; they cap the rate near 380,000.

## Each change by itself

Cache misses, not instructions, dominated the first version's profile. All rows are on 2 cores under
heavy load, with one or two runs each, so differences under 20% mean nothing.

| Change | Without | With |
|---|---|---|
| Pipelining across blocks | 56,700; 42,500 tx/s | 83,300; 79,300 |
| No hot-key cache over sorted runs | Young pauses of 74 to 206 ms | 18 to 50 ms; the prefetch costs about 1 µs more |
| Bounded decoding of a backlog | 104,200; 78,900 tx/s; collector and compiler 2.1; 4.8 µs | 83,300; 79,300 tx/s; 1.2; 2.8 µs |
| Prefetching keys in the memtable's sort | Flush thread 2.6 µs | 1.9 |
| Batched look-ups that overlap their misses | Stage 1 threads 10.3 µs | 9.1: within the noise |
| A superseded flag instead of two map look-ups in the overlay | Stage 2 3.7 µs | 3.7: no measurable gain |
| Prefetching memtable slots on commit | Commit thread 2.4 µs | 3.3 under more load: no gain shown |

The hot-key cache was assumed to help any store. Cold keys kept replacing its slots, so every young
collection copied them. It now wraps only RocksDB.

## Budget

| µs per transaction, 2 cores | Modelled for RocksDB | Measured, final version |
|---|---|---|
| Read and verify the block | 4, with the network and the log | 0.4 to 0.5 |
| Stage 1 and state reads | 9 verify, 13 parse and hash | 4.7 to 5.7, of which signatures about 0.8 |
| Stage 2 with the duplicate index | 3 for indexes | 1.6 to 2.0 |
| Log, state write and status index | 23 for all state access | 1.4 to 1.5 |
| Flush and compaction | | 1.4 to 1.6; no merge into the base occurred |
| Collector and compiler | | 1.7 to 2.4 |

## Duplicate index and page cache

Whole IDs off the heap would take 500 MiB for a full window. Fingerprints alone would need a block
read for every true duplicate. The index keeps 32 hash bits in native memory and the whole ID in an
unsynced scratch file. Neither that nor the eviction of old log segments was measured by itself.

## Ledger length

One ledger with a million keys and 14,800 small blocks, or 3.7 expiry windows, one run each:

| Transactions | Restart, s | Live heap, MB | Mean status look-up, µs |
|---|---|---|---|
| 700,000 | 1.7 | 49 | 12 |
| 1,400,000 | 1.5 | 79 | 259 |
| 2,470,000 | 1.0 | 49 | 561 |

Restart time and heap are flat. The look-up's mean rises as more of the samples leave the duplicate
index and need a block read. That is bounded by design, but this ledger is too short to show it.
