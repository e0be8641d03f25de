# A peer's CPU time with confidential amounts

**Question.** With confidential amounts, the reference setup saturated at 85,000 to 88,000 tx/s (14fc5bac, without histories). Peers then used 158% of a core
out of two, of which their processes had 124%: 14 µs per transaction. Is there a large item to remove? **No.** The changes here remove a third of validation's
allocation and an estimated 3 to 5% of a peer's CPU time. Endorsement is unchanged, so the [gap to 0.3.0](cost-of-confidentiality.md) largely remains.

## Profile

JFR's 8,902 Java samples of a bank's and a trader's first peer in that run, at 75,000 tx/s. They omit native code, the kernel and the collector.

| Thread | % | Largest parts, in % of all samples |
|---|---|---|
| Stage 1 | 30.6 | Probing the state 9.7; hashing entries 5.6; decoding results 4.1, of which secrets 1.8; computing roots 2.6 |
| Endorsement | 25.3 | Contract functions 7.5; secret steps 4.2; reading ahead 2.7; encoding 1.9; key claims 1.8; reservations 1.0 |
| Stage 2 | 11.8 | Checks 5.0; changes 2.9; recording the decision 1.0 |
| Commit | 10.6 | Listeners 8.4; memtable 1.6; encoding for the log 0.7 |
| Flush and compaction | 9.5 | |
| Event loop | 4.8 | |
| Balance index | 2.9 | Decoding results 0.8; finding the member's results 0.8; decrypting 0.4 |

| Listener on the commit thread | % |
|---|---|
| Conflict sketch | 2.2 |
| Reference index | 1.3 |
| Reservations | 1.2 |
| Key claims | 0.9 |
| Load meter; height gate; status watcher | 0.6; 0.5; 0.5 |
| Credential cache | 0.3 |

The conflict sketch only feeds a status page, but decoded each conflicting result twice and in full. Its cost grows with the conflicts, and so with overload.

## Each change by itself

`bench validate --warmup 500000` of a bank's peer, on about 1.05 million transactions that a network of four members had committed at up to 12,000 tx/s.
The JVM was sized for 2 cores and ran on 8 shared ones, at a load average of 20 to 30 on 32. The builds alternated, and every run reproduced the commit hash.

| Each row adds | Allocated bytes/tx | Stage 1, µs/tx | Balance index | Commit | Whole process |
|---|---|---|---|---|---|
| 016ef970 | 3,174; 3,038; 3,210 | 7.3; 7.4; 6.9 | 1.9; 2.1; 1.8 | 2.05; 2.04; 1.98 | 23.5; 23.1; 21.1 |
| Secrets and arguments as offsets | 2,463; 2,451; 2,468 | 6.7; 6.6; 7.2 | 1.7; 1.8; 1.9 | 1.76; 1.81; 2.06 | 20.0; 20.2; 20.4 |
| Stage 1 marks results with payments | 2,235; 2,390; 2,213 | 6.6; 6.6; 6.3 | 1.4; 1.3; 1.3 | 1.78; 2.03; 1.95 | 19.0; 23.6; 18.0 |
| A reused direct buffer for the log | 2,050; 2,072; 2,114 | 7.0; 6.1; 6.0 | 1.4; 1.1; 1.4 | 1.73; 1.68; 1.63 | 20.4; 17.5; 18.4 |

Only the allocation, and the balance index's gain in the third row, are clearly beyond the noise. The last column overstates the gain: it includes the compiler,
and threads that no change touched fell too. The estimate of 3 to 5% comes from the profile's shares instead.
This benchmark has no sessions, so the changes of the conflict sketch and the load meter were not timed.

The new decoder of secrets must accept exactly what the old one did. Both gave the same verdicts and values for 3 million random mutations of recorded
transactions, of which 1.08 million were malformed. `SecretsViewTest` checks that whatever validation accepts also decodes later.

## Not built

| Option | Why not |
|---|---|
| A member's peers share validation, such as verified roots | One compromised peer would mislead the other three. Roots take about 5% of a core. |
| Longer root windows under load | The first reading of the native samples gave 9% of a core for roots, but those samples include waiting for a core. The window is already 35 to 56 ms with that many signers. |
| Spreading endorsement and debits over a member's peers | Clients already spill over: at saturation the four peers' processes took 124, 124, 121 and 120%. |
| A cache of absent keys, since the base has no filter | About 1.5% of the samples, and nothing with a million accounts. |
| Filters before the listeners' hash maps | Under 1%. A cancellation or a second result of an ID must still release its claims. |
| One fsync per sync of the log | An offset entry proves that its record was synced, so the two fsyncs cannot overlap. The proof would have to move into the log, which 0.3.0 could not read. An estimated 4 ms, and no capacity. |
| Another writer for `/metrics` | It has 5% of the allocation at one scrape a second, inside the Prometheus library. |

## Larger machines

Compaction had an eighth of one core and 32 MiB/s on any machine, and no limit at all from 28 runs on. It now has a sixteenth of the machine, which is the same on
two cores. Its write rate rises with the cores only from 22 runs on, since more cores do not imply a faster disk.

The listeners stay on the commit thread. At 88,000 tx/s that thread took 14% of a core and stage 2 took 13%, so each would allow an estimated 600,000 tx/s.
A separate thread would add a hand-off, and let snapshots get several blocks ahead of the key claims.

`KEY_COUNT=4000000 TRANSACTION_COUNT=4000000 tools/bench/scripts/time-cores DIRECTORY 1 2 4 8` at 35288a9d validates and commits generated blocks
without payments, a network or endorsement. **Other work shared the cores and the disk,** at a load average of 67 to 122 on 32 cores, so the rates are lower bounds.
A time limit ended the second round early.

| Cores | tx/s | CPU µs per transaction | Stage 2 | Commit |
|---|---|---|---|---|
| 1 | 120,477; 117,132 | 8.3; 8.5 | 1.20; 1.20 | 0.53; 0.60 |
| 2 | 222,926; 259,197 | 8.9; 7.6 | 1.35; 1.09 | 0.62; 0.55 |
| 4 | 198,745; 432,468 | 8.4; 8.0 | 1.28; 1.15 | 0.59; 0.55 |
| 8 | 366,688 | 9.0 | 1.28 | 0.60 |

The CPU time per transaction hardly grows with the cores. The old pacing was not run beside the new, so that change's gain is unmeasured.
The runs are also too short to reach 22 runs in the store.

## A second look

At 59b3663f, refusals on the reference setup began at about 73,000 tx/s, with the largest trader's machines at 170 to 175% of a core. Reaching 90,000 needs about a fifth
less CPU time. JFR's 11,823 samples of four peers again show no large item: stage 1 has 37%, endorsement 24%, stage 2 11%, flush and compaction 10%, and the commit 8%.
**The target stays missed,** and the ratio to public amounts was not measured again.

| Candidate | % of the samples | Result |
|---|---|---|
| Single reads of the state, mostly of absent keys such as freezes | 2.4 | The version cache now proves absence for them. In `StateStoreBenchmark` on 10 million keys, side by side: absent 1.74; 1.65; 2.12 µs fell to 0.98; 0.71; 0.99. A present key rose from 3.99; 3.35; 4.44 to 4.46; 3.34; 4.72. That is an estimated 1% of a peer. |
| The parallel collector, whose barriers are cheaper than G1's | | No gain in `bench validate`, side by side: 19.2; 17.1; 19.2; 17.1 µs per transaction against 18.1; 22.0; 16.5; 17.8. |
| Long varints | 1.9 | Not changed. Many samples are at fields that have one byte, so they are probably misattributed. |
| SHA-256 | About 11 | Not changed. The format fixes three short hashes per transaction. |
| LZ4 | 3.9 | Not changed. It already copies whole words. |
| Fewer system calls in merges of the status index | 0.2, and 2% of a core | Not built; an estimated 0.6% of a core. |
