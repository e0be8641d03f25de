# Lanes, assembly and backpressure in the orderer

## Problem

Seven 2-core orderers, 20-60 ms apart, must order 30,000 transactions of 400 bytes a second (12 MB/s).
A leader that sent all payload would send 72 MB/s, about 0.3 of a core and most of a link. An isolated
message costs 130 µs at each end and a verification 47 µs. Any orderer can return with an old disk.

Figures marked *estimate* come from those unit costs. The alternatives were compared on paper and
not built.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Certificates | A hash-chained lane with a certificate for its tip only: at most 35 verifications per decision, but validation and fetching must walk the chain. One certificate per batch: 350 batches/s x 5 = 1,750 verifications/s, 8% of a core (*estimate*). | Per batch. Validation is stateless, hence equal on all orderers, and a header follows from the decision alone. |
| Gaps in a lane | Refuse the value, which makes validity depend on undecided predecessors. Skip at assembly. | Skip. The skipped batch stays pending and ages against the leader. |
| Blocks per decision | One: a plugin that decides once per 60 ms would cap the network at 33,000 tx/s. Several. | Several. |
| When to sign a header | After its payloads arrive, or at the decision. | At the decision: a withheld batch then delays only the orderers that lack it. |
| Batching window | Fixed 5 ms: 1,400 batches/s and about 5,400 messages/s per orderer, 0.7 of a core. Fixed 20 ms: a quarter of that, but 20 ms also for one busy lane (*estimates*). | 3 ms per active lane, from 5 to 20 ms, and none when idle. |
| Incarnation | A counter on disk repeats after a restore. A value learned from others can be inflated by a liar. | Clock seconds and random bits, above all known values. |
| Block time | The leader's clock needs a check against the local clock, which correct orderers answer differently. | Medians of the receipts' times. |
| Backpressure | A gate that opens and closes on lag refuses light organizations too, and idles the peers for a report interval. A common rate limit per organization. | The rate limit. In the fluid model of `AdmissionTest`, at 2.5 times capacity, peers stay over 95% busy with under 1.5 s of backlog. |

## What was wrong at first

- Resuming within a decision from the lane cursors alone. A certificate that was skipped for a gap is
  accepted on the second pass, once the cursor has advanced, and the chain forks. The metadata now
  holds the decision's sequence and an index; `BlockAssemblerTest` resumes after every block.
- Indexing batches by digest. A bundle that a client submits to two idle orderers gives two batches
  with one digest. The index is by position.
- Changing the incarnation after a certification timeout. Without a quorum, each attempt fills the
  budget of the reachable orderers with batches that they may never drop.
- Bounding a lane by bytes only. On starved orderers the 8 MiB window held accepted bundles for up to
  8 s (below). A lane now also stops while a batch is overdue.

## Measurement

Seven orderer processes without peers, one client, bundles of 20 or 40 transactions, one subscriber,
loopback. The 32-core machine had a load average of 45 to 98 from other work, so the latencies show
starvation and not the design; CPU includes JIT compilation. One run per row, of 4 to 8 s after 12 s
of warm-up, and before the last fix above.

| Plugin | Offered tx/s | Ordered | CPU per orderer, cores | p50 / p99, ms |
|---|---|---|---|---|
| `bft` | 30,000 | all | 0.63-0.81 | 452 / 1,017 |
| `bft` | 60,000 | all | 0.55-0.75 | 614 / 1,202 |
| `bft` | 10 | all | 0.15-0.18 | 40 / 63 |
| `raft` | 30,000 | 4 of 12,000 bundles refused | 0.78-0.93 | 504 / 1,234 |
| `raft` | 60,000 | all | 0.70-0.83 | 502 / 1,201 |
| `raft` | 10 | all | 0.18-0.43 | 45 / 98 |

During warm-up, and in a second `bft` run at a load average above 90, p99 reached 1.8 to 8 s and up to
39% of the bundles were refused. The count of delivered bundles equalled that of accepted ones.
