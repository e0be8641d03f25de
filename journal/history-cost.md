# What the history may cost

## Problem

The history took 90 µs of CPU per transaction on a loaded host, six times validation, on two of a member's four peers. It paused only once commits were 200 ms behind,
and not at all while a report waited. RocksDB's threads never paused.

## Priority

| Option | Verdict |
|---|---|
| `SCHED_IDLE` or nice 19 for the follower | Not built. A starved Java thread delays every safepoint, and can hold a lock of the block log. A container's quota ignores it. |
| Idle time of the cores, from `/proc/stat` | Not built. On a machine that others saturate, no report would ever be answered. |
| A token bucket over the process's CPU time, asked every 2 ms | Chosen at first, and [replaced](#keeping-up). It needs no privilege, and counts compactions and collections. It misses the processes of installed contracts, for which only the commit backlog speaks. |
| Nice 19 for RocksDB's pools, and a write limit | Chosen. These threads run no Java code. |

`PacerTest` simulates the shares. A real one-core peer was not measured.

## CPU time

A stopped bank's peer with 10 million keys and 2,171,722 transactions built its history at a start. Each row is one run, and most add to the row above.
Other jobs shared the host and its 32 MiB of L3 cache. The two runs of the final build differ by 15%, so a smaller difference in the follower means nothing.

| Build | Load average | Import, s: follower + background | Per transaction, µs: follower + compaction + flush |
|---|---|---|---|
| Before | 50, then 16 | 62 + 31 | 39 + 16 + 4 = 59 |
| Before, again | 50 | 80 + 33 | 49 + 18 + 4 = 71 |
| Import by sorted files; sums logged by number; a hash map and one sort for a batch | 8 | 46 + 0.4 | 43 + 10 + 4 |
| The same with universal compaction, on a trader's peer | 8 | 39 + 0.3 | 38 + 5 + 4 |
| Grain caches a group's names; universal compaction | 6 | 36 + 0.3 | 34 + 11 + 4 |
| Insert hints; look-ups bypass the block cache; dynamic levels of at least 1 GiB | 44 to 63 | 39 + 0.5 | 38 + 17 + 4 |
| Final: levels of fixed sizes | 14 to 20 | 35 + 0.4 | 37 + 6 + 4 = 48 |
| Final, again | 12 to 23 | 35 + 0.4 | 33 + 6 + 3 = 42 |
| Final, with batches of 100 KB instead of 1 MiB | 12 to 18 | 37 + 0.5 | 40 + 6 + 4 = 50 |

The import fell by over 60%, and a transaction by 20 to 30%. The aim of one half, or 30 µs, was missed. A live peer writes batches of about 300 KB.

- The import spills each term's keys, which arrive in order, as runs to a temporary store. Reading that back gives all terms in order, so no file is ever compacted.
- RocksDB's default fills levels from the bottom, so each compaction rewrote the imported state. Larger levels made that worse. Fixed sizes leave it alone until about 200 GB of changes have arrived.
  Until then a scan skips the tombstones of imported terms.
- Universal compaction was as cheap, but its merges of the whole store need twice the disk, and hours at the write limit.
- Wrong guess: that sums were most of the follower. Their new log gained nothing measurable there, though a checkpoint is now up to 16 times rarer.
- Wrong guess: that a batch which fits the L2 cache would be faster. Sparser inserts and look-ups cost more than that saved.

The follower's profile is now flat, and mostly cache misses: 56% Java, of which a quarter is the sort, and 37% RocksDB with its `memcmp`. A transaction writes about 7 entries.
Not tried: keeping a term that a change does not alter, which saves a tenth of the entries but needs each term's start version in the row, and writing closed entries as sorted files.

## Under load

`run-reports` ran once on an idle machine of 32 cores, at the commit "Import the history through sorted files", with `FILL_RATE=45000 FILL_SECONDS=230`. Without the history, the p99 of writes at 12,000 a second was 77 and 80 ms.
The only run with it was ended by its caller's timeout of 200 s, before the script printed the reports' times or the p99. That left slow reports as a possible cause.
The script now prints its first table earlier. That run did give 67 µs of CPU per offered transaction over 30 s. This can include catching up after the warm-up, or be the price of small batches on 40 million keys.

A complete run at 2ce6b68f missed L3. Five current calls took 8 to 27 s, 71 s in all, which is the rest of the load. No call at the earlier height took over 0.42 s.
The history used only 21 µs per offered transaction, half of what following takes. So it probably paused or fell behind on the busy peer, and current reports waited for it. This was not confirmed.
The writes' p99 rose by 13 to 18%, but that understates the cost of a history that keeps up.

## Keeping up

The reference setup confirmed the suspect. At 59b3663f and 12,000 tx/s, the follower took 53% of a core, RocksDB 14% and the whole process 98 to 110%. The pacer's limit, 55% of two cores, was 110%.
So the history had no reserve, and never made up a lag: one group of peers was 262 blocks behind on average. The ledger's own threads took only about 30%.

The signal was wrong too. The process's time includes compactions, which have the lowest priority anyway, and the JIT compiler. By reading, each paused the follower for as long as it ran, since the bucket held only 20 ms for each core.

| Option | Verdict |
|---|---|
| The old limit of 70% | Not measured again. It had saturated peers from 50,000 tx/s on, where a history cannot follow anyway. One limit cannot serve both cases. |
| Answering a current report at the history's height | Not built. A new process that has just seen its write commit would not find it in the report. |
| No limit for a history that is nearly current | Not built. A larger bucket does the same without a second mode. |
| Two buckets over the Java threads: 40% for the ledger's, 75% for all, with up to 2 s of credit for each core | Chosen. The first pauses the history at rates that it cannot follow, and the second leaves it room to catch up. |

The slowest current `holding_totals` fell from 26,560 ms to 295 ms, and the writes' p99 rose by at most 3%. The [manual](../docs/reference/history.md#reports-under-load) has the runs.
The old figure is from an earlier run, not an alternating one. The parts of the change were not measured apart: a series over three limits was lost, because its script waited for a line of progress that the benchmark never prints.

Wrong guess, above: that 67 µs per transaction might be catching up. Following live in a cold process costs that much, over twice as much as catching up does. That was [the host, not the mode](history-throughput.md), and the 40% bucket has since been [replaced](history-throughput.md#priority).

### The sort

Sorting a batch took 24% of the follower's samples. `KeySorter` sorts five bytes of each key as one `long`, and takes 16%. The follower's CPU time for 1.5 million transactions on 40 million keys was 38.0, 34.8 and 36.8 s
before, and 36.5, 33.7 and 32.4 s after, alternately, on a shared host. That is a gain of 3 to 12%, where 14% was expected. The rest of the profile: the indexer 17%, its terms and sums 18%, RocksDB's write 12%, and look-ups 11%.

### The cursor

With the history current, `search` took between 0.1 and 5.9 s, but at most 0.13 s at an earlier height. A cursor scanned each window to its next entry that holds. One block below the store's height nearly none does,
and `search` opens 100 cursors. A cursor now merges first and filters afterwards, so it scans nothing beyond its result.

On the store of 1.5 million transactions, 100 such cursors one block below its height took 96 ms before and 6 ms after, once each. At its height they took 11 and 2 ms. A scan of 1,000 sales there took 10 ms before and 18 ms after.
`search` itself was not timed again, so another cause is not excluded.

`pending_actions` at height 200 still misses the target. By reading, it scans the offers from that block's time on twice, for the page and for the count, and nearly all were made later.
A real fix needs the lowest start version of each range of keys.

### Empty ranges

| Option against the second scan | Verdict |
|---|---|
| Counting from a complete page | Not built. The preloaded offers expire last, so a page can skip all later offers and still be full. |
| A view remembers each run of at least 256 entries that do not hold, and its later cursors seek past it | Chosen, in 7795365a. It needs no change to a report or to the store's format. |

The guess was that this halves the time, since `offers` took about half as long as `pending_actions`. **That is not confirmed**: `run-reports` was not repeated at full size, for want of an idle machine.
A smaller ledger of 1 million keys, without writes, showed no gain. The table has the medians of 15 calls at height 200 through `ReportTimings`, after a restart, in ms.
The build was that of the code freeze, 76b9eb51, alternately without and with the change, on 7 cores of a shared Xeon host.

| Transactions | Report | Without | With |
|---|---|---|---|
| 0.6 million | `pending_actions` | 59; 39; 46 | 40; 40; 52 |
| | `offers` | 16; 10; 13 | 11; 10; 13 |
| 2.8 million | `pending_actions` | 70; 71; 71 | 81; 70; 70 |
| | `offers` | 12; 12; 12 | 17; 11; 12 |

`offers` did not grow with this ledger, so its page probably skipped little, and left the count nothing to reuse. The test therefore does not reproduce the miss, in which the page alone took 213 to 504 ms.
The slowest `search` took 44 ms, but without writes the history is never a block ahead, so that says nothing about its miss either.
If a run at full size shows no gain, remove `EmptyRanges`.

## The audit

The audit replays the ledger, splits atomic transactions into calls with its own code, and gives rows and calls to grain's indexer, which it finds as a service. It sums hashes of the output,
as it does for rows. That would have found the effect that was booked under the wrong call. A second implementation of all of grain's terms would have doubled the work of each new report.

On the ledger above, on 8 shared cores, the audit of one peer took 150 s and 366 s of CPU time with its history, and 74 s and 227 s without, once each. The difference includes the earlier check of rows.

One thread read the store three times. All cores now read it once, in the ranges between its files' first keys, and the names of the first state's sums are hashed once instead of for each row.
With 1.56 million transactions on 40 million keys and 55 summaries, on 4 cores of a busy host, the audit took 231 and 236 s before, and 138 and 147 s after, alternately. Its CPU time fell from 540 and 535 s to 441 and 488 s.
The two changes were not timed apart. In a profile, the names' hashes were 10% of the samples.

On 8 cores it took [72 to 81 s](../docs/reference/performance-single-machine.md#audit), but the fill shared its machine and committed only 1.05 million transactions. A further million should add 12 to 18 s, so L6 is close and not established.
`time-audit` now fills at 10,000 operations a second instead of 30,000, so that fewer are refused. That was run only with 100,000 keys. Check the count of transactions that it prints.
The audit keeps about 6 of the 8 cores busy. Not tried: scanning the store during the replay, and one scan of the first state for both its rows and its indexes.
