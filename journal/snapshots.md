# Snapshots on demand

## Problem

A peer with an empty disk, or 10 million transactions behind, must endorse again within 5 minutes.
Replay grows with the ledger, so it cannot do that for an old one. A snapshot needs signatures of
several organizations over the same 40 million keys at the same height, and each signer has 2 cores
that live work mostly fills.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Upkeep at every peer | Objection |
|---|---|---|
| Full snapshot every N blocks | 34 s of CPU and 2.3 GB of writes each time | All peers pay at the same height, so all lose latency together. |
| Base plus differences | Sorting and writing every change a second time, and a new base now and then | A second log-structured store beside the state, paid for all day to serve a rare event. |
| Incremental set hash of the state | About 6 updates of a 2 KiB hash per transaction | It takes a large share of the validation budget, and cannot verify a single chunk. |
| Replay with trusted flags | None | Still grows with the ledger. |
| Pin the state at an agreed height and hash it when asked | None | The requester waits for the hashing. |

The state store already has cheap pinned views, so the commit path gained only one rule: a group of
blocks ends at a requested height. The snapshot is also as recent as possible, which shortens the
replay after it. A source keeps only the first key of each chunk and encodes a chunk again when it is
requested. A file would add 2.3 GB of writes beside the block log's fsyncs.

The duplicate index travels as the blocks of the last window. They are larger than the bare IDs (245
bytes per transaction against about 45), but the backfill needs them anyway, and a restart already
rebuilds the index from them. The same per-block summaries authenticate flags for backfill and repair.
The commit hash cannot do that, because recomputing it needs the state before the block.

## Measurements

One run. 3 organizations of 2 peers and one orderer, 40 million keys (2,170 MiB in the snapshot),
3,000 tx/s, all on one machine with 32 cores. Other work kept its load average between 90 and 210,
so elapsed times are rough, and the effect on the others' p99 could not be measured: it moved between
90 ms and 1 s with and without a recovery. Each JVM saw 8 processors, so hashing could use a whole core.

| Step | Result |
|---|---|
| Hashing at a source | 101 s elapsed, 34 s of CPU |
| Download from 3 sources, with a kill after 700 of about 2,170 chunks | 15 s, then 17 s after the restart, which resumed |
| Installation | 12 s |
| Opening, and replay of 7,000 blocks | 9 s |
| Empty disk to ready, kill included, with a snapshot that was already hashed | 76 s |
| Empty disk to ready by replay of 4,300 blocks | 47 s, of which 21 s loaded the initial state |
| Audit of 1.29 million transactions and 6 peers | 50 s, passed |

Hashing dominates. On 2 cores it gets half a core, so about 70 s. The next gain is to download chunks
while the signers still hash, and to hash the store's rows without making objects of them.
[catch-up-time.md](catch-up-time.md) has both.

## What failed

- With snapshots forced, two peers that were about 3,200 and 3,800 blocks behind reached the head by replay in 15
  and 16 s, and then went on waiting for a snapshot that they no longer needed. A download now ends when
  the peer becomes ready.
- Asking RocksDB twice to open a damaged store gave an empty one the second time. A rebuild now creates
  the store without trying to open it.
