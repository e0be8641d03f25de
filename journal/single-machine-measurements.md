# The block timeout, the commit p99 and the ratio to the baseline

The hardware, the commands and the current figures are in `docs/performance-single-machine.md`. This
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

| | `baseline` | `879055a` |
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
