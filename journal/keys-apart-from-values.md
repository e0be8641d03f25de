# Keys apart from values

## Problem

With 160 million keys the state took 7 GB, peers with 8 GiB sat at their disks' 3,000 IOPS, and 5% of
12,000 tx/s were refused. On 40 million keys, the store wrote 320 bytes for 89, and its flush and
compaction were the largest item in the budget for 100,000 tx/s. Such a peer has about 4.9 GiB of page
cache beside its heap, or 30 bytes per key for everything.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Bytes per key in memory | Objection |
|---|---|---|
| A hash index of fingerprints and metadata beside the old tables | Over 20 | Fingerprints that err less than once in 2^64 cost more than prefix-compressed keys, and no memory remains for values. |
| A log of values with an index | 5 more, for the pointer | Needs its own garbage collection. The values are only 28 bytes. |
| A key file with a hash index per table | 14 | 0.9 GB for an index that saves about two cache misses. |
| A key file with a sparse index in the heap | 8.6, and 0.5 of heap | An ordered search per look-up. |

Separating the keys was assumed to be enough. But the busiest endorser reads about 5,000 random values a
second, and with 28.5 bytes per value a third of them would miss the page cache. A dictionary code such as
FSST was estimated to save 9 bytes, and needs training. XOR with the previous value saves 14, and needs
neither: 160 million keys take 3.66 GB, or 22.9 bytes each. Preloaded neighbors are more alike than real
ones will be. With random goods the benchmark's keys fell only from 41.2 to 34.5 bytes. The code takes about
40% of the CPU time of a scan or a load.

RocksDB's remaining advantage was its size, 27 bytes per key; it [validated at half the
rate](state-store.md) of the old store. It was not measured again. Its library remains only to convert
existing stores, since a replay of a year's blocks would take hours, and is impossible with archives offline.

## Result

`StateStoreBenchmark` ([command](../docs/reference/state-store.md#costs)), alternating, on an otherwise idle AMD EPYC
machine. The old store is that of 9fffb41 under the same benchmark, with its arguments built outside the
timed part. The new one is 8d4af731.

| Per transaction | Old | New |
|---|---|---|
| Probes, CPU µs | 2.60; 2.36; 2.20 | 1.46; 1.56; 1.79 |
| Memtable | 0.35; 0.34; 0.28 | 0.17; 0.19; 0.21 |
| Flush | 1.20; 1.12; 1.02 | 0.42; 0.46; 0.50 |
| Compaction | 0.92; 0.77; 0.75 | 0.47; 0.50; 0.52 |
| Total | 5.07; 4.60; 4.25 | 2.52; 2.70; 3.02 |
| Bytes written | 215; 219; 214 | 110; 107; 106 |
| Longest `apply`, ms | 11.1; 5.0; 2.8 | 3.1; 6.3; 3.8 |
| One value, µs per read | 3.6; 4.0; 3.7 | 3.5; 3.9; 3.9 |
| An empty range, µs per read | 94; 95; 98 | 26; 25; 28 |

At 300,000 tx/s both stores' paced compaction falls behind. Both therefore have more runs than a peer, and
end with merges undone, so compaction and bytes are understated and reads overstated. On the reference
setup, flush and compaction took 8% of a core at 84,000 tx/s, which is 1.0 µs.

The changes were not timed singly on an idle machine. By the profiles, the flush's gain is the radix sort and the absent
hash index, less the cost of compression. Compaction's is the smaller rows, a fan-in of 8 instead of 5,
and merges into the base at half its rows instead of a quarter.

## Wrong guesses

- A probe was estimated at 0.55 µs per transaction, from overlapped cache misses of 15 ns. In a profile on
  the reference setup the first version took 2.7. Each overlapped miss cost about 50 ns, probably because of
  nested page walks. The estimate is still missed by a factor of three.
- That profile had 21% in a binary search over all block heads, which now has two levels, and 15% in the
  shared cache of identities, whose hits followed three references. The cache is now flat and per thread.
- Searching the upper level one key at a time, as if it stayed in the cache, made it the largest item of the
  profile on the shared machine. It now runs in lockstep like the rest.

## What remains

The largest items are one filter word per run and five cache lines per block. Blocks of 16 keys would save an
estimated tenth of the probe, for 2 bytes per key. One interleaved filter for all runs would save about as much.
Neither was built. Locking the key files was not measured under memory pressure.
