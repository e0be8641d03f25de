# Growth of the ledger

## Problem

The ledger gains 600 million transactions a year, and the longest one so far had 18 million.
`LedgerGenerator` committed 120 million through the peer's pipeline, on 4 shared cores in about 20 minutes,
and stopped at 21 GB for lack of disk. Hard links kept a copy at four lengths. `RestartBenchmark` then
started the old and the new build in turn, three times at each length. [sizing.md](../docs/reference/sizing.md#growth-of-the-ledger)
has the method. The new build's index files were made from the old ones' entries, by its own writer and merger.

## Result

Only status requests without `expiry_height` grew: they read 4, 19, 57 and 114 files. Looking up a transaction
by its ID and exporting its proof use them. A year would have cost about 20 ms per ID, extrapolated.

| Transactions | 5 million | 20 million | 60 million | 120 million |
|---|---|---|---|---|
| Absent, without `expiry_height`, µs, before | 566; 298; 168 | 1,429; 550 | 3,357; 3,050; 1,798 | 6,355; 3,209; 3,945 |
| Absent, without `expiry_height`, µs, after | 115; 301; 69 | 283; 314; 80 | 143; 121; 99 | 221; 124; 101 |
| Oldest, without `expiry_height`, µs, before | 608; 639; 239 | 1,376; 548 | 2,897; 2,608; 1,761 | 6,859; 4,647; 4,046 |
| Oldest, without `expiry_height`, µs, after | 395; 499; 156 | 709; 764; 149 | 368; 246; 211 | 417; 293; 187 |
| Start to first answer, s, before | 26.0; 18.3; 6.2 | 29.8; 23.6; 7.9 | 25.9; 17.3; 5.0 | 16.5; 19.7; 7.7 |
| Start to first answer, s, after | 27.0; 14.0; 5.7 | 23.4; 16.6; 5.8 | 15.8; 17.6; 6.8 | 25.0; 5.8; 7.2 |
| Start, CPU-s, before | 14.4; 14.4; 11.2 | 17.2; 14.8; 9.9 | 14.7; 11.5; 9.7 | 17.8; 13.9; 14.0 |
| Start, CPU-s, after | 15.1; 14.6; 9.9 | 14.4; 12.3; 9.7 | 14.8; 11.8; 12.9 | 13.4; 10.0; 13.5 |
| Live heap, MiB, before | 37; 37; 37 | 28; 28; 28 | 30; 30; 30 | 33; 33; 33 |
| Live heap, MiB, after | 32; 32; 32 | 23; 23; 23 | 25; 25; 25 | 29; 29; 29 |

One run of the old build at 20 million lost its connection after the heap histogram, at a load average
near 260, and has no look-ups. A ping timeout is the likely cause; it was not examined.

## Options

| Option | Verdict |
|---|---|
| Keeping the files open or mapped | Still linear, and descriptors or mappings grow too. |
| A Bloom filter per file | Still linear, and takes about 750 MB of memory a year. |
| Requiring `expiry_height` | A person has only the ID. |
| **Merging adjacent files, with more partitions in a larger file** | Chosen. |

At 120 million, merging had cost 0.18 µs of CPU and 27 written bytes per transaction. An entry grew from 8
to 10 bytes, for a wider height. A damaged file now makes a longer span `UNKNOWN` while it is rebuilt.

## What still grows

A start lists the names of the log's segments, 320 here and about 3,000 a year, and each scrape of
`wuhollow_ledger_bytes` reads their sizes. The first did not show in these figures, and the second was not
measured. Neither was a cold page cache or a start after a crash. The state was held constant, although a
real one grows.

## The state's growth is live data

The state grew by 13 bytes per transaction, which could have been tombstones or old versions. After 980,497
transactions of the default workload, a peer's merged base held 2,175,558 records and no tombstone. The audit's
replay to the same height gives exactly as many: 2,000,000 initial keys, 146,338 from splits and 29,220
from issues. Their keys and values are 8.5 bytes per transaction, and the base grew by 11.1. Existing
values did not grow in sum.

## Figures of release 0.1.0

| Transactions | 5 million | 20 million | 60 million | 120 million |
|---|---|---|---|---|
| Blocks, GB | 0.9 | 3.5 | 10.5 | 21.0 |
| Status index files | 4 | 4 | 4 | 5 |
| Start to first answer, s | 14.0 | 16.6 | 15.8 | 7.2 |
| Start, CPU-s | 14.6 | 12.3 | 12.9 | 13.4 |
| Resident memory (PSS), MiB | 1,100 | 1,015 | 1,105 | 1,074 |
| Live heap, MiB | 32 | 23 | 25 | 29 |
| Open files | 165 | 165 | 165 | 165 |
| Mapped data files | 4 | 4 | 4 | 4 |
| Status of a recent ID, µs | 123 | 248 | 113 | 50 |
| Of one of the oldest, µs | 269 | 244 | 259 | 188 |
| Of an absent ID, µs | 145 | 127 | 111 | 60 |
| Oldest, without `expiry_height`, µs | 395 | 709 | 246 | 293 |
| Absent, without `expiry_height`, µs | 115 | 283 | 121 | 124 |

Each value is the median of three starts of a peer process after a clean stop, with ZGC, a heap of 2 GiB,
2 visible processors and the page cache not dropped. The machine was shared, with a load average of 20 to
260 on 20 cores, so elapsed times vary by a factor of 4; the last and quietest starts took 5.7 to 7.2 s.
The state is a million keys at every length, and blocks hold 300 transactions with real endorsements and
no client signatures. Status times are per ID, in session requests of 100.

## Figures that the manual had until release 0.3.0

Single runs on a shared machine.

| Transactions, on a million keys | 1.2 million | 12 million |
|---|---|---|
| Start, CPU s | 10.7 | 10.4 |
| Live heap, MiB | 21 | 24 |
| Status by ID alone: recent; oldest; absent, µs | 37; 175; 62 | 52; 277; 136 |
| Status with `expiry_height`, measured first, µs | 114; 209; 91 | 193; 318; 118 |
