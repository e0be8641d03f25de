# Indexes for reports

## Problem

Holdings, offers and collateral need secondary indexes over 40 million receipts; history, paging at
one height and proofs need old values; the daily position needs sums over time. A peer has 2 cores
and about 30 µs per transaction, of which indexes may take 2 to 3, and they must not delay a start.

## Options

Only the last of each group was built. The others were rejected on the estimates given.

| Secondary index | Cost |
|---|---|
| Ledger keys | Hot keys, and bytes in every block on every peer |
| Rows in RocksDB, from a commit listener | An estimated 2 to 3 µs per row before compaction, with a put and a delete per term, on all peers |
| Runs of 64-bit hashes per log segment, pointing to transactions | Cheap to write, but each row costs a block read, and the initial state has no blocks |
| **Append-only runs of (term, key), built on first use** | Nothing until used; then the figures below |

A posting is never deleted. A report checks each candidate against the state, so an index only has
to be a superset. That has three further effects: the state scan needs no long-lived snapshot, since
a key that changes during it is also in the later blocks; the order (term, key) does not depend on
run boundaries, so a cursor means the same on every peer; and compaction is just another scan, made
when later blocks have added as many postings as the last scan found.

The grain contract gives a receipt one composite term (warehouse, site, commodity, holder, bank)
instead of one per filter. Filters run over the few thousand distinct terms, so no posting lists are
intersected.

| Old values | Cost |
|---|---|
| Pin a snapshot per cursor | State per client at the peer, no failover, and no proof for a past height |
| A key history index | About 2 more postings per transaction |
| **Follow read versions** | No index. The state names the last write, and each write names the version it read. One block read per step; a preloaded value comes from the initial state file. |

The last needs a contract that reads before it writes and never deletes, as the grain contract does.
Integers that change by deltas have no such chain, so the daily position uses a second index of sums
per quarter of an hour, subtracted from the current balance.

At an earlier height, the peer undoes the later blocks for the keys of the scanned range, half a second
per request, and keeps the progress. An index of deltas by key was rejected: it needs two postings per
payment, for a rare question. The first version took the totals up to the height's quarter of an hour from
the index, and read only that interval's blocks. It assumed that block time never decreases, which is
false after a clock error, so the totals are now undone block by block too. The speed was not measured.

## Measurements

One shared 32-core machine with a load average of 70 to 230, so elapsed times are pessimistic and
noisy. Three peers with 40 million keys in RocksDB, 8 GiB and `ActiveProcessorCount=2` each, and the
default mix at about 4,100 committed transactions a second.

First scan: 73 s elapsed, 53 s of CPU, 240 MB of files. After a restart the files are reused.

Through the SDK under that load, 21 calls each after a first one, 100 rows unless stated:

| Call | Median, ms | Maximum, ms |
|---|---|---|
| `holdings` by holder; site; commodity; holder and pledge | 14; 12; 10; 9 | 23; 19; 17; 19 |
| `holdings`, 1,000 rows | 21 | 35 |
| `holdings` that matches nothing, and so reads every term | 70 | 96 |
| `offers`; successive pages of 1,000 | 14; 46 | 28; 55 |
| `collateral` | 13 | 30 |
| `daily_position` | 14 | 25 |
| `receipt_history` of a preloaded receipt with one transfer | 14 | 64 |
| `provenance` of that receipt, which has no parents | 8 | 14 |
| `receipt` at height 0 (6.4 s the first time, to verify the initial state file) | 19 | 60 |
| Status by a reference that is absent | 6 | 44 |
| Proof of a receipt; of a transaction | 67; 61 | 106; 81 |

One consumer read old events at 37,000 a second.

Upkeep while no report runs: the report threads used 0 ms in three windows of 15 s. With two reports
a second, all report threads used 4.3 µs per transaction over 662,000 transactions, the reports
themselves included. The process's CPU per transaction in alternating windows without and with
reports was 326 and 282, 238 and 236, 209 and 216 µs. That cannot resolve a few microseconds: the
peers also endorsed everything, and the machine was overloaded.

Thread CPU for indexing the 814,365 transactions of that block log, block reads included, in three
alternating processes per version with three passes each:

| µs per transaction | First pass, with compilation | Later passes |
|---|---|---|
| Terms (the same work in both versions) | 3.9 to 7.6 | 2.3 to 3.4 |
| Totals, decoding every transaction | 1.1 to 1.7 | 0.70 to 0.92 |
| Totals, searching the result for the key prefix first | 0.8 to 1.0 | 0.49 to 0.68 |

A peer that serves both kinds thus pays 2.8 to 4.1 µs, which is at or above the budget. Every other
peer pays nothing. Not tried: a decoder that reads only keys and written values, and sharing one
pass between the two indexes.

## Known weaknesses

- Offers are short-lived, so that term collects stale postings fastest, and each costs a state read
  until the next scan. A page then ends after a second with a cursor. This was not measured after
  hours of load.
- A peer that has no index yet cannot continue a cursor from below its scan.
- Totals are never compacted: a run is added for every 16 million transactions.
