# Hot keys: turns for exact reads

All figures are single runs on a 32-core AMD EPYC VM, with 4 organizations and `bft`.

## Problem

An exact read under constant deltas needs one commit latency to drain them and one for itself. With
one drain per reader, one adjustment a second saturates a key once blocks are slow.

4,000 tx/s for 45 s with `--block-timeout-ms 500`, so about 2,000 transactions a block; 360 hot
operations a second on 300 shifting Zipf keys, and one adjustment a second on the hottest:

| Design | Hot: committed, ordered attempts, p99 | Exact: ordered attempts, p99 | Overall p99 |
|---|---|---|---|
| `2ecd318`: readers and deltas alternate, and any reader's retry wins | 100%, 1.00, 1.6 s | 1.37, 6.9 s | 755 ms |
| Readers queue and share one drain; stale snapshots are refused; claims time out by each block's oldest transaction (chosen) | 100%, 1.00, 2.2 s | 1.00, 1.4 s | 920 ms |

Deltas pay for it, as they wait for several readers. They are 9% of this load, so the overall p99 shows it.

The timeout was the surprise. It followed the mean age of the last 16 committed transactions, which are
those that arrived just before the cut, so the claims of the others expired in flight. With only the queue,
adjustments still took 1.22 ordered attempts (at 2,000 tx/s, on a busy machine).

A key without deltas has no queue: it would idle until the head's next retry, about 40 ms per commit.

## What deltas, early abort and retry each gain

`tools/bench/scripts/compare-hot-keys 4000 8`, on 16 cores per cut: 4,000 tx/s, 3% of them on 300 Zipf keys,
about 950 hot operations per row, with a timeout of 5 s. The script checks the balances against the commits.
The audit passed at the default cut, and was stopped by the run's time limit at the other.

| Block timeout | Update | Committed | By the first ordered attempt | Ordered attempts per commit | p99 of commits |
|---|---|---|---|---|---|
| 25 ms | read and write, retry | 96.8% | 77.1% | 1.95 | 2,098 ms |
| 25 ms | plus key claims | 98.7% | 98.6% | 1.00 | 4,317 ms |
| 25 ms | deltas | 100% | 100% | 1.00 | 89 ms |
| 500 ms | read and write, retry | 76.0% | 52.7% | 4.82 | 4,773 ms |
| 500 ms | plus key claims | 73.7% | 73.7% | 1.00 | 5,204 ms |
| 500 ms | deltas | 100% | 100% | 1.00 | 563 ms |

Retry adds 20 to 23 points to the first attempt's share; a run without retries would have less
contention, and was not made. Claims remove the wasted ordering but add no capacity. Only deltas do.

In the first run, claims still cost 4.95 attempts per commit. All operations on a key had equal
arguments, so the endorser took each for a retry of the one in flight. The benchmark now adds an ID; the
limit remains for callers whose operations are identical and have no reference.

## A queue instead of polling

Polling left the key idle between turns, and made deltas wait for every queued reader. A buyer could
also keep a receipt claimed by asking for endorsements in a loop. Parking the request would hold up the
rest of its bundle, so the endorser answers `KEY_BUSY` and later pushes a notification.

A queue model with Poisson adjustments, one a second, and a time to commit of 250 or 330 ms:

| Turns | Hot p99, s | Exact p99, s |
|---|---|---|
| Strict alternation | 0.89, 1.15 | 3.4, 7.4 |
| and deltas resume halfway through the reader's commit | 0.76, 0.97 | 2.1, 3.5 |
| and all waiting readers share a drain | 1.02, 1.63 | 1.1, 1.6 |
| instead only readers that have waited two commits, up to 9 (built with 6) | 0.78, 1.14 | 1.3, 1.9 |

The second row was built first. One run on the reference setup gave 865 ms and 2.7 s.

A wrong guess: treating every read as exclusive. An import whose 400 rows all tried to create one
balance then took one turn each, although they had become deltas, and 68 timed out.
