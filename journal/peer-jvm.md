# A peer's JVM options

## Problem

The JIT compiler still took 11 to 18% of a core after 90 s of load. `wuhollow peer` ran ZGC and
`cluster up` G1, from two option lists, and the [earlier comparison](tuning-the-reference-setup.md#collectors)
had not separated them. The options are now in `bin/jvm/`.

The method is that of [peer-cpu.md](peer-cpu.md#each-change-by-itself), with 25 s measured unless stated.
All runs passed `audit`.

## Collector

Three runs. In the first, the host withheld about a tenth of the CPU time.

| Options | Outside endorsement, µs/tx | Longest pause, ms | Time paused, % |
|---|---|---|---|
| ZGC | 32.0; 27.9; 29.2 | 5; 4; 6 | under 0.1 |
| ZGC, fixed heap | 30.9; 28.6; 29.8 | 5; 2; 3 | under 0.1 |
| Generational Shenandoah, fixed heap, huge pages | 33.9; 30.5; 31.3 | 4; 4; 3 | under 0.1 |
| G1, 10 ms goal | 32.5; 27.8; 29.7 | 58; 19; 19 | 3.6; 1.5; 1.6 |
| and a fixed heap of 2 GiB | 32.5; 27.6; 27.6 | 50; 13; 14 | 3.5; 1.1; 0.7 |
| and transparent huge pages | 32.5; 25.4; 27.5 | 124; 12; 14 | 4.6; 0.4; 0.6 |
| and a fixed young generation of 512 MiB | **28.2; 25.8; 27.0** | 46; 21; 21 | 0.8; 0.5; 0.5 |

The last row is the default, because CPU limits a small peer. Only it kept G1's advantage on the starved
machine, presumably because G1 otherwise answers a missed pause goal with more collections. The price is
pauses: in 8 further runs the longest was 18 to 58 ms, against 1 to 9 under ZGC. Their effect on the
network's p99 was not isolated. `WUHOLLOW_JAVA_OPTIONS=-XX:+UseZGC` selects ZGC. Its heap is shared memory,
for which the machine's default kernel settings give no huge pages.

Orderers were not measured, and stay on ZGC.

## Compiler

The guess was repeated deoptimization. The compilation log of one peer on an overloaded machine refuted
it: after the first 30 s, uncommon traps invalidated 4 to 22 methods per 30 s, and 1,895 C2 compilations
covered 1,584 method names. The compiler works through a long tail of JDK, gRPC and ledger methods, and a
third of its time is register allocation, which grows with inlining.

Means, on G1. CPU seconds count from the start of the process to the end of the load.

| Options | Runs | Compiler, CPU s | All but endorsement, CPU s | Stage 1, µs/tx |
|---|---|---|---|---|
| Default | 3 | 22.1 | 57.2 | 8.7 |
| C1 only | 3 | 2.0 | 74.6 | 29.5 |
| `FreqInlineSize=50`, `InlineSmallCode=500` | 3 | 9.7 | 48.3 | 10.9 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 3 | 13.3 | 49.8 | 10.0 |
| The same, `CompileThresholdScaling=0.2` | 3 | 18.8 | 53.4 | 10.0 |
| Default, in the runs of peer-cpu.md | 8 | 22.9 | 60.3 | 11.5 |
| `FreqInlineSize=100` | 8 | 16.4 | 54.5 | 11.8 |
| **`InlineSmallCode=1000`** | 8 | 18.3 | 55.7 | 11.6 |
| Default, without the training run | 7 | 22.7 | 59.9 | 12.0 |
| AOT cache from one training run | 7 | 19.9 | 53.5 | 12.0 |

`InlineSmallCode=1000` is the default: the stricter limits slow a peer for its whole life to save seconds
once. The AOT cache saves 6 CPU seconds per start, but takes 74 MB and a training run under load for each
build and JDK, so none is shipped. A synthetic warm-up was not tried.
