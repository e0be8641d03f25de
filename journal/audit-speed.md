# The speed of the audit

## Problem

`audit --history` took 25 to 30 µs per transaction on 8 cores. A CPU-time profile (JFR) of 602,000 grain
transactions and 264,000 or more reads on 2 million keys showed two bounds. The replay thread took 20 to 24 µs per
transaction, which explains the elapsed time. All Java threads together took 100 to 135 µs, of which 56 were
the client's signature, so 8 cores cannot go below about 12 µs.

## Changes

Three runs of each, in turn. The load average was 80 to 120 on 20 cores, so elapsed times say little.

| Build | Replay thread, CPU-s | Collector, CPU-s | Process, CPU-s | Elapsed, s |
|---|---|---|---|---|
| Before | 14.7, 13.9, 11.8 | 8.7, 8.4, 6.7 | 123, 115, 92 | 69, 91, 63 |
| Grain invariants and history checks that read no state run beside the replay | 11.1, 10.0, 9.5 | 8.3, 8.0, 7.0 | 119, 107, 98 | 86, 90, 81 |
| Also the parallel collector and huge pages by default | 9.1, 7.5, 7.1 | 6.1, 5.3, 4.9 | 109, 85, 84 | 59, 48, 60 |

The first change did not shorten these runs, which had no idle core to use. The gain on an idle machine
and with 40 million keys was not measured. The run of 524 s already had JVM options of this kind.

## The sequential threads

With 1,013,735 transactions and 339,288 reads on 2 million keys, two threads set the time: one loaded the
history, and then one replayed. Of the replay thread's samples, 21% were in the tree of changed keys, 23% in
reads and 10% in reading and authenticating blocks. Builds alternated on 24 cores at load averages of 29 to
68, so idle cores were scarce, and the gain on an idle machine was not measured.

| Build | Loader, CPU-s | Replay thread, CPU-s | Process, CPU-s | Elapsed, s |
|---|---|---|---|---|
| Before | 15.2, 6.3, 7.1 | 14.6, 14.9, 15.5 | 174, 161, 169 | 41, 38, 38 |
| Other threads parse the history, check headers, search the changed keys and format answers | 3.7, 3.6, 3.4 | 13.4, 13.3, 14.5 | 194, 173, 188 | 27, 33, 27 |
| Before, in a second series | 11.8, 8.8, 6.8 | 19.4, 15.9, 17.1 | 187, 193, 176 | 49, 35, 32 |
| Also a location per key in place of a map per block (kept) | 3.7, 3.7, 3.2 | 11.6, 10.0, 10.6 | 184, 171, 159 | 27, 17, 29 |
| Also `-XX:NewRatio=11` | 3.6, 3.2, 3.4 | 8.5, 9.2, 8.2 | 156, 167, 150 | 18, 15, 22 |

The first change was expected to halve the replay thread. It did not: the thread now searches the keys of all
reads itself, and its look-ups in the map missed the cache. The smaller young generation also lowers resident
memory from 10 to 3.8 GB on this machine. It is not the default, because with a heap of 2 GiB it took
170 and 169 CPU-s against 150 and 157.

On 15,170 blocks of 1.3 transactions, as a quiet network writes them, the first change took the replay thread from
3.3, 3.7, 3.3 to 1.9, 1.7, 1.9 CPU-s. Elapsed time was worse, at a load average of 100: 9.5, 5.4, 9.2 s against
5.2, 7.3, 7.3. `--write-summary` of the larger ledger is unchanged, at 1.8, 2.5, 2.0 s against 1.8, 3.4, 1.8.

Client signatures take 47 µs each, a floor of 7.8 CPU-hours per 600 million transactions.

## Not done

| Option | Reason |
|---|---|
| Batch verification of Ed25519 | The library has none, and it accepts other signatures than single verification. |
| Verifying a sample of the signatures | Only the audit checks them after the endorsement. |
| Searching the keys of reads ahead of the replay | A quarter of the replay thread, but only with `--history`. |
