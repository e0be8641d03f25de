# Following the peak

## Problem

On the reference setup at 12,000 tx/s, a history took 69% of a core in its own threads and 14% in RocksDB's, or 69 µs per transaction, and only just kept pace.
The manual gave 26 to 30 µs for catching up, and [nobody knew why](history-cost.md#keeping-up) following cost more. The aim was 30 µs, and better 15.

## Method

A bank's peer of 3 members, with 12 million keys and 1.8 million recorded transactions of the harvest-peak mix in 10,842 blocks. A third are offers, since the recording refused many operations.
A temporary hook fed those blocks to the real peer's validation at 12,000 tx/s, and read the `schedstat` of the history's and RocksDB's threads. Live figures omit the first 400,000 transactions.
For catching up, the peer started with all blocks and a history of height 0.

Other jobs loaded the host, an AMD EPYC with 32 cores on one L3 cache. The same build varied by 50% from one hour to the next, so builds ran **at the same time** on the same four cores, and only figures of one row compare.
The old build's total and profile there matched those of the reference setup.

## Why live and catching up differed

They do not differ. Side by side, the old build took 69 µs live and 71 µs catching up. Six minutes later, catching up took 47 µs, with the same blocks and files.
The earlier figures came from different machines at different times. The work is mostly cache misses, whose cost depends on what else runs on the host.

Wrong guesses: small batches, and the JIT compiler. The first 400,000 transactions cost the follower at most a quarter more than later ones.

| The old follower, live | Sort | `WriteBatch` calls | Memtable | Replaced rows | Indexer | Terms and sums | Rest |
|---|---|---|---|---|---|---|---|
| % | 14 | 10 | 18 | 20 | 10 | 13 | 15 |

## Changes

The stored format is unchanged. Figures are µs per transaction for all threads, from one pair of runs each.

| Change | Without | With | Mode |
|---|---|---|---|
| A batch is one array, sorted by cached words and encoded as a `WriteBatch` in Java. Terms bypass the hash map. Measured with the parts of 128 below. | 46.9 | 42.3 | Catching up |
| 16 memtables of 3 MiB instead of one of 64, merged by the flush. Inserts save 5.6 µs, and the flush loses 1.2. | 43.8 | 39.7 | Live |
| Replaced rows come from a snapshot of the ledger's state, if they have the version that the transaction read | 45.8 | 34.8 | Live |
| The identity contract's history skips the blocks in which no proposal names it. Only its own thread is counted. | 1.1 | 0.4 | Live, in separate runs |
| Grain caches its names by stock, and interns the shared ones. Seconds to import 6 million keys of 14 members. | 39.9 | 35.3 | Import |

| All changes, live | Total | Follower | Flush | Compaction |
|---|---|---|---|---|
| Before | 66.2; 56.7; 62.9; 61.6 | 49.2; 42.6; 47.3; 45.8 | 4.1 to 5.1 | 8.5 to 10.4 |
| After | 38.9; 34.8; 39.7; 38.9 | 22.8; 20.9; 23.3; 23.0 | 5.0 to 5.9 | 8.6 to 10.4 |

Those runs still had the parts and the interval that are rejected below. The final build took 39.1 µs beside the old one's 59.4, with a report each second and both lagging.
`audit` passed on a store of 500,000 transactions that was written live.

On the reference setup, in one run each on the same machines, a keeper's history and RocksDB took 87% of a core with 0.4.0 and 58% at 358a3f5d, or **73 and 48 µs**. RocksDB's threads have 16 of the 48.
The median lag of second peers fell from 608 blocks to 22. In overload, the history's threads took 4 to 12% of a core, as before. A report took 20 to 100 ms of the peer's CPU time,
but 4 to 6 s through the command on a loaded 2-core host, including its JVM's start. The wait for the history was not measured there.

`run-reports` also ran alternately on a machine of its own, with 8 million keys, three rounds of reports and no restart. Only the first pair was undisturbed. The candidate includes this release's other changes.

| Build | Host's delay of the 32 cores, s | µs | Largest lag, blocks | Current `holdings`, ms: median; maximum | Slowest current report shown, ms | Writes' p99, ms |
|---|---|---|---|---|---|---|
| Before | 0 | 41 | 11 | 87; 120 | 283 | 82 |
| After | 0 | 26 | 6 | 55; 100 | 130 | 78 |
| Before | 617 | The run timed out | | | | |
| After | 515 | 11, without keeping up | 1,218 | 19; 46 | 26,582 | 6% refused |
| Before | 227 | 43 | 507 | 195; 546 | 1,909 | 136 |
| After | 324 | 41 | 833 | 16; 2,647 | 7,903 | 397 |

On a host that takes its cores, a peer has no idle time, so the history gives way and current reports wait. Whether the new pacer makes that worse than the old one is not established, since the delays differed.

## What did not help

| Option | Result |
|---|---|
| Batches every 300 ms instead of 100 | 38.9 against 39.7 µs, and each current report waits for a batch three times as long |
| Parts of 128 transactions from decoding to indexing, to stay in the cache | No gain live (41.5 against 39.1), and 53.1 against 48.3 in catching up, where sorted look-ups share their index searches |
| A short loop that prefetches the sums of 512 rows | 30.1 against 28.0 s for an import |
| Universal compaction | With memtables and levels at an eighth of their size, as after 14 million transactions: 7.6 against 12.1 µs of compaction. A merge of the whole store can fill the disk that the block log needs, so it stays off. |
| 24 files in level 0, at the same scale | 10.6 against 12.1 µs, and 7 µs more for the follower's look-ups |
| Writing batches as sorted files | Not built. `SstFileWriter` has no single delete, without which settled offers leave tombstones, and it drops its file from the page cache. |
| Keeping a term that a change does not alter | Not built. It saves a tenth of the entries, but closing the term needs its start version, which neither the row nor the state has. |

## Priority

The pacer [guessed](bugs/history-stops-despite-idle-cpu.md) from the Java threads' time what was idle. At 75,000 tx/s those take 110% of a core on a keeper, but the machine has only 4 to 8% idle, since the kernel takes 50 for the network.
A limit of 75% of the cores would have given the history 40% that do not exist. It now reads the idle time, and leaves 15% of the cores, because peers stall at about 170 of 200.
Other processes can take all idle time, so the Java threads may always use 40% of the cores. A container's quota leaves cores idle, so they never get over 75%.

## What it costs

- A history pins one snapshot of the state, and a second during a batch. While it lags, these keep memtables of about 3% of the heap, and replaced files of up to the state's size, each.
- A store that starts behind has no snapshot until it has caught up once. It then saves only about a fifth, and a restarted keeper catches up more slowly than one that lagged.
- A report's cursor merges up to 32 memtables instead of 2. Opening 100 cursors took 22 ms of CPU time instead of 9, and a page of 100 rows 2.6 instead of 1.8.

## What stands in the way

The aim of 30 µs is met only on quiet cores. It is missed by 9 on the loaded host, and by 18 on the reference setup. There, 14 members have more groups, so sums with their checkpoints take 6 µs, and the state faults pages in.
A transaction still writes 7.8 entries, of which 5.1 are terms. Encoding, inserting, flushing and compacting them takes 21 of the 39 µs on the loaded host.
The rest is flat: the indexer 4, the state's look-up 4, sums 2, postings 1, decoding 1.5. Fewer terms need a new indexer, and so a rebuild, which a history with offline blocks cannot have.

The import was not restructured. It takes 2.6 to 5.9 µs per key, by host and member count. Two thirds of that are the indexer, the terms' runs and the sums, which miss the cache for each title's group.
