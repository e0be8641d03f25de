# Validation without values

## Problem

100,000 tx/s on two cores leaves 11 to 14 µs per transaction for the whole peer. Validation copied every
key and value into objects, loaded values that it never used, and kept its overlay in a `HashMap`.
Loading values also let one transaction of 660 empty ranges take 500 ms beside large values.

## Method

`bench validate --warmup 1500000` on 4 million transactions and 10 million keys of
[`PeakLedgerGenerator`](../docs/reference/validation-benchmark.md#generated-input), pinned to 2 cores, with the
peer's JVM options and a heap of 2,400 MiB. *Dedicated* is an AMD EPYC virtual machine that ran nothing else,
with old and new alternating. *Shared* is a busy Intel machine, on which everything costs about half as much again.

## Each change

| Change | Machine | Before | After |
|---|---|---|---|
| Views of the block's bytes, batched probes and an array overlay (89bbc42 to 352b4e0), tx/s | dedicated | 148,600; 166,900; 142,300 | 236,000; 271,000; 287,500 |
| Of that, stage 1 with the probes, µs | | 7.8; 7.3; 8.4 | 4.7; 4.0; 3.9 |
| Of that, stage 2, µs | | 2.4; 2.1; 2.4 | 1.6; 1.4; 1.2 |
| The three rows below and the [saved index](duplicate-index.md) (810c6aa to 30057f9), tx/s | dedicated | 247,200; 184,800; 225,200 | 219,100; 212,400; 230,600 |
| One digest call per short hash: IDs, leaves and roots, µs | shared, one profile each | 1.71 | 1.43 |
| Contracts and guard rules in arrays: checks of an execution, µs | the same | 0.51 | 0.44 |
| Prefetching the slots and chains of a slice: stage 2, µs | the same | 2.48 | 1.98 |

The first row's start already had the new store, whose unbatched reads are slower than those of 0.1.0, so
it is no ratio to that release. **The second comparison shows no gain.** Equal code ranged from 7.0 to
10.6 µs between runs, which hides the 0.8 µs of the profiles.

With large values around them, 660 empty ranges now take 4 ms in stage 2 (shared).

## What did not help

The variants ran at the same time on the shared machine, where two equal builds differ by about 2%.

| Variant | Stages 1 and 2 before, µs | After |
|---|---|---|
| Stage 2 on the thread that completed the slice's stage 1 | 7.55; 7.82 | 7.49; 7.65 |
| Slices of 256 transactions | 7.49 | 7.48 |
| One lock of the duplicate index per slice | 7.73; 8.08 | 7.80; 8.21 |
| Bit masks of each entry's endorsers | 7.73; 8.08 | 7.56; 8.19 |
| A young generation of 16 MiB, which stays in the cache | 7.23 | 7.28, and 1.2 more in the collector |

None was kept. The profile blamed the code after each unlock, but the lock was not the cost.

## Allocation

The plan was no allocation per transaction. Validation still allocates about 900 bytes of small objects,
such as `ProposalView` and `KeyView`, but copies no value. Collection costs about 0.15 µs. Pooled arrays
would need a second decoder, and a lifetime for all that commit listeners receive, so they were not built.
A [later change](version-cache.md#allocation) reuses what stage 2 reads.

## Distance to the roofline

In µs per transaction on the shared machine, of about 11:

| Work | Cost | Floor |
|---|---|---|
| Root signatures, 0.012 per transaction | 1.0 | 0.9 |
| SHA-256 of IDs, leaves, subsets, payloads and changes | 1.75 | 1.15 in the compression function |
| Decoding and stateless checks | 1.2 | |
| Stage 2 | 1.7 | |
| Reading and appending the block, status index | 0.8 | |
| The store: probes, memtable, flushes and merges | 4.5 | |

## Mutation testing

PIT 1.22.1 made 756 mutants of `peer.validate` and the views, and the fast tests killed 643. These survivors
touched safety, and each now has a test:

- the size limits of transactions, bundles and blocks, and the length of an identity's name;
- the identity's key, for which every test had used one absent record;
- records with effects, heads without signatures, and answers of a closed index;
- the sync after stale index files are deleted, and the quality of the keyed hash.

The others concern prefetching, buffer sizes, scheduling, error reports or the release of resources, or are equivalent.
A second run, on `StatelessValidator`, `Slice`, `ChainVerifier` and `KeyedHash` without the fuzz tests, killed 142
of 159. Two of its survivors touched safety: the handling of sessions, which then got a test of its own.
