# Endorsement latency in large networks

## Problem

[967 machines](reference-runs.md#967-machines) had a p99 of 1,224 ms and refused 0.11%. The first explanation was waiting:
two root windows in sequence, multiplied at the busiest organizations. The nodes' samples show more.

- The mean wait for a root was 100 ms, where a window of 120 ms explains 60. Not only the busiest but 98 of 240 organizations
  spilled to a second peer. Even busy first peers had a utilization of about 8%, against a threshold of 15%, but a sample covered
  250 ms of elapsed time. A peer with 3 requests a second signs nearly half as many roots as one with 200.
- The refusals that name a peer were a lack of CPU. All four peers of `trader2` and of `warehouse36` were 76 to 89% busy with 6 to 14% stolen, and
  lagged by up to 139 blocks. They kept relaying up to 3 streams, and the compiler still took 3 to 9%.
- Peers verified 2,320 roots a second for a target of 2,000. Collisions in the direct-mapped cache are the likely cause.

## Model

`DeliverySimulation` now runs every bundle through endorsers, root windows and delivery. The delivery monitors and the root meter are the real
classes. The SDK, the session service and ordering are models, without hedged endorsements, refusals or cold JVMs.

```sh
mvn -Dquick -DskipTests -pl cli -am package
# Organizations, median CPU speed, seed; then `baseline` for the old design, and any ModelParameter.
java -cp "$(find . -path '*/peer/target/test-classes'):$(find . -path '*/test-support/target/classes'):$(find . -path '*/cli/target/lib')/*" \
    org.wuhollow.peer.sync.DeliveryForecast 240 0.88 1 baseline EARLY_RESULTS=1
```

`ROOT_LOOP=1` and `SOURCE_LOOP=1` replace the [earlier model's](delivery-chains.md#simulation) two options.
Costs are fitted to the threads' CPU times at both sizes: 15% of a core fixed, 10 µs per transaction, 55 µs per root, 2.2 µs per
endorsement in a block, 0.7 ms per request and 50 µs per proposal. Speeds are log-normal with about the measured spread, and slower
machines pause for longer.

| Old design | 247 measured | Model, seeds 1; 2; 3 | 967 measured | Model |
|---|---|---|---|---|
| p50, ms | 520 | 495; 501; 494 | 645 | 665; 662; 665 |
| p99, ms | 839 | 765; 808; 837 | 1,224 | 1,220; 1,301; 1,171 |
| Mean ms: own peer, other endorsers, commit | 69, 180, 227 | 72, 178, 195 | 95, 247, 266 | 110, 263, 253 |
| Requests beyond the first peer | 24% | 25% | 8.5% | **18%** |

**This is a fit, not a validation.** It took four versions:

| Version | Old; new design's p99 at 967, without the last four changes | Why it was dropped |
|---|---|---|
| No pauses | 891; 754 | Too low |
| Pauses stop the whole machine | 1,162; 995 | 55 source changes a second, against 7 measured |
| Long pauses of workers and validation | 1,255; 989 | Requests had waited only 2.2 ms for a worker, and longer for their root |
| Shorter pauses; each client keeps the last utilization that it saw | 1,233; 881 | Kept. It still has 20 source changes a second. |

Two versions that match the old p99 thus differ by 100 ms in their prediction. The kept one spills too much, so it probably overstates the gain of smoothing.

## Each change by itself

Simulated, at 240 organizations. Each row changes the old design in one respect.

| Change | p50, ms | p99 of three seeds |
|---|---|---|
| None | 665 | 1,220; 1,301; 1,171 |
| The own peer sends results before its root | 591 | 1,104; 1,189; 1,049 |
| One root window for all signers of the network | 657 | 1,112; 1,195; 1,079 |
| Utilization smoothed over 2 s | 591 | 1,179; 1,236; 1,127 |
| A client forgets a utilization after 5 s | 642 | 1,196; 1,262; 1,162 |
| No cache collisions | 664 | 1,199; 1,185; 1,155 |
| Children leave a lagging relay | 667 | 1,207; 1,252; 1,166 |
| A watch is hedged about 100 ms earlier | 667 | 1,203; 1,306; 1,143 |
| Clients count backlog as utilization | 706 | 1,173; 1,413; 1,153 |
| A bundling window of 81 ms instead of 120 | 646 | 1,254; 1,328; 1,204 |
| **All** | **485** | **820; 870; 795** |
| All, with windows proportional to 1/sqrt(traffic) | 491 | 1,092; 1,078; 1,041 |

The aim of a predicted 750 ms was missed. The shorter bundling window is a loss by itself, because more requests cause more
spillover. After the other changes, 60 ms gained 44 ms on seed 1. It is 81 ms because the model omits the orderers' cost per bundle.

The square-root rule minimizes the mean wait of a request. But a bundle waits for the slowest of about 12 endorsers, so
equal windows are better.

| Rejected; seed 1, on intermediate designs | p99 | Reason |
|---|---|---|
| Root windows 25% shorter; 25% longer | +6; +25 ms | Verification takes what the window saves. |
| A straggler wait of always 100; 60 ms | -18; -26 ms | It splits more bundles under load, at a cost that the model omits. |
| Watch at the executing peer | -10 to +7 ms | No gain |
| Move all load off a peer whose peak backlog is twice a sibling's | -63 ms, third model | Every client would need a connection to every peer. A peer could instead compare itself with its parent; not built. |

## Early results

Other endorsers never saw the creator's endorsement. They get the proposal and the expected leaf hash, and take claims and budgets from the
connection's organization. The reference is checked during execution, before the results leave. If the own peer
fails between its two responses, the salts are still secret, and the round is abandoned like any other.
The price is one message per bundle, about 50 a second for a busy client. The peer omits it if it would save less than 3 ms plus an
eighth of the advised bundling window, which spares a network of many small clients.

Measured by itself on an idle machine with 32 cores, in alternating runs of `tools/bench/scripts/run-pinned`: 14 organizations of one
peer, 4 orderers, the first-tier compiler only, and 2,000 tx/s for 12 s after 23 s of warm-up. All operations committed and passed the audit.

| | 8fd5f1e2, before | e8891ee3, after |
|---|---|---|
| p50, ms | 75.6; 74.3; 70.1 | 66.7; 67.8; 64.6 |
| p99, ms | 123; 111; 103 | 103; 100; 95 |
| Mean time at the own peer, ms | 9.6; 9.6; 9.3 | 2.5; 2.6; 2.4 |
| Peer CPU, µs per transaction | 269; 267; 245 | 270; 271; 253 |
| Thousands of messages that nodes sent | 311; 313; 314 | 332; 333; 334 |

It saves half a root window, 7 ms at this size. So it cannot bring the reference setup from 346 to 250 ms; ordering and the
round trips between sites take most of that.

## Relays that lack CPU

A lagging peer's children now move to their standbys, so it does less work until it has recovered. In `DeliverySimulationTest`, a relay at 0.47
of the reference speed lags by over 3 s after 30 s without this, and by under 300 ms with it. Validation itself costs a lagging peer as much as any other.

## Failover over many seeds

The test's limit of 700 ms had been met on one seed. A static estimate picked the 20 hardest of 500 draws of 5% dead peers among 1,000.
Blocks now come every 25 ms, as on the real machines.

| Design | Longest delays of a block, ms |
|---|---|
| Before | About 4,000 twice, which was the end of the run; 1,619; 650. All four neighbors of a peer were dead. |
| Two fallbacks when no neighbor answers | 1,735; 650. Two peers were each other's standbys, so each got answers. |
| Also when a known block does not arrive; fallbacks wait 140 ms | 700; 625 |
| The first poll of a stall also asks the grandparent | 600; 599 |
| The same, on the 20 hardest of 1,000 draws that guided no change | **867**; 608; 597. The first met a node without a spare stream. |

The whole test, with `-Ddelivery.seedCount=20`, met the delay on all seeds. **Seed 20 fails another limit:** a peer has 43 connections, against fewer than 40.

The shorter blocks also exposed a flaw under withholding neighbors. A peer that had just reached a good source returned to an ancestor 30 ms later, since
any node seems level to a peer that is far behind. It now stays for 1 s.

## With confidential amounts

`CONFIDENTIAL=1` adds [their measured cost](cost-of-confidentiality.md): 3 µs and 100 bytes per transaction, and 60% per proposal. Simulated, at f539168c.

| p99, ms | Speed 0.88, seeds 1; 2; 3 | Speed 0.8, seed 1 |
|---|---|---|
| 60 organizations | 630; 663; 669 | 727 |
| 240 organizations | 867; **2,457**; 891 | **1,328** |

In seed 2, the third busiest trader has four machines at about 0.65 of the reference speed, and a warehouse loses three of its four peers. All peers of both lag by seconds. So 967 machines have no CPU margin.

| 240 organizations, seed 1 | p50; p99, ms |
|---|---|
| As built | 505; 867 |
| Root windows 25% shorter | 479; 895 |
| Root windows 50% longer | 545; 911 |
| A straggler wait of always 100 ms | 502; 866 |

**A shorter window while CPU is free was rejected.** With 14 organizations, half the window lowers the mean wait for a root from 17 to 7 ms. On the model's
one-core peers the verifications take that back: p50 324 to 321 ms, p99 577 to 605. Two cores would keep the 10 ms. But the signatures stay in the ledger: 10 million
transactions at 12,000 tx/s would have 830,000 more, or 46 s of CPU time in a catch-up that now takes 53 s on two cores.
