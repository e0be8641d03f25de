# A hash table of versions, and stage 2 on reused memory

## Problem

100,000 tx/s on two cores needed about 4 µs less per transaction. In JFR profiles of three peers of the reference
setup at 75,000 tx/s, probes of the runs were 46% of stage 1's samples in Java code: a filter word per run, two levels of
block index and the block, each a cache miss. Stage 2 followed references into objects that another core had written.

## Options for the probes

Only the last was built. The others' gains are estimates from the profile.

| Option | Bytes per key | Objection |
|---|---|---|
| A hash index in each table | 5 | Replaces only the block index: 0.4 µs. |
| One index from hash to block, over all runs | 6 | Still reads the block, and each merge rewrites it. |
| One table from fingerprint to metadata | 26 | 160 million keys do not fit in 8 GiB. |

The last objection had [ruled it out before](keys-apart-from-values.md). It applies to an index that must exist. A cache
can be absent when memory is short and incomplete after a start, and needs no file format. Flushes update it, so
commits do not. The cost is 1 GB for 40 million keys, and 5.5 to 6.7 s of CPU time for each fill. A peer that has just
restarted, or whose state is too large, gains nothing.

## Each change

`bench validate --warmup 1500000` on 40 million keys and 6 million [generated](../docs/reference/validation-benchmark.md#generated-input)
transactions, with the peer's JVM options, a heap of 2 GiB and `memory_budget_mib: 8192`. The variants ran at the same
time, each on 2 cores of an otherwise idle AMD EPYC machine, in three rounds. No merge into the base is included.

| Variant | 1,000 tx/s | Process, µs | Stages 1 and 2 | Flush | Bytes allocated |
|---|---|---|---|---|---|
| Before (3d27d73e) | 253; 276; 240 | 7.67; 7.11; 7.59 | 5.00; 4.94; 5.37 | 0.37; 0.37; 0.42 | |
| Version cache (f1b35bcd) | 304; 339; 294 | 6.37; 5.77; 6.20 | 3.97; 3.66; 4.05 | 0.59; 0.50; 0.58 | 2,130 |
| Primitive arrays, reused slices, pacing (118a82e4) | 350; 367; 340 | 5.54; 5.30; 5.43 | 3.48; 3.50; 3.66 | 0.57; 0.51; 0.54 | 1,530 |
| Proofs of absence (b76137ed) | 346; 367; 328 | 5.59; 5.30; 5.65 | 3.56; 3.42; 3.77 | 0.58; 0.53; 0.57 | 1,530 |

0.2 µs of the third row is no gain: slower compaction leaves more merges undone when the run ends.
**The last row shows no gain.** The generator's new keys are consecutive, so their block stays in the processor's cache. The change
stayed because probes that passed the cache still took about 0.4 µs on the reference setup.

An earlier benchmark separates the steps. Its eight processes were limited by their common disk, and it is noisier.
Each row includes those above it, except that the last two lack the word copies and each other.

| Variant | Stages 1 and 2, µs | Process | Kept |
|---|---|---|---|
| Before | 5.15; 5.64; 5.55 | 8.25; 8.02; 7.82 | |
| Version cache | 4.25; 5.13; 5.13 | 6.83; 7.93; 7.82 | Yes |
| Guards as bit masks; no references in long-lived arrays | 4.02; 5.09; 4.77 | 6.38; 7.84; 7.22 | Yes |
| Bundles hashed in place; reused candidates; tight prefetch loops over huge pages in the duplicate index | 3.83; 4.54; 4.40 | 6.37; 7.12; 6.80 | Yes |
| Stage 2 on the thread that prepared the slice | 4.01; 4.50; 4.51 | 6.51; 7.09; 7.03 | No |
| Word copies instead of `System.arraycopy` | 4.03; 4.36; 4.35 | 6.61; 7.00; 6.90 | No |
| `-XX:InlineSmallCode=2500` | 3.66; 4.68; 4.36 | 6.20; 7.60; 7.13 | No |
| `-XX:G1HeapRegionSize=4m` | 3.96; 4.77; 4.39 | 6.67; 7.37; 6.98 | Yes, for the pauses below |

## On the reference setup

The median first peer, in µs per transaction. Each column is one run on other machines, with unrelated changes too.

| Threads | 53990d72, 77,000 tx/s | With the cache (439c8dc8), 75,000 | With reused slices (10bbf27c), 81,000 |
|---|---|---|---|
| Stage 1 | 5.65 | 3.74 | 3.60 |
| Stage 2 | 2.04 | 1.92 | 1.55 |
| Commit | 1.21 | 1.16 | 1.01 |
| Flush and compaction | 1.04 | 1.16 | 1.14 |
| Sum | 9.94 | 7.98 | 7.30 |

That is 2.6 of the 4 µs. Two changes answer observations there, and have no measurement by themselves:

- A flush took a whole core and compaction a third, which a peer at 85% load does not have. They now take a fifth and an eighth.
- A block of 1 MB was a humongous object in G1's regions of 1 MiB, and such objects caused 22 of one peer's 26 young pauses.

## Distance to the roofline

Two CPU profiles of 76bcad6c on the idle machine at 120,000 tx/s, the warm-up included.

| Work | µs | Floor |
|---|---|---|
| Root signatures | 0.73 | 0.66 in the library |
| SHA-256 in stage 1 | 1.05 | About 0.5, at 40 ns per block |
| Decoding and stateless checks | 0.76 | 0.9 with stage 2, in a prototype |
| Stage 2, of which the duplicate index 0.43 | 1.25 | |
| Probes: memtables 0.28, cache 0.24, runs 0.15, other hashing 0.10 | 0.77 | 0.10 for the cache's misses; 0.3 in a prototype |
| Commit | 0.59 | 0.25 for the log |
| Flush, of which the cache 0.24 | 0.75 | |

## SHA-256 in vector lanes

Hashing is now the largest item, and a bundle's hashes are independent. Nanoseconds per block, without moving
the messages into lanes:

| Implementation | Shared Intel machine, 16 lanes | Idle AMD machine, 8 lanes |
|---|---|---|
| The JDK, messages of two blocks | 84 to 95 | 55; 56 |
| The JDK, long messages | 55 to 62 | 40; 40 |
| The incubating Vector API | 28 to 31 | 51; 51 |
| Loops over lanes, left to the compiler | 194 to 281 | 169; 101 |

It gains only with AVX-512, and was not kept. A prototype in the validator with a fixed 16 lanes gave the right commit hash.
The benchmark that included it timed out on the AMD machine, probably because the API emulates missing vector widths.

## Wrong guesses and faults

- The first profile with the cache showed no gain: the fill overlapped the timed part. `bench validate` now waits for it.
- Reused slices were expected to save 1 µs and saved 0.4. Cache misses moved from reading objects to writing cold arrays.
  Running stage 2 at once on the same thread should have removed those, and did not show.
- The first proof of absence read the completion mark only after the bucket. A probe that raced with the last step of the fill
  could report an existing key as absent, and so give one peer a wrong flag. The model tests passed; a review by a model that had not written
  the code found it. `theEndOfTheFillMakesNoExistingKeyAbsent` reproduces it.

## Allocation

The goal of no allocation is missed. Stages 1 and 2 still allocate about 550 bytes per transaction, 600 fewer than before.
Commit listeners receive about 170 of them: the ID, the `ProposalView` and the `CommittedTransaction`. The rest are readers, sets and
reference IDs that escape analysis misses, and objects per endorsement. The collector's threads take 0.1 µs per transaction for the
whole peer. The other 1,000 bytes of the benchmark are copies of blocks, memtables and index files.

## Not built

An identity's key is one of a transaction's 2.66 probes, and almost never changes. A table of identities
that stage 2 invalidates would save an estimated 0.2 µs.
