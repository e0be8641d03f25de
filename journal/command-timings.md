# Command timings

## Problem

A query took 4 to 5 s of CPU time and an import of 100 rows 13 s, although a peer answers in
milliseconds. `cli/benchmark/run` showed no command that grows faster than its input, so the fixed
cost of a start was the gap. A log of class loading put it in three parts: picocli building all
commands by reflection (0.9 of 2.9 s elapsed, with classes cached), loading 6,600 classes, and unpacking ACCP.

All runs shared 20 cores with other work, at load averages of 30 to 140. Elapsed times varied by a
factor of 2, so the figures are CPU seconds of the command's process. They too drift with the load:
compare only within a row.

## Options, each by itself

| Change | Without | With | Kept |
|---|---|---|---|
| Build only the named subcommand (`--version`; not alternated) | 1.74; 1.76; 1.54 | 1.07; 0.78; 1.07, with the JVM options below | yes; nodes start this way too |
| Remove the signatures of the BouncyCastle JARs (`query`) | 5.5; 6.4; 6.7 | 6.3; 5.4; 6.3 | no |
| Dynamic class archive | 4.5; 4.7; 4.4 | 3.2; 3.4; 3.2 | as a static archive |
| Ahead-of-time cache in place of that archive | 3.9; 4.5; 4.0 | 4.0; 3.8; 4.1 | no: 18 s to create |
| `-XX:CompileThresholdScaling=10`, with the archive | 3.2; 3.4; 3.2 | 2.5; 2.5; 2.5 | yes |
| No JFR events in Netty, with the archive | 3.2; 3.4; 3.2 | 2.9; 3.1; 3.2 | no |
| `import --dry-run` with the options of short commands, no archive: 100 rows | 9.0 | 4.5 | yes |
| The same, 100,000 rows | 47.3 | 34.7 | yes |
| The parallel collector in place of the serial one, 100,000 rows | 34.7 | 40.7 | no |

Two guesses were wrong: that verifying signed JARs was a large part, and that a large import needs
the optimizing compiler. Its elapsed time was 29.5 s with that compiler and 28.1 s without.

## The first archive broke a promise

The first version let an `invoke` write the archive at its exit, with `-XX:ArchiveClassesAtExit`.
Under a file size limit, a query printed its answer and the JVM then exited with 1. For `invoke`,
1 means "not applied", so a full disk could have made a script pay twice. Now the command only lists
its classes, and another JVM writes the archive in the background.

## Result

Old and new alternated on one cluster.

| Command | Old, CPU | New, CPU | Old, elapsed | New, elapsed |
|---|---|---|---|---|
| `query` | 4.0; 3.7; 3.6 | 2.1; 2.0; 2.0 | 4.4; 5.1; 3.4 | 3.0; 1.9; 2.4 |
| `import --dry-run`, 100 rows | 9.5; 9.5; 9.1 | 2.7; 2.6; 2.5 | 4.1; 4.6; 3.6 | 2.6; 2.3; 2.4 |
| `cluster status` | 2.8; 3.2; 2.6 | 2.0; 2.0; 1.7 | 1.9; 2.1; 2.6 | 1.6; 1.7; 2.6 |

In single runs, an import of 100 rows went from 13.2 to 4.1 s of CPU time, and one of 100,000 from 80 to 42.

## What remains

- ACCP unpacks and loads its library in every process, about a fifth of a query's elapsed time.
- An import plans its rows on one thread, which had 55% of the Java samples of a dry run. The profile
  is flat: the contract and number parsing lead.
- A gateway's first transaction takes about 1 s.

## The SDK and the remaining commands

No call of the SDK, and none of `member`, `genesis` and `contract`, grew faster than its input;
`docs/reference/cli.md` has the figures. The worst gap was in `bench merge` and `bench plot`, where three stack samples of the latter
were all in HdrHistogram's `PackedHistogram`, which walks a trie for each bucket, empty or not. The
input was a real report with its 60 windows repeated to 1,260, copied for each organization. Old and new
alternated on shared cores.

| Change | Without | With | Kept |
|---|---|---|---|
| Sorted arrays of non-empty buckets: `merge` of 14 reports, s | 43.2; 38.1; 38.7 | 20.3; 15.4; 15.5 | yes; the output is byte-identical |
| The same: `plot` of 14 reports, s | 37.1; 40.5; 40.0 | 13.7; 9.9; 10.3 | |
| The same: `merge` of 140 reports, s, not alternated | 290 | 82 | |
| `GET /v1/blocks` in one call, decoding no transaction: 20 blocks with 34,000 transactions, ms | 197; 194; 196 | 202; 201; 198 | yes, for the next row |
| The same: the gateway's CPU per request, ms | 197; 169; 208 | 83; 70; 63 | |
| `bench` decodes 16 earlier blocks at once: a run of 1 s after 786,000 transactions, s | 10.0; 9.7; 10.1 | 9.6; 9.5; 9.3 | no: 5% less time for 8% more CPU |

The guess behind the last two changes was wrong. Decoding had two thirds of the replay's CPU samples,
but a peer's `HistoryReader` serves old blocks at 40 MiB/s on purpose, to protect live work. That is 188 ms
for those 20 blocks, and at most 180,000 tx/s for the replay. A faster list needs a call that omits the
payloads. What remains of `merge` is the library's decoding of each window into a dense histogram.

A peer's `/metrics` answers in 7.5 ms. The 12 MB that a scrape allocates (see `peer-cpu.md`) remain:
they arise inside the Prometheus library's writer, and cost 1% of a core at one scrape a second.

## Input files

About 230 variants of the workload, `node.yaml`, `network.yaml`, hosts, CSV, `opening.jsonl` and bundle
files, as editors and spreadsheets save them, gave no wrong number. Trying YAML's own rules did:
`duration_s: 060` was 48, settings after a `---` line were dropped, `state_store: 1` selected
`rocksdb`, and `memory_budget_mib: ""` was 0. `YamlDocuments` now refuses all four. A network's name is
not normalized, so founders who encode an accent differently get different network IDs, and `member join` refuses.

## Timings of release 0.1.0

`cli/benchmark/run KEY_COUNT ROW_COUNT` times these and other commands, requests and SDK calls on a new
cluster of 4 organizations. The table has one run per column, on 20 AMD EPYC cores that other work
overloaded. Commands show elapsed seconds, with their own CPU seconds in parentheses; requests and calls show the
median of 20.

| Keys; imported rows | 20,000; 100 | 200,000; 10,000 | 2,000,000; 100,000 |
|---|---|---|---|
| `cluster up` with the preload | 7.0 (8.8) | 7.0 (9.1) | 32.3 (20.8) |
| `invoke` | 2.4 (2.4) | 1.7 (1.7) | 3.9 (2.1) |
| `query` of 1,000 rows | 2.1 (2.3) | 1.9 (1.8) | 5.2 (1.9) |
| `report holdings`, which builds the index | 2.5 (2.5) | 2.2 (1.9) | 3.4 (2.1) |
| `import` | 4.1 (4.1) | 9.5 (10.4) | 28.6 (41.9) |
| `export` of those rows | 2.2 (2.4) | 3.4 (2.4) | 5.3 (5.1) |
| `events` from the start | 2.2 (2.4) | 4.0 (3.0) | 4.9 (5.7) |
| `audit` | 1.7 (7.7) | 2.9 (20.6) | 5.4 (30.9) |
| `backup` | 3.3 (2.8) | 3.8 (3.6) | 7.2 (6.2) |
| Gateway: a transaction | 60 ms | 65 ms | 27 ms |
| Gateway: a query of 1,000 rows | 33 ms | 23 ms | 14 ms |
| Gateway: a page of `holdings` | 18 ms | 15 ms | 11 ms |
| SDK: `open` and `close`; the first takes 1 s | 3.2 ms | 2.3 ms | 2.3 ms |
| SDK: `submit`; the first takes 1.3 s | 46 ms | 45 ms | 35 ms |
| SDK: an operation per row, 1,000 open at a time | 0.14 s | 1.5 s | 8.8 s |
| SDK: the events of those | 0.09 s | 0.17 s | 0.37 s |
| SDK: `evaluate` of one row; of 1,000 | 4.7; 18 ms | 2.8; 6.7 ms | 2.5; 5.2 ms |
| SDK: `getStatus`; `runReport` | 3.7; 5.9 ms | 2.3; 3.5 ms | 2.2; 2.6 ms |
| SDK: exporting a receipt's proof; verifying it | 38; 3.9 ms | 21; 2.9 ms | 15; 2.9 ms |

The next table has elapsed seconds of single runs on the same cores. Its first five rows are from
`cli/benchmark/run-formation MEMBER_COUNT OPENING_LINE_COUNT`.

| Command | Inputs | Seconds |
|---|---|---|
| `member init` | One orderer and 4 peers | 2.0 to 3.5 |
| `member join`, without an opening state | 4; 14; 140 members | 2.1; 2.3; 2.1 |
| `genesis create` | Those, with 100; 100,000; 1,000,000 opening lines | 2.3; 7.8; 37 |
| `genesis sign` | The same | 2.5; 5.6; 36 |
| `genesis state` | The same | 1.5; 2.9; 9.3 |
| `member export` | 2 million keys | 2.5 |
| `contract install` | A JAR of 3 kB; 1 MB; 10 MB | 0.8; 0.9; 1.2 |
| `vouch` | | 4.9 |
| `fetch-snapshot` | 2 million keys | 17 |
| `bench` for 1 s | After 786,000 transactions | 10 |
| `bench merge` | One report of a minute; 14; 140 of 21 minutes | 1.8; 15; 82 |
| `bench plot` | The same | 1.5; 10; 72 |
| `chaos` | 1; 13 rounds | 24; 164 |
| Gateway: a list of blocks | 20 blocks of 1,700 transactions | 0.2 |

A peer serves old blocks at 40 MiB/s, which bounds that list and the start of `bench`.
