# A peer's capacity: requests, not transactions

## Problem

On the reference setup, the p99 was 941 ms at 60,000 tx/s, and 2% were refused at 75,000. Two [earlier](peer-cpu.md) [searches](peer-cpu-with-secrets.md)
had found a flat profile. async-profiler's 27,080 samples of four peers at 75,000 tx/s, without the compiler, show the same.

| Thread | % | Largest parts, in % of all samples |
|---|---|---|
| Stage 1 | 28.7 | Probes 6.8; decoding and checks 6.3; root signatures 5.5; entry hashes 4.8; LZ4 2.0; computing roots 1.9 |
| Endorsement | 21.5 | Contract and secret steps 7.4; reading ahead 2.9; encoding 1.7; session signatures 1.4; references 1.2 |
| Stage 2 | 9.9 | Duplicate index 3.6; changes 2.3 |
| Flush and compaction | 9.1 | |
| Event loop | 8.6 | |
| Commit | 7.8 | Listeners 3.8; the log 2.3; the memtable 1.4 |
| Balance index; status index | 2.7; 2.9 | |

A profile by method hides one large term. An endorsement took 97 µs at about 5 proposals a request, 38 at 18, and 22 at 45, on different machines. That suggested
300 to 500 µs for each request in the workers alone, of which the signature is about 60. I took the rest for cold caches, and overestimated it.
A request also costs two messages, and a Merkle path that every peer receives and hashes. And the requests do not depend on the rate: 14 clients with windows of 20 ms
make 700 bundles a second, and a large bundle needs nearly every member.

## Longer windows near the capacity

Peers already advised a window, but only against many bundles, and a client ignored advice beyond 64 operations a bundle, since "larger bundles save little".
That holds for one request, but a bundle is divided among a dozen. The advice now also follows the network's rate per core of the peer, from 0 at 10,000 tx/s to 50 ms at 30,000.
A full bundle leaves at once: 260 operations would otherwise be two bundles with nearly twice the requests.

`tools/bench/scripts/profile-peers --rate 54000 --keys 4000000 --ramp-s 30 --warmup-s 12 --duration-s 10 peer=`, with `history: never` and without its audit:
14 peers, one orderer and the generator on an otherwise idle machine with 32 cores. Only this change differs, and the builds alternated. The advice was 42 ms.

| | Before | After |
|---|---|---|
| A peer without its compiler, µs/tx | 24.0; 22.0; 23.1 | 19.9; 19.8; 19.4 |
| Workers, µs per endorsement | 41.6; 41.8; 42.6 | 37.4; 36.7; 36.2 |
| Event loop, µs/tx | 2.98; 2.90; 3.18 | 2.40; 2.35; 2.33 |
| Ledger bytes per transaction | 208; 201; 204 | 181; 177; 181 |
| Refused in the measured 10 s | 725; 13,195; 3,689 | 0; 0; 0 |
| p50, ms | 4,534; 324; 5,222 | 136; 132; 136 |

The machine was nearly saturated, and the old build had not recovered from the ramp, so its column includes the costs of overload. The cost is up to 30 ms of latency, from 36,000 tx/s
on peers of 2 cores. Nothing changes at 12,000. A utilization as the input was rejected without a run: it falls with the window, and a history or a compiler raises it at any rate.

### On the reference setup

0.4.0 against 358a3f5d, which has this change among many others, on the same machines, one run each. The machines' speeds changed between the runs. Use is the mean of the 56 peers, in % of a core.

| | 0.4.0 | 358a3f5d |
|---|---|---|
| 60,000 tx/s: refused; admitted p99 | 2.6%; 1,484 ms | 22 operations; 972 ms |
| Requests a second per peer | 177 | 88 |
| Workers; stages 1 and 2; idle | 17.0; 43.0; 22 | 16.2; 43.5; 36 |
| Blocks that wait for their commit, MB | 2.7 | 0.8 |
| 80,000; 100,000; 130,000 offered: committed | 70,600; 76,300; 74,900 | 66,900; 72,200; 75,200 |

The requests halved, but **the workers saved a twentieth, where I had predicted a third.** So the fit above was wrong: it compared machines of different speeds, and peers with different
mixes of operations. Half of the idle time gained is the compiler's. The rate in overload did not rise. In the second run, the largest trader's four machines each lost 13 to 16 to their hosts,
needed 53 to 63 for stages 1 and 2, and had at most 6 idle, while the mean peer had 23. That member committed 45% of its operations.

## Pauses for validation

A pause multiplied a request's elapsed time by up to 64, including its waits for a core, the balance index or a collection. It now multiplies CPU time, and the allowance
and the workers grow with the cores. On 2 cores the allowance at 320 ms is half a core. That is about what one thread's elapsed time was on the reference setup, where threads waited
for a core 1.5 times as long as they ran. Installed contracts keep elapsed time, since they work in another process. **This change was not measured by itself.**

## The cost of the fixes since 0.4.0

A throwaway driver replayed one peer's recorded requests and blocks through the real endorser, ledger and indexes, without a network: 4 members, 4 million keys,
about 430,000 transactions, files in memory. The builds ran at the same time on the same cores of a busy machine, and every pass reproduced the commit hash.
Separate cores gave differences of 30% for no reason. The first table has a ledger of rules version 4, which both releases run.

| Side by side | µs per endorsement | Its allocation, kB | Other threads, µs/tx |
|---|---|---|---|
| 0.4.0 | 36.6; 34.6; 31.7 | 14.0 | 32.8; 29.0; 25.9 |
| With the fixes | 38.4; 37.5; 33.4 | 14.6 | 32.5; 31.0; 26.0 |

Validation was unchanged, and an endorsement cost 5 to 8% more. On a ledger of rules version 5, the changes below take that back.

| Side by side | µs per endorsement | Its allocation, kB | Other threads, µs/tx |
|---|---|---|---|
| With the fixes | 27.0; 28.9; 26.4; 25.9 | 14.6 | 20.3; 19.7; 18.2; 16.6 |
| And these changes | 24.8; 27.0; 24.7; 24.9 | 13.2 | 19.3; 19.1; 17.6; 15.2 |

Without the third change, a comparison with 0.4.0 still gave 4 to 6% more per endorsement. It was not repeated.

| Change | Share of its threads' samples before |
|---|---|
| Authority keys are read only after a block with an identity call | 2.0% of an endorsement |
| Recent changes are hashes in a fixed table, not a linked map | 1.4%, of which 1.0 remain |
| The customer is derived once per credential, and payments are indexed only if there are any | 2.0% |
| Reads from the tables reuse their buffers | 1.5 kB, and about 1% |
| A block wakes no flushing thread of the indexes | 2% of the other threads, at 170 transactions a block |
| The customers' cache is a plain map; a merge of the status index reads each header once | About 1% each |

None of these was timed alone: each is below the noise.

## What failed

| Option | Result |
|---|---|
| Stage 2 on the thread that completes the oldest slice, at once, with the slice reused | No CPU time saved: stages 1 and 2 took 6.23; 6.38; 5.83 µs against 6.20; 6.24; 6.19, in `bench validate` side by side. I expected cold slices to matter on a contended machine. The median commit of 4,900 transactions fell from 30 to 25 ms, but the p99 of a catch-up rose. Not kept. |
| Nice -10 for stage 2 and the commit | On 2 cores at 60,000 tx/s beside synthetic requests, the commit's p50 was 38; 37; 32 ms against 50; 38; 37. The requests' mean rose from 7.7; 10.6; 9.8 ms to 8.2; 14.7; 15.6, and an operation makes two in sequence. Not kept. |
| Holding requests until shortly before the root, to run them with warm caches | Not built for short root windows. An estimated 7% of a core at 12,000 tx/s, where cores are idle, and 3% at capacity. A request that misses its root delays its whole bundle. |
| Root windows twice as long at capacity | Not built. 2.5% of the samples for about 60 ms. |
| One probe per identity and slice | Not built. An estimated 0.7%. |
| Ed25519 with precomputed tables for each peer's key | Not built. An estimated 4%, for curve arithmetic of our own in the path that decides validity. |

## What stands in the way

A peer's process still pays 13 to 14 µs for every transaction before it endorses any, against a limit of 5. No method has over 5% of it. Signatures and SHA-256 are about 13% of the samples, and
the formats fix them. The state's probes, flushes and merges are 17%, mostly cache misses on 40 million keys. Twice the rate needs peers that do not each validate everything, and
[sharing validation](peer-cpu-with-secrets.md#not-built) would let one compromised peer mislead its member's others.
