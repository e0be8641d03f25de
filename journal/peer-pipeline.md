# The peer's pipeline and its first state store

## Problem

A 2-core peer should validate and commit 60,000 tx/s against 40 million keys: 33 µs per transaction.
A cold RocksDB read is the largest item, and must not sit in the sequential stage.

## Choices

None of the rejected options was built; they were rejected on paper.

| Question | Options | Choice |
|---|---|---|
| Reads of stage 2 | Read the store in order; or prefetch in stage 1 and correct with an overlay of uncommitted changes | Prefetch. The sequential stage took 3 to 5 µs per transaction and touches the store only for ranges. |
| Configuration blocks | Drain the pipeline; or apply the update where headers are verified | The latter. An update needs no state, and the next header needs the new orderers anyway. |
| Publication | Before the state write, with readers going through the overlay; or after it | After. It costs the write's few milliseconds per block, and readers need only a store snapshot. |
| Duplicate index on disk | Its own log; or reloading the last window of blocks | Reloading. It writes nothing. Its restart cost is bounded by the window but has not been measured at full size. A snapshot will have to carry the index. |
| Status index entry | Full ID and verdict, 47 bytes; or a prefix and a position, confirmed in the block, 8 bytes | 8 bytes, against a budget of 500 per transaction. An old look-up reads one block. |

## Measurements

One process pinned to 2 cores, a 2 GiB heap, the parallel collector, 40 million keys with 80-byte
values, 1,500 blocks of 1,000 transactions in bundles of 50 with three endorsements each; the last
1,000 blocks were timed. A throwaway driver fed stored blocks to `Ledger`, without a network. Each row
is one run, and other work loaded the machine (load average 15 to 110 on 32 cores), so CPU time is
more telling than throughput and differences under 20% mean nothing.

| Transaction | Variant | tx/s | CPU µs/tx |
|---|---|---|---|
| 1 cold read and write, 2 hot deltas | straight after the load | 36,800; 23,600 (three such runs shared the disk) | 42; 46 |
| | the same, mmap reads | 22,400 | 47 |
| | the same, mmap reads, uncompressed (4.0 GiB instead of 2.3) | 18,800 | 50 |
| | page cache warmed | 51,900 | 32 |
| | warmed, mmap reads | 55,300 | 30 |
| 3 cold reads and writes | straight after the load | 34,200 | 51 |
| | warmed | 36,700 | 51 |
| | warmed, mmap reads | 42,200 | 44 |

Loading the 40 million keys took 27 to 36 s, and warming 7 to 9 s more.

## What was wrong

The first guess was that reads were slow because of `pread` and decompression, so mmap and no
compression were tried. Neither helped. A profile then showed the block device driver: RocksDB's
table file writer drops what it writes from the page cache, so every first read of a block went to
disk. A reboot has the same effect. Reading the files once in the background gained about 25% CPU per
transaction on the first mix. On the second mix it gained nothing measurable, probably because three
reads per transaction had warmed the cache before the timed part.

mmap reads are within the noise, and turn a disk error into a crash without a message. They stay off.

## What is left

[state-store.md](state-store.md) continues from here.

The target is missed. In the profile, RocksDB was a third of the CPU and the kernel a quarter;
memtable insertion was the largest function. Validation needs only versions, guards and integers, so
an in-memory index of those behind `StateStore` should remove most of both. Batched reads were not
tried. Nothing keeps the block log's pages from displacing the state's.
