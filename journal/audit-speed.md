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

## Not done

| Option | Reason |
|---|---|
| Batch verification of Ed25519 | The library has none, and it accepts other signatures than single verification. |
| Verifying a sample of the signatures | Only the audit checks them after the endorsement. |
| Searching the keys of reads ahead of the replay | A quarter of the replay thread, which is now near the bound of 8 cores anyway. |
