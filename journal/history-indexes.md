# A history that is built forward

## Problem

Reports undid blocks, which lack the previous values. On 10 million keys `holding_totals` took 13 s, and timed out 2 million
transactions back. Each kind of undo needed its own progress record, cache and refusal, and about 24 recorded bugs came from them.

## Options

Only the chosen ones were built. The others were rejected on the reasons given, without a measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Store | Our state store: one version per key, whole-key probes, and a commit protocol made for the ledger. Our own runs: cheaper, but the largest part of the deleted code. | RocksDB, which already ships for the conversion of old stores. No log of its own; the head is part of each batch. |
| Old values | Only the replaced rows, beside the live state: no import, but a follower that lags or restarts no longer has the state before its block. | A copy of the base state, and every change |
| Layout | (key, version) with tombstones: a page of `offers` would skip every offer that has ever been settled. | Open entries, and closed ones filed under the smallest aligned window of 16^k heights that contains them. A read merges one window of each size. |
| Sums | An entry per change: two more writes for each of about four names per transfer. | One log value per block, and a checkpoint every 65,536 changes |
| Totals by time | Buckets of a quarter of an hour: a history that starts late cannot know whether an offline block ran ahead, which was the job of the block summary. | A time names a height, and a period is a difference of two sums. |
| Contracts | One store: a dead indexer stalls all, and a new version needs a partial rebuild. | A store and a thread each. An idle one costs 1.3 µs per transaction, to decode the blocks. |
| Undecryptable payments | Pause until the key arrives: one lost key would end all reports. | Store the ciphertext, and decrypt at each read. |

The rule for time trusts the later clock, as the orderers do. If most clocks jump back by a week, that week's movements all count on its first
day, in reports at later heights. Reports at earlier heights stay as they were.

## Measurements

40 million keys, the harvest-peak mix, one run each, on 8 cores that other jobs shared (load average 70 to 125 on 32).
The runs differ in both settings and indexer, so no change was measured by itself, and none was repeated.

| Run | Import: follower + flush + compaction, s | Per transaction: follower + compaction and flush, µs |
|---|---|---|
| Indexer 5; partitioned index and filters; memtable of 32 MiB; single look-ups | 163 + 40 + 240 | about 66 + 55 |
| No indexer; the settings below | 49 + 19 + 21 | 21 + 10 |
| Indexer 6, with more terms and sums; whole index and filters; 64 MiB with a filter; 6 files in level 0; batched look-ups; cached postings | 255 + 38 + 176 | 53 + 36 |

In the first run, look-ups of replaced rows took 44% of the follower, and seeks of last postings 11%. In the third they take 20% and 5%;
terms and sums take 41%, and RocksDB's write 16%. Validation and commit took about 14 µs per transaction in the same run.

The estimate beforehand was 40 µs in all. Terms and sums are two thirds of the cost, so the next steps are fewer terms for an offer, keeping a term that a change
does not alter, column families that spare closed entries the compactions, and an import through sorted files.

The follower got a quarter to a half of a core under 12,000 transactions a second, and fell behind. So the latency under that load, the effect on the
write p99, and a distance of 10 million transactions are not measured. [history-cost](history-cost.md) continues from here.

## What the tests found

- After a change of the indexer's version, the old store answered until its thread noticed. A read now requires that the thread has seen the read's configuration.
- A store of another chain that was ahead of the ledger waited forever. A ready ledger now discards it.
- With only the first of four peers running, a member had no reports. A peer now starts a history when both default ones are absent.
- An atomic transaction's written key was booked under its last call. Each call now has its own effect, from its interim value.

## What was given up

The audit recomputed grain's terms, totals and invariants. It then compared the rows of every height for all contracts, and only the checksums of the rest. [Later](history-cost.md#the-audit) it got them back.
