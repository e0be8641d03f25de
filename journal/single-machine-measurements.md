# The block timeout, the commit p99 and the ratio to the baseline

The hardware, the commands and the current figures are in `docs/reference/performance-single-machine.md`. This
entry holds the alternatives and the other runs.

## Latency at 10 tx/s

p99 was 49 to 55 ms against a target of 50. The leader proposed a partial block at most every 25 ms,
and 22% of Poisson arrivals at 10 a second follow another within that time. A shorter timeout would
multiply the blocks under load. Instead, up to 75 ms of idle time now count toward later timeouts,
which leaves the mean block rate bounded as before. Alternating runs, beside validation benchmarks on
the same disk (mostly RocksDB for the first row, sorted runs for the second):

| | p50, ms | p99, ms |
|---|---|---|
| Strict interval | 19.2; 20.4; 20.1 | 46.0; 52.3; 55.5 |
| With idle credit (kept) | 16.0; 16.4; 15.9 | 36.9; 35.0; 33.9 |

## The commit p99 of sorted runs

`state-store.md` found it twice RocksDB's, under G1 on a machine at a load average of 35 to 225. On
a quiet machine under ZGC it is half of RocksDB's, and neither suspect matters. Machine and collector
changed together, so the cause is not isolated; one G1 run on the loaded machine had young pauses of
13 to 67 ms and a p99 of 36 ms.

| 2 cores, 25,000 tx/s | p99, ms | Maximum, ms |
|---|---|---|
| Unchanged (kept) | 17.1; 19.0; 18.3 | 25; 26; 25 |
| Next memtable allocated on the flush thread (reverted) | 19.7; 19.8; 18.9 | 26; 30; 26 |
| That, and no fsync per MiB in a flush; beside the RocksDB runs | 26.2; 20.5; 21.8 | 53; 32; 29 |
| RocksDB | 35.1; 39.5; 36.3 | 66; 49; 42 |

The rate and stage figures of `sorted_runs` come from the build with the reverted allocation.

A replay of 6.1 million transactions grew the store from 1.9 to 2.2 GB, short of the quarter that
starts a merge into the base, so that merge is still unmeasured at 40 million keys. The replay ran at
a load average near 100, and had a p99 of 5.4 s whose cause was not examined.

## Pipelining by itself

With `PipelineBudget` limited to one block, 2 cores validate 79,300; 79,500; 80,900 tx/s against
142,400; 137,800; 132,900 at the same time: a gain of 1.73 times, at 15.7 against 13.9 µs of CPU.

## An earlier comparison with the baseline

Commit `879055a`, 10 million keys, both workloads at once. The baseline's runs were **not audited**,
because its `audit` has no `--history`, so the comparison was repeated. The first baseline run also
waited 226 s for the host's cores, and the first of the repetition 53 s.

| | `2ecd318` | `879055a` |
|---|---|---|
| `staircase.yaml` on `0-7 8-11 12-17`: commits a second at 40,000 offered | 14,050; 16,630; 19,736 | 21,127; 21,645; 22,307 |
| `steady.yaml` on `18-25 26-28 29-31`: p99, ms | 267; 131; 138 | 126; 105; 102 |
| The same: peer CPU, µs per transaction | 157; 137; 127 | 120; 113; 109 |

The repetition shows the opposite order for p99, with a shorter warm-up and the worst second instead
of the whole run. No gain in p99 is established.

## Large memos

A p99 of 13 s at 900 tx/s on 3 cores does not appear with 2 cores per peer, and nothing was changed.
A run on 16 cores of the loaded machine gave 6,005 tx/s at a p99 of 539 ms. The 3-core case was not
repeated. The ledger takes about twice the mean memo length per transaction; that was not examined.

## Windows

One run each of `hot-chains.yaml`. The run at the default cut waited 53 s for the host's cores.
The windows of lanes and endorser roots were not varied.

| `OperationCoordinator.MAX_WINDOW_MS` | p50, p99, ms | Bundles | Ledger bytes per transaction |
|---|---|---|---|
| 20 (kept) | 88, 183 | 10,547 | 230 |
| 5 | 66, 185 | 40,458 | 286 |

A block timeout of 10 ms lowered the median by 20 ms against that disturbed run, for 2.3 times the
blocks. Single runs on loopback do not justify another default.

## All figures again, at `4602e75`

The comparison with the baseline, validation, the idle network and
`hot-chains.yaml` had a machine to themselves; the other workloads and the gateway shared one.

| | Before | At `4602e75` | What else differs |
|---|---|---|---|
| Commits a second at 30,000 offered | 22,990; 22,186; 22,532 | 12,185; 21,460; 23,153 | Tuned collectors |
| The baseline's, alternating | 14,073; 15,979; 18,545 | 12,888; 15,634; 16,411 | |
| Validation on 2 cores, tx/s | 142,400; 137,800; 132,900 | 135,700; 127,500; 121,800 | Blocks of 300, not 550; 0.085 verifications per transaction, not 0.044; G1, not ZGC |
| On 16 cores | 403,300; 376,300; 369,900 | 636,400; 568,700; 562,500 | The same |
| p99 at 10 tx/s, `bft`, ms | 36.9; 35.0; 33.9 | 34.9; 31.1; 35.0 | Three clusters at once |
| Large memos: p99, ms | 183 | 312; 194 | 15 s, not 24 |
| Gateway, tx/s | 12,491; 13,685; 11,979 | 8,501; 10,800; 11,620 | |

- The virtual cores waited 195 s for the host's in the period that held the first current run, and 262 s
  in that of the second baseline run, against 2 to 19 s in the other four. Those periods held further
  experiments, so the wait is the probable cause of the 12,185, not a proven one. The run of
  `hot-chains.yaml` beside it was also the slowest of its three. Again no gain in p99 is established.
- The additional verifications cost 1.9 µs at 47 µs each, which covers the rise from 13.9 to 15.4 µs on
  2 cores. The collector makes no difference there: ZGC gave 136,900; 127,400; 126,500 at the same time.
  The gain on 16 cores is in stage 2, and was not separated into code and JVM options.
- The run that wrote those blocks, with 14 peers on the one machine, committed all of 12,000 tx/s and
  passed the audit. Its p99 was 4.5 s, and the generator's own dispatch p99 4.4 s. That was not examined.
- The gateway's figures are worse, and still rose from period to period. They were not alternated with
  the earlier build, so a regression is neither shown nor excluded. Its script runs no audit.
- The first runs of `busy-day.yaml` and `few-accounts.yaml` ended at a load average of 39 on 32 cores,
  with dispatch p99s of 3.5 s and 354 ms; the second ones at 19, with 12 and 10 ms.
- `many-signers.yaml` overloads the peers in both runs, with a dispatch p99 under 10 ms. It costs 76 µs
  more per transaction than `few-signers.yaml`. It was not profiled; the suspect is that nearly every
  client signature has a public key that the endorser has not cached.

## Again at `2f67eb5`

The comparison with the baseline, the idle network under `bft` and the gateway were repeated, and the manual has
those runs. This time the virtual cores waited under 2 s per run. At `4602e75` the ratios had been 1.37 for commits,
0.71 for CPU and 1.17 for p99, and the p99 at 10 tx/s 34.9; 31.1; 35.0 ms. The median of the latter rose by 3 ms;
the standby checks are a possible cause.

Validation was repeated at `20d9280`, on another machine and not alternated. The rate on 2 cores is within the earlier
range. On 16 cores it is a quarter to a third lower, because stage 2 took about 2.2 µs instead of 1.3 to 1.6. Whether
the machine or the code caused that is not known.

## Apparent regressions of release 0.2.0

The first comparison with 1733ee2, near `ab3d1619`, ran four orderers, four peers and the generator on 10 to 14 cores, and
measured after 20 s. It showed regressions in four workloads. To find their cause, 1733ee2 and 53990d72 ran side by side on a shared
machine, once each: unpinned, with one orderer, a quarter to a half of the load, 35 s of warm-up, and CPU time by thread.

| Peer CPU, µs per transaction | First comparison, medians | Its p99, ms | Second comparison | Of that, the JIT compiler | Its p99, ms |
|---|---|---|---|---|---|
| Many signers | 109 to 120 | 136 to 166 | 243 to 260 | 35 to 50 | 99 to 136 |
| Heavy reads | 740 to 961 | 315 to 679 | 914 to 1,025 | 127 to 181 | 58 to 58 |
| Many clients | 436 to 651 | Overloaded | 670 to 706 | 139 to 151 | 66 to 67 |
| Large memos | 288 to 297 | 442 to 666 | 427 to 436 | 62 to 70 | 68 to 69 |

Without the compiler, the differences were 1%, 7%, 5% and 0%. So most of the regressions came from compilation on starved
cores, and `run-short` now uses lower rates and a longer warm-up. The p99 with many signers was not explained by that, nor by
[session keys](gains-by-mechanism.md). Reads did have an avoidable cost, [their signatures](endorsement-cost.md#queries).

That comparison also offered both releases 60,000 tx/s. 1733ee2 collapsed to 14,900, which gave a ratio of 3.8 that was no
ratio of capacities.

The manual has the later, alternating runs. Without the compiler, many signers still cost 5% more than at 1733ee2, and many clients 10%.

## Other runs of release 0.2.0

At f31406e0, the idle network ran with its peers pinned to 3 of the 8 cores. Its p99 was 55 ms under both plugins, and one idle peer
took 3.0% of a core. The script then went back to shared cores, as in all earlier runs. One of the manual's three runs also misses 50 ms, and
the median under `bft` has risen from 17 ms in 0.1.0 to 24. The cause was not isolated. In two of the four `raft` runs, the cold cluster
refused operations in the first 5 s of the warm-up at 200 tx/s.

The audit was not timed again. Near `ab3d1619`, `audit --history` of 4 peers with 1.0 million transactions, 339,000 reads and 2 million keys took 27; 17; 29 s
and 184; 171; 159 CPU-seconds, on 24 cores of a shared machine at a load average near 45. Its sequential threads took 14 of those
CPU-seconds. `--write-summary` took 1.8; 2.5; 2.0 s.

## Figures of release 0.1.0

From `run-pinned` on 32 virtual AMD EPYC cores, with 4 peers and 4 `bft` orderers, and without references.

### Ratio to 2ecd318

`workloads/steady-then-saturated.yaml` with 2 million keys, on cores `0-7 8-11 12-17`, in alternating
runs. The audit of `2ecd318` has no `--history`.

| | `2ecd318` | Current | Ratio of medians |
|---|---|---|---|
| Commits a second in the last 12 s, at 30,000 offered | 17,348; 18,275; 17,787 | 24,058; 24,802; 24,208 | 1.36 |
| Peer CPU over both rates, µs per transaction | 121; 118; 114 | 81; 87; 78 | 0.69 |
| p99 of the worst of 12 seconds at 8,000 tx/s, ms | 129; 139; 104 | 120; 113; 99 | 0.88 |

The ranges of p99 overlap.

### Validating stored blocks

40 million keys, and blocks of about 300 transactions that 14 organizations committed under
`workloads/harvest-peak.yaml`. 1.2 million transactions are timed after 0.5 million, and each run checks
the commit hash. The two rates of `sorted_runs` are from a later build and another machine than the other figures.

```sh
WUHOLLOW_JAVA_OPTIONS="-Xms2400m -Xmx2400m @bin/jvm/peer.options" taskset -c 0,1 bin/wuhollow \
  bench validate --dir net/nodes/bank1-peer1 --scratch S --transactions 1700000 [--state-store rocksdb]
```

| | `sorted_runs` (default) | `rocksdb` |
|---|---|---|
| tx/s on 2 cores | 122,700; 129,300; 124,900 | 66,500; 67,900; 65,900 |
| tx/s on 16 cores | 435,700; 391,100; 400,300 | 185,800; 186,900; 181,700 |
| Block commit p50 on 2 cores with `--rate 25000 --transactions 1100000`, ms | 4.0; 4.0; 4.0 | 8.5; 8.6; 8.6 |
| The same, p99 | 9.4; 9.2; 9.1 | 43; 30; 32 |

| CPU µs per transaction on 2 cores, median run | `sorted_runs` | `rocksdb` |
|---|---|---|
| Read and verify the block | 0.8 | 0.8 |
| Stage 1 and state reads | 9.3 | 18.8 |
| Stage 2 | 1.7 | 1.5 |
| Log, state write and status index | 1.4 | 5.8 |
| The rest: flush, compaction, collector and compiler | 2.2 | 2.7 |
| Whole process | 15.4 | 29.6 |

The floor is about 8 µs: 4.0 for 0.085 signature verifications at 47 µs, and 4 for state access in a
hash table without persistence. On 16 cores, the single thread of stage 2 (about 2.2 µs) sets the rate,
and the timed part lasts only 3 s. These runs are too short to include a merge into the state's base.

### A nearly idle network

`workloads/trickle.yaml`, so about 600 operations at 10 tx/s; all processes share 8 cores. With
`IDLE_S=20`, `run-pinned` then measures each node's CPU time over 20 s without load or scrapes.

| | `bft` | `raft`, 3 orderers |
|---|---|---|
| p50, ms | 16.6; 18.8; 16.2 | 14.1; 14.5; 14.1 |
| p99, ms | 38.0; 41.5; 32.5 | 29.7; 29.0; 31.6 |
| An idle peer, % of a core | 0.25 to 0.45 | 0.25 to 1.45 |
| An idle orderer, % of a core | 1.75 to 2.30 | 1.95 to 3.20 |

### Hot keys, chains and the block cut

`workloads/hot-chains.yaml` on cores `18-25 26-28 29-31`: 8,000 tx/s, 3% of them on 300 shifting Zipf
keys, about 6.5 exact adjustments a second (one on the hottest key), and 10% chained. In every run all
operations commit, the hot ones with 1.00 ordered attempts each, and at most one of 362,000 transactions
fails validation by a conflict.

| `--block-timeout-ms` | p50, ms | p99, ms | Hot p99, ms | Exact p99, ms | Peer CPU, µs per transaction |
|---|---|---|---|---|---|
| 10 | 72 | 131 | 230 | 311 | 112 |
| 25 (default) | 79; 122; 71 | 147; 229; 113 | 239; 459; 230 | 313; 509; 312 | 103; 112; 96 |
| 100 | 120 | 186 | 403 | 507 | 92 |
| 250 (blocks of up to 2,000) | 215 | 348 | 820 | 752 | 92 |

### Other workloads

Each file of `workloads/` below runs with `--keys 2000000`, a ramp of 30 s and 40 s at its rate
(`large-memos`: 1 million keys and 15 s). The peers share 8 cores, the orderers 3, and the generator has
5. Unrelated work shared the machine, most of all in the first runs of the first two rows. The losers of
races count as neither committed nor refused.

| Workload | Offered tx/s | Committed tx/s | Refused, % | p99 without refusals, ms | Peer CPU, µs per transaction | Ledger bytes per transaction |
|---|---|---|---|---|---|---|
| `busy-day` | 12,000 | 9,042; 11,886 | 23.9; 0 | 5,231; 485 | 122; 120 | 418 |
| `few-accounts` | 12,000 | 11,928; 11,984 | 0.5; 0 | 1,130; 520 | 87; 90 | 233 |
| `few-signers` | 12,000 | 11,987; 11,987 | 0; 0 | 209; 157 | 92; 91 | 224 |
| `many-signers` | 12,000 | 11,980 | 0 | 604 | 99 | 229 |
| `strong-skew` | 12,000 | 11,429; 11,435 | 0; 0 | 340; 310 | 101; 92 | 304 |
| `heavy-reads` | 3,000 | 3,012; 3,012 | 0; 0 | 170; 124 | 422; 386 | 255 |
| `large-memos` | 6,000 | 6,013; 6,013 | 0; 0 | 312; 194 | 175; 156 | 2,730 |

In the run of `many-signers`, all processes shared 24 busy cores.
`heavy-reads` gets answers to all of its 30,200 reads a second,
with a p99 of 19; 15 ms for points and 27; 22 ms for ranges. `busy-day` gets them
to 94; 100% of 6,050.

## Figures of release 0.2.0, and of early builds of 0.4.0

The figures come from virtual machines with 32 AMD EPYC cores and one disk, on loopback, with TLS and
fsync. Values separated by semicolons are separate runs, in which the versions alternated. Every cluster run passed `audit`.
Unless stated, 0.2.0 is commit f31406e0 in the first run and 324ee359 in the others. The host was contended in the second run:
its virtual cores waited 44 to 224 s, against at most 25 s in the others.

A cluster has 4 organizations with one peer each and 4 `bft` orderers. Every peer endorses nearly every
transaction, so its CPU time per transaction is higher than in a larger network. Only 0.2.0 gives each operation a reference.

### Ratio to earlier versions

```sh
WUHOLLOW=CHECKOUT/bin/wuhollow tools/bench/scripts/run-short capacity:RATE
```

Each version gets a rate near its own capacity: after a ramp of 20 s, five steps of 5 s from 0.8 to 1.2 times `RATE`, on a million keys.
The peers share 8 cores, the orderers 3, and the generator has 5. The two earlier versions ran side by side. 0.2.0 ran beside the gateway's benchmark,
whose load overlapped only part of the run, and little of the first.

| | Baseline, 2ecd318 | 0.1.0, 1733ee2 | 0.2.0 |
|---|---|---|---|
| `RATE` | 16,500 | 23,000 | 62,000 |
| Committed tx/s, all steps | 15,207; 15,082; 15,873 | 21,739; 20,624; 22,973 | 60,646; 51,066; 62,010 |
| Best step with no second's p99 above 1 s | 12,713; none; 13,104 | 22,563; 20,618; 27,128 | 61,536; 53,355; 74,871 |
| Peer CPU, µs per transaction | 133; 132; 119 | 86; 93; 78 | 25; 34; 24 |
| Ledger bytes per transaction | 230; 230; 227 | 223; 226; 224 | 193; 198; 189 |

By the medians over all steps, 0.2.0 commits **2.8 times** as much as 0.1.0 and **4.0 times** as much as the baseline. In the
third run neither release reached its limit. In the first two, the generator of 0.2.0 fell up to 2 s behind its schedule.

### Confidential amounts

`tools/bench/scripts/run-short warm-capacity` ramps up for 45 s, offers 40,000 to 90,000 tx/s in steps of 5 s, and then measures 25,000 tx/s.
It compares 95b98263 with a build before ac83c7e5, so the figures omit the cost of the [history](../docs/reference/history.md).

| | 0.3.0, public amounts | 0.4.0 |
|---|---|---|
| Best step, tx/s | 77,631; 82,638; 78,854 | 63,152; 53,649; 63,148 |
| Best step without refusals | 77,631; 77,009; 78,854 | 49,578; 48,646; 56,541 |
| p99, ms | 159; 131; 122 | 132; 141; 132 |
| Peer CPU, µs per transaction | 32; 33; 32 | 44; 44; 43 |
| Ledger bytes per transaction | 201; 200; 200 | 247; 246; 247 |

### Other workloads

`tools/bench/scripts/run-short many-signers large-memos heavy-reads many-clients` gives each cluster one orderer and 8 cores,
and measures 10 s after a warm-up of 30 s. No measured operation was refused. CPU times are a peer's, in µs per transaction.

| Case | Figure | 0.1.0 | 0.2.0 | Ratio of medians |
|---|---|---|---|---|
| 3,000 tx/s from 500,000 identities | p99, ms | 71; 80; 70 | 74; 86; 77 | 1.08 |
| | CPU | 163; 185; 162 | 181; 196; 169 | 1.11 |
| | Without the JIT compiler | 135; 152; 137 | 144; 154; 141 | 1.05 |
| | Ledger bytes | 260; 259; 261 | 281; 280; 282 | 1.08 |
| 1,500 tx/s with memos of about 1 KB | p99, ms | 65; 163; 63 | 65; 66; 59 | 0.99 |
| | CPU | 363; 422; 334 | 432; 488; 344 | 1.19 |
| | Without the JIT compiler | 316; 351; 291 | 310; 310; 282 | 0.98 |
| | Ledger bytes | 2,863; 2,806; 2,863 | 1,566; 1,569; 1,581 | 0.55 |
| 500 tx/s and 5,030 reads a second | p99 of writes, ms | 60; 154; 54 | 60; 72; 55 | 1.01 |
| | p99 of point reads, ms | 11; 43; 10 | 9; 9; 8 | 0.82 |
| | CPU | 1,089; 1,193; 945 | 1,178; 1,164; 1,015 | 1.07 |
| | Without the JIT compiler | 937; 1,046; 814 | 959; 932; 839 | 0.99 |
| 700 tx/s from 100 SDK instances | p99, ms | 62; 135; 54 | 59; 56; 52 | 0.90 |
| | CPU | 552; 762; 522 | 738; 715; 642 | 1.30 |
| | Without the JIT compiler | 484; 618; 463 | 587; 535; 498 | 1.10 |

0.2.0 compiles for longer after a start. It also costs more with many signers or many small clients, for which
[session keys](../docs/reference/sdk.md#session-keys) save nothing.

### A nearly idle network

`tools/bench/scripts/run-short trickle-bft trickle-raft` sends about 400 operations at 10 tx/s, with 8 cores for each
cluster. It then measures each node's CPU time over 10 s without load. All three runs are of 324ee359, without the nodes' [warm-up](../docs/reference/nodes.md#warm-up).

| | `bft` | `raft`, 3 orderers |
|---|---|---|
| p50, ms | 21.9; 26.1; 23.9 | 21.9; 27.5; 26.7 |
| p99, ms | 43.9; 60.4; 47.0 | 41.2; 63.0; 43.7 |
| An idle peer, % of a core | 0.6 to 1.3 | 0.5 to 1.6 |
| An idle orderer, % of a core | 2.2 to 3.2 | 2.1 to 8.2 |
| Ledger bytes per transaction | 812; 810; 810 | 705; 703; 704 |

### Gateway

`clients/gateway/benchmark/run 30-31 16-29 batch:14 batch:8 http2:8` runs one gateway on 2 cores with TLS,
and keeps 16,000 transactions open. The gateway was ready after a warm-up of 53 to 60 s.

| Period | tx/s | CPU, µs each | Latency, ms |
|---|---|---|---|
| Batches of 100 receipts, the first 14 s of a new cluster | 33,361; 24,424; 33,718 | 42; 69; 46 | p99 2,520; 3,010; 1,590 |
| The next 8 s | 64,018; 37,573; 59,141 | 24; 37; 26 | p99 379; 625; 483 |
| One deposit per HTTP/2 request, 8 s | 70,964; 38,259; 67,116 | 25; 43; 27 | slowest 612; 1,400; 570 |

### Validating stored blocks

At commit b76137ed, one peer on 2 cores validates and commits 346,000; 367,000; 328,000 tx/s. The input is 6 million
[generated transactions](../docs/reference/validation-benchmark.md#generated-input) on 40 million keys, of which the last 4.5 million are
timed, with the peer's JVM options and a heap of 2 GiB. No merge into the base is included. The [state store](../docs/reference/state-store.md#costs) has its own figures.

## The runs for release 0.4.0

There was time for two benchmarks, both of which ended after the code was frozen. So no miss was followed by a fix, and most cases have one or two runs instead of three.

- The time limits were too short. All three runs of `time-customers` at full size were cut off at 240 s, without output; whether in the audit was not examined.
  The baseline's runs and `large-memos` were cut off at 145 s. The run with `strong-skew` and `hot-keys` waited 1,501 s for the host's cores, and gave nothing.
- A new cluster commits 0.4 times as much as under 0.3.0, where [an earlier build](#confidential-amounts) had reached about 0.8 after a ramp of 45 s. Endorsement and the compiler are most of the difference.
  The suspects are more code to compile, the history's first import during the ramp, and endorsements that are refused later. They were not separated, and `warm-capacity` was not repeated.
- With many signers both clusters were short of cores: their generators fell 177 and 326 ms behind. The case needs a repetition on its usual 8 cores.
- One run of the customers at 3,000 tx/s on 4 saturated cores, without the optimizing compiler, gave worse ratios than the manual's: 1.37 for CPU time, and 1.5 for the restart after SIGKILL,
  whose CPU time was 0.88 times as much.
