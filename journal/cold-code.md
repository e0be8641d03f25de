# Cold code under load

## Problem

After a power loss on the reference setup, the peers were ready after 14 to 32 s, but then stayed saturated for another 30 s.
A new cluster without a warm-up carried 40% of 0.3.0's rate. [Earlier attempts](replay-after-a-crash.md#the-compiler) had compared the compilers' CPU time, and not what a saturated node commits meanwhile.

A profile of four cold nodes on four slow cores was flat. After 35 s of overload, only 14% of endorsement's samples were in optimized code, 46% in the first compiler's, and 20% in the interpreter.
On one saturated core, each compiler had a twentieth of the CPU time, as one of 10 to 25 runnable threads. And a JVM that stops at tier 2, which only counts calls, committed 2.5 times as much as one that
stops at tier 3, which collects profiles (one run each). Most methods sit in tier 3 until the optimizing compiler, C2, reaches them.

## Options

A throwaway driver ran three peers without a history, an orderer and the generator in one new JVM on 2 cores, with 1,500 calls open, for 70 s. Sixteen variants ran side by side on a 32-core AMD EPYC VM, six times,
and changed cores between runs. The host withheld CPU time in the first two. This JVM has more code than a peer, so it overstates the gains for a real one.

| Variant; all but the first have C1 at nice -10 | Thousands committed in 70 s | Median of the ratios to the first row |
|---|---|---|
| Equal priorities, as before | 65; 106; 135; 115; 185; 161 | |
| C1 at nice -10 | 93; 132; 158; 201; 194; 162 | 1.2 |
| C2 at nice -7 | 138; 188; 256; 280; 380; 299 | 2.0 |
| Tier 3 only when C2's queue is empty, tested every 16,384 calls | 94; 122; 211; 193; 191; 242 | 1.5 |
| The same, and a third of C2's thresholds | 95; 142; 213; 199; 224; 178 | 1.4 |
| C2 at -7, and that delay with 32,768 calls | 136; 240; 394; 376; 426; 395 | 2.4 |
| A one-core peer's inlining limits | 121; 210; 280; 252; 285; 276 | 1.9 |
| Fewer loop optimizations and type profiles | 90; 134; 207; 162; 197; 167 | 1.3 |
| No C2 | 105; 150; 180; 172; 203; 212 | 1.4 |
| AOT cache of classes | 98; 109; 191; 148; 151; 195 | 1.2 |
| with the profiles of a 40 s warm-up | 122; 155; 214; 191; 201; 211 | 1.5 |
| and C2 at -7 | 106; 138; 181; 193; 205; 184 | 1.3 |
| with a training run that stops at tier 2, which delays tier 3 | 107; 146; 174; 187; 226; 173 | 1.3 |

Five variants then ran six times beside other clusters, on a contended host.

| Variant | Thousands committed in 70 s |
|---|---|
| **Both priorities, and the delay with 16,384 calls** | 76; 151; 209; 191; 201; 245 |
| With 32,768 calls | 110; 157; 247; 155; 288; 251 |
| Without the delay | 88; 131; 128; 159; 194; 174 |
| Without the priorities, as for an unprivileged node | 31; 96; 100; 87; 111; 144 |
| The first row, and `FreqInlineSize=100` | 106; 156; 264; 226; 316; 298 |

The shorter delay is the default, since a warm-up must still take the code of each block to C2. Orderers get only the priorities, for the same reason: their work is per message and per block.
C2 is raised only while the machine has no idle time. Its work then delays the same queue at any priority.

**I expected cached profiles to win,** since their methods skip tier 3: 81 compilations instead of 5,696. They do give the best first 30 s, but the rate then stays at that of a JVM without C2, however much time C2 gets. I did not find out why.

**The inlining limits cost too much once warm.** In a replay of recorded requests and blocks, with all variants on the same four cores of a busy machine, endorsement took 32.0 µs by default, 33.0 with the delay, and 35.0 with
`FreqInlineSize=100` too (means of the last three of six passes, one run each). A one-core peer's limits cost 22% against the default in one pair of runs, and nothing against the delay in another.

## A restart

A peer without an AOT cache opened a copy of a crashed peer's data, replayed 1,044 blocks and filled its indexes, beside the other build on a busy machine. These are CPU seconds.

| Cores | Before | After |
|---|---|---|
| 1 | 23.6; 23.3; 24.3; 24.4; 25.0; 25.4 | 23.5; 22.2; 22.0; 22.0; 21.3; 25.3 |
| 2 | 30.4; 28.6; 26.3; 28.7; 28.3; 23.5 | 28.3; 25.3; 21.6 |

So the start itself gains little, and the peer is warmer at its end. No part of it stands out: a third passes before the replay begins, and the compilers take two fifths. The AOT cache saved 2.6 s of 22 in one run.

After a power loss on the reference setup at 358a3f5d (one run, with other changes too), the median peer listened after 4 s, had opened its ledger after 10 s and was ready after 19 s. The orderers were current after 15 s,
of which 3 s went to two absent leaders. Operations were refused until about 32 s after the start, and the p99 was under 1 s from 42 s on, against 45 s before. **The required 20 s are missed.**

## What stands in the way

- **A new cluster still has about 40% of 0.3.0's rate** ([figures](../docs/reference/performance-single-machine.md#capacity-of-a-new-cluster)). With both releases overloaded on four cores, peers executed 5.3 proposals per commit against 3.6,
  so discarded work explains a factor of 1.5. The history takes a tenth to a sixth of a peer's time, and its import of the initial state falls into the same minute. The rest is more code for C2 to compile. JDK 25 caches no machine code.
- **Many signers have no cause of their own.** In a profile without C2, verification was 17% of endorsement, loading keys 13%, and the look-up of an identity's customer, which 0.3.0 lacks, 4%. That cluster is simply cold and short of cores.
- **A node that is never idle for five minutes has no AOT cache.** Training at idle priority beside the load was not built. It would save a tenth of a start, and take memory and fsyncs from a loaded node.
- BouncyCastle's signed JARs are left out of the cache. Removing their signatures was not tried.
