# What the history may cost

## Problem

The history took 90 µs of CPU per transaction on a loaded host, six times validation, on two of a member's four peers. It paused only once commits were 200 ms behind,
and not at all while a report waited. RocksDB's threads never paused.

## Priority

| Option | Verdict |
|---|---|
| `SCHED_IDLE` or nice 19 for the follower | Not built. A starved Java thread delays every safepoint, and can hold a lock of the block log. A container's quota ignores it. |
| Idle time of the cores, from `/proc/stat` | Not built. On a machine that others saturate, no report would ever be answered. |
| A token bucket over the process's CPU time, asked every 2 ms | Chosen. It needs no privilege, and counts compactions and collections. It misses the processes of installed contracts, for which only the commit backlog speaks. |
| Nice 19 for RocksDB's pools, and a write limit | Chosen. These threads run no Java code. |

`PacerTest` simulates the shares: 0.1 core beside a ledger that takes 1.3 of two, and 0.2 beside 0.5 of one. A real one-core peer was not measured.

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

A complete run at 2ce6b68f [misses L3](../docs/reference/history.md#costs). Five current calls took 8 to 27 s, 71 s in all, which is the rest of the load. No call at the earlier height took over 0.42 s.
The history used only 21 µs per offered transaction, half of what following takes. So it probably paused or fell behind on the busy peer, and current reports waited for it. This was not confirmed.
The writes' p99 rose by 13 to 18%, but that understates the cost of a history that keeps up.

## The audit

The audit replays the ledger, splits atomic transactions into calls with its own code, and gives rows and calls to grain's indexer, which it finds as a service. It sums hashes of the output,
as it does for rows. That would have found the effect that was booked under the wrong call. A second implementation of all of grain's terms would have doubled the work of each new report.

On the ledger above, on 8 shared cores, the audit of one peer took 150 s and 366 s of CPU time with its history, and 74 s and 227 s without, once each. The difference includes the earlier check of rows.
