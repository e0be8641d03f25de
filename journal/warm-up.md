# Warm-up

## Problem

On the reference setup, a step from 10 to 12,000 tx/s gave 7 s of refusals and a p99 of 4 s. A peer needs
about 18 s of compiler time, and at 10 tx/s no method reaches the optimizing compiler's thresholds.
Endorsing with only the first compiler took 75 µs against 33 (one run each, on a busy machine).

## Options

| Option | Result |
|---|---|
| The JDK's AOT cache | Not tried. It holds classes and profiles but no code, so the compiler would still run under the load. |
| Drivers for each stage | Not built. They would miss TLS, gRPC and consensus, and drift from the real paths. |
| A scratch network under `bench`, in the node's process (chosen) | Below. Compiler directives keep the SDK and the other role's code from the optimizing compiler. |

`PIN=1 tools/bench/scripts/run-step 12000 --warm-up-s=S` at commit 207a5743: 4 peers and 4 orderers on two
cores each of an otherwise idle 32-core AMD EPYC VM, alternating, for the first 10 s of load:

| S | Refused of 120,000 | p99 of the admitted, ms | Ready after, s |
|---|---|---|---|
| 0 | 27,054; 14,465; 6,535 | 2,169; 1,749; 1,424 | not recorded |
| 30 | 0; 0; 0 | 169; 162; 174 | 42; 39; 40 |

It costs each node about 55 s of CPU per start. Afterwards an idle peer used 0.3% to 1% of a core.
A node that starts under load skips it, so restarts at peak are as fast, and as cold, as before.
