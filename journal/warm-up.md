# Warm-up

## Problem

On the reference setup, a step from 10 to 12,000 tx/s gave 7 s of refusals and a p99 of 4 s. A peer needs
about 18 s of compiler time, and at 10 tx/s no method reaches the optimizing compiler's thresholds.
Endorsing with only the first compiler took 75 µs against 33 (one run each, on a busy machine).

## Options

| Option | Result |
|---|---|
| The JDK's AOT cache | It holds classes and profiles but no code, so the compiler still runs under the load. It [shortens restarts](#aot-cache). |
| Drivers for each stage | Not built. They would miss TLS, gRPC and consensus, and drift from the real paths. |
| A scratch network under `bench`, in the node's process (chosen) | Below. Compiler directives keep the SDK and the other role's code from the optimizing compiler. |

`PIN=1 tools/bench/scripts/run-step 12000 --warm-up-s=S` at commit 207a5743: 4 peers and 4 orderers on two
cores each of an otherwise idle 32-core AMD EPYC VM, alternating, for the first 10 s of load:

| S | Refused of 120,000 | p99 of the admitted, ms | Ready after, s |
|---|---|---|---|
| 0 | 27,054; 14,465; 6,535 | 2,169; 1,749; 1,424 | not recorded |
| 30 | 0; 0; 0 | 169; 162; 174 | 42; 39; 40 |

That cost each node about 55 s of CPU per start. Afterwards an idle peer used 0.3% to 1% of a core.
A node that starts under load skips it.

## When it ends

A fixed 30 s was too short: the optimizing compiler, C2, was busy until the last second. Adding
[uncommon traffic](member-budgets.md#recompilation) made that a regression. On the reference setup, the worst second of a
step rose from 723 ms to 1,185 and 1,355, and first peers spent 66% of a core in C2 for 10 s. The first guess was that
C2 starved at idle priority, but those machines had a third of a core idle. It was working off the warm-up's backlog.

The load now continues until compilation takes under a quarter of the time, for at most 60 s. It also runs on two
networks in turn, because closing one caused 90 to 145 deoptimizations. Closing the second still caused 119, so that
part may gain nothing, and it was [later removed](bugs/warm-up-outlasts-its-limit.md). In one run each on a shared machine, C2 was busy for 95% of the first 4 s of real load before
these changes, and for 10% after them (49% before uncommon traffic).

The generators were the other cause. In the run with 1,355 ms most had two cores, and those examined were saturated for
8 s by their own cold code. `bench --warm-up-s` gives a generator the same warm-up. It is off by default, since it
takes up to 50 s and a ramp makes it unnecessary. At 3,000 tx/s with spare cores it changed nothing.

## Gateways

A gateway warmed only its HTTP server, against a stub of the SDK. On the reference setup its p99 was 1 to 1.9 s for
20 s, and C2 was busy for 80 s. It now also sends transactions and reads through gateways of a scratch network. In one run on
the reference setup, with cold generators and the fixed duration, the first 25 s then had 400 to 1,200 ms, and later
seconds about 310. The first call of each identity still loads its token and key.

## AOT cache

A peer replayed 245,000 transactions after its start, once per row, on a shared machine.

| Options | Cores | CPU s until ready |
|---|---|---|
| None | 2; 1 | 17.8; 17.0 and 17.4 |
| Classes and method profiles, from 20 s of training | 2; 1 | 16.8; 16.2 |
| and `AOTCompileEagerly` | 2 | 20.2 |
| **Classes only** | 2; 1 | 16.9; 14.4 and 14.6 |
| and higher thresholds for tiers 3 and 4 | 2 | 13.5 |
| and higher thresholds for tier 3; for tier 4 | 1 | 14.3; 15.4 |
| and stronger queue feedback; no C2 for class loading code | 1 | 15.2; 14.7 |

Profiles gained nothing: stage 1 took 4.2 to 4.4 s with them and 3.3 to 3.7 without. So the training load lasts
only a second. Raising both thresholds deserves more runs, but would lengthen every warm-up. Compilers take 5 to 7 s
of these totals, which only cached machine code could remove.

`tools/bench/scripts/run-restart` restarts two peers side by side under 12,000 tx/s, with a million keys and
3 organizations, on an otherwise idle 32-core AMD EPYC VM. The host withheld CPU time in the runs marked *.

| Cores | Ready without the cache, s | With it |
|---|---|---|
| 2 | 6.5; 7.0; 9.5*; 9.4*; 7.5; 6.7 | 3.3; 3.9; 7.0*; 4.9*; 5.5; 3.3 |
| 1 | 12.3; 18.5*; 12.0 | 9.1; 12.3*; 9.4 |

Creating it costs about 25 s of CPU and 80 MB. A cache is not shipped, since it fits only one JDK build, and an
installation may be read-only, so it lives in the node's directory. Recording in the node's own JVM was rejected,
because JDK 25 writes the result at the exit. The system test found that `-XX:-UseTypeSpeculation` must match
between training and use. Options such as JMX's make the JVM reject every cache; the node then creates one in vain at
each idle start. Gateways have no cache.
