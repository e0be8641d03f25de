# How the load generator knows which receipts it may act on

## Problem

An operation is valid only for the organization that holds the receipt, was offered it, or has it in
pledge. Two requirements make that hard to know. A run must continue after any earlier run, also a
killed one with unresolved operations. And the reference setup has one process per organization,
which holds only its own keys, while 77% of the mix passes a receipt to another organization.

## Options

Only the last was built. The figures for the others are estimates.

| Option | Cost |
|---|---|
| Partition the receipts; every process acts for all organizations | Every host holds all keys. 14 processes have 196 SDK instances, so bundles are 14 times smaller than in the setup being measured. |
| All processes simulate one seeded schedule and assume success | Wrong after the first refusal, so useless for overload and fault runs. |
| Rely on preloaded offers and pledges, and refill with `list_receipts` | About 150 range reads a second at peak once the preload is used up; a rerun scans 40 million rows per process. |
| Processes send each other handoffs, and save their state in a file | Needs addresses, ports and authentication between load hosts. The file is wrong after a kill or a different split. |
| Read committed blocks with their flags | One more block stream per process in a split run; a rerun reads all earlier blocks first. |

## Choice

Committed blocks. One mechanism serves reruns and split runs, and it is exact whatever happened
before. A process that acts for all organizations reads blocks only before its run, so it adds no
stream to the measured load.

Serials encode a slot and a generation, so the model is a few flat arrays and no map. Each
organization's receipts are in pools tiered by the logarithm of their rank. Rejection sampling over
all receipts would take about 280 draws to find an offer to one of 14 organizations, and thousands at 240.

Filling those pools for 40 million receipts took up to 45 s on a load host, so only the first million
ranks are now listed. The others are drawn by rejection, and an unchanged receipt is derived when it is
read. On a loaded machine, building the model fell from 9.2 s of CPU and 869 MiB to 0.6 s and 28 MiB. The
price is in the draws: 3 µs for a free receipt and 65 µs for an offer, in the first version. That was
wrongly judged harmless: it saturated the generators' scheduling threads at 75,000 operations a second
and spoiled an overload run.

## What failed

- Chained and racing operations first replaced any later arrival. With `chain_fraction: 0.1` and
  `race_fraction: 0.05` that cut the hot share from 9% to 7.2-7.9%. They now replace arrivals of the mix only.
- Goodput was commits divided by the schedule's duration. A 10 s overload whose backlog drained for
  20 s more reported 59,696 a second while at most 21,000 committed. Late commits are now left out.
- The history was written under a lock. On an oversubscribed machine the scheduling thread spent 5.0 of
  25 s waiting for it. A lock-free queue and a writer thread replaced it.
- A duplicate was the whole bundle, so `duplicate_fraction: 0.02` put 7.9% duplicates on the ledger at
  600 operations a second. The copy now has bare hashes in place of the other transactions.
- In a split run, both operations of a race committed in 1 of 494 simulated races. Another host can
  act on the receipt between the two. A shared reference would prevent it, but would turn the race
  into one on the reference key, so both are counted as commits.

## Open: 75,000 operations a second from one process

All figures are single runs on a 32-core machine at a load average of 45 to 60.

| Sender | Result at 75,000 a second offered |
|---|---|
| A stub that commits after 25 ms; 40 million keys | On schedule: dispatch delay p50 0.08 ms, p99 18-44 ms. 9 µs of the scheduling thread per operation; 969 MiB of heap. |
| The SDK with `--history`, cluster on the same machine | About 37,000 a second dispatched; dispatch delay p99 6.2 s after 6 s. The delay is counted in the latency. |

Plain instead of packed histograms changed the thread's CPU time from 12.0 s to 11.6 s, which is
within the noise. Not yet tried: an idle machine, and calling the SDK from other threads than the scheduler's.

## A generator that fell 37 s behind after 21 minutes

The suspects were a leak in the SDK and the history's queue. But the planner alone stalls. Nobody buys from
itself, so the largest buyer settles more offers than it gets, and its preloaded ones run out after about 38
million operations of the network. Rejection sampling then needs up to 65,536 draws per settlement. The
original run was not repeated. The table is from the planner alone on 40 million receipts, one run each on a
shared machine, in µs per operation of that buyer.

| Design | At 4 million | 28 | 36 | 40 | Heap, all 14 organizations |
|---|---|---|---|---|---|
| Rejection sampling beyond the first million ranks | 5.1 | 10.3 | 27.8 | not reached in 400 s | 728 MiB |
| Every local receipt listed (kept) | 2.1 | 1.7 | 1.8 | 1.7 | 975 MiB |

A filter at the peer would shrink each process's block stream, but the peer would decode every block again. It was
not built. A warehouse's process reads no stream, since it never receives a receipt.
