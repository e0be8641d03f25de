# Twenty minutes at peak, and catch-up under load

## Problem

No run had lasted long enough for the state store to merge into its base at 40 million keys, for the
orderers to prune, or for a peer to fall 10 million transactions behind.

## Setup

14 organizations of 4 peers and 7 `bft` orderers, each on a virtual machine of 2 cores and 8 GiB, one
load host per organization, four sites 20 to 60 ms apart, 1 Gbit/s, 40 million keys. Commit `6bbe150`
with default settings and a GC log. Every figure is from a single run. Traffic passes a tunnel that
uses the machines' own cores, and the hosts stole 2 to 3% of a core from the median machine and up to
70% from single ones for tens of seconds.

The workload was `harvest-peak-reads.yaml`, followed by an unmeasured phase at the same rate, with
`--history`. A first start was stopped after 100 s, because 8 of 14 generators needed 36 to 40 s to get
ready and had 35. It left about 300,000 transactions in the ledger, and partly warm JVMs.

## Result

![p99 per second](plots/twenty-minutes-p99.svg)
![Goodput per second](plots/twenty-minutes-goodput.svg)

| Over 1,200 s | Measured | Target |
|---|---|---|
| Operations | 14,398,665 offered, all committed, each on its first attempt; 11,999 a second | 12,000 a second |
| Latency | p50 300 ms, p99 414 ms, p99.9 544 ms, maximum 1,223 ms | p99 of 500 ms |
| p99 by organization | 291 to 443 ms | |
| Median of the per-second p99, in steps of 4 minutes | 389, 375, 387, 367, 369 ms | No drift |
| Seconds with a p99 above 500 ms | 39 of 1,200; the worst had 835 ms | |
| Point reads | 7,205,326, all answered, p99 28 ms | |
| Largest lag of the 53 peers that ran throughout | 118 ms | 1 s |
| Ledger bytes per transaction | 306 | 500 |
| Peer CPU per transaction | 50 µs; 17 to 73 by peer | |

A stale fault schedule from the first start fired 158 s early, inside the measured phase: one peer was
restarted at 1,105 s, and two began a catch-up at 1,132 s. The figures include that. The report's
`max_peer_lag_ms` is therefore 1,268 s: a peer that is opening its ledger reports height 0.

[sizing.md](../docs/reference/sizing.md) has the resource use. Threads, in percent of a core:

| Node | Total | Threads |
|---|---|---|
| Busy endorser | 85 | sessions 25, stage 1 24, network 13, commit 6, stage 2 5, flush 2, compaction 2, root signing 2, receiver 2 |
| Relay with 6 children | 54 | stage 1 22, network 10, commit 4, sessions 4, stage 2 4, receiver 2, flush 2, compaction 2 |
| Plain peer on the fastest machine | 20 | stage 1 8, sessions 3, network 2 |
| Orderer | 60 to 68 | loop 30 to 32, network 18 to 23, disk 9 to 10 |

Native memory of a busy peer rose from 259 to 264 MiB between minutes 5 and 18. No GC log has an
allocation stall.

## Spikes

| Time | Worst per-second p99 | Finding |
|---|---|---|
| 60 to 170 s | 738 ms | The JIT compiler still took 11% of a core on the mean peer at 70 s, and 2 to 3% at 150 s. Probably the cause; not isolated. |
| 642 s | 727 ms | All peers began the merge into the base together, since their states are equal. It took about 20% of a core for 40 to 70 s, and shrank the state from 2.4 to 2.0 GB. After the first 10 s, p99 was back at its usual level, with one second of 541 ms. |
| 997 s | 835 ms | One endorser. The mean wait of its requests rose from 1.4 to 20 ms over 10 s, while its JIT compiler took 9% of a core and its host stole 13%. Its GC cycle had ended 5 s earlier. What started the compilation is unknown. |
| 1,131 and 1,150 s | 691 ms | The kill of an organization's first peer, and the start of snapshot hashing. |

The merge was the expected risk and cost one spike, so it stays unchanged.

## Catch-up

The target of 5 minutes was **missed**. `trader2-peer3` ran as `LyingPeer`, and the mode was `auto`.

An ordinary peer on this ledger was ready 22 s after a SIGKILL under load; opening took 6 s. Two
restarts of the liar took 31 and 41 s.

**First attempt**, at 1,132 s: one peer from a copy at height 512, 13 million transactions behind, and
one with an empty disk. They asked 8 s apart for different heights, mostly from the same sources. A
source with one snapshot hashed its 2,353 MiB in 87 s. Those with two had not finished after 150 s, when the
second fault schedule stopped both peers. A requester now prefers peers that hold no snapshot.

**Second attempt**, in a new run at the same rate on the same ledger, with that change at the two
requesters: one from height 1,760, 18 million transactions behind, and an organization's first peer
with an empty disk and no `initial-state.bin`. Two other peers' machines had been lost by then.
The two sets of sources were disjoint, and the liar was dropped at its first altered block. But the
sources hashed only a quarter of the state in 120 s.

A profile of a source had 125 of 137 samples in the memtable's cursor. A memtable's sorted key order is
shared by all its snapshots, so it holds the keys added after a pin. Every page of 256 rows
created a new cursor, which skipped such keys up to the next visible one. The cost depends on
how full the memtable was at the pin, which probably explains 87 s in one attempt and 330 s in the other.
A view now keeps the order that it first saw, without later keys. **That fix has a unit test, but was
not measured under load.** Even at 87 s of hashing, the target leaves little room for the download,
the installation and the replay that follows.

Replay ran meanwhile at about 137 blocks, or 42,000 transactions, a second. Both peers were killed
210 s after their start, while the sources hashed. Both then used the snapshot that the first had requested.

| | Old disk | Empty disk |
|---|---|---|
| Hashing at its own organization's source | 328 s | 330 s |
| Download, which scans the same way at the sources | 102 s | 86 s |
| Installation | 21 s | 19 s |
| Replay after it; the load ended 490 s after the start | 132 s | 78 s |
| Start to ready, target 300 s | **608 s** | **538 s** |
| p99 of its organization, against the first run; target +20% | 339 against 365 ms | 470 against 379 ms, **+24%** |

The network's p99 was 445 ms, 7% above the first run's, and all 6,244,670 operations committed. The
peer with the empty disk was its organization's first, and absent for the whole run, so the +24% may
be the cost of its absence and not of its catch-up.

Both peers reached the others' commit hash at height 85,733. Their backfill was not awaited: it had
reached 11% after 70 s at one. With each as the only reachable peer of its organization, a reference from
before block 2,900 gave `already_committed` and a new one committed. Both flagged a resubmitted bundle of
block 5,000 `OUTSIDE_WINDOW`, and a recent one `DUPLICATE`, with the same commit hash as another peer.

## Audit

The audit was too slow for this ledger: on 8 cores, 1.5 million transactions took 134 s.

| Change | Before | After |
|---|---|---|
| Load the histories in parallel (1.1 million operations) | 23 s | 10 s |
| Search the initial state in stage 1, and check reads in parallel (1.5 million transactions; with huge pages and a fixed heap) | about 56 s | about 35 s |
| Check the opening state in parallel (with the parallel collector) | about 61 s | about 13 s |

`audit --history` then **passed** on the whole first run in 524 s: 63,881 blocks, 18,302,696 valid
transactions, 18,302,694 operations and 9,425,222 reads from the histories, and the summaries of all 54
running peers. The two recovering peers and the second run were not part of it.

## Use of resources in release 0.1.0

One run of [harvest-peak-reads.yaml](../workloads/harvest-peak-reads.yaml) with peers on ZGC instead of G1, on
virtual machines of 2 cores and 8 GiB in four sites. Values are means over 17 minutes: the median
node, and the highest in parentheses. CPU is the node's process, in percent of one core. The virtual
machines' networking and other kernel work took 20 to 30 more on a peer, and 60 on an orderer. The
fastest machine needed less than half of the median's CPU time for the same work.

| | First peer of an organization | Third peer | Last peer, the relay | Orderer |
|---|---|---|---|---|
| CPU | 77 (88) | 51 (66) | 54 (62) | 60 (68) |
| Resident memory without mapped files, GiB | 2.0 | 2.0 | 2.0 | 1.7 (1.8) |
| Mapped state, GiB | 2.1 | 2.1 | 2.1 | |
| Received, MB/s | 4.0 | 3.6 | 3.6 | 4.1 |
| Sent, MB/s | 0.3 (0.5) | 0.1 (3.6) | 14 (22) | 10 (16) |
| Disk writes, MB/s | 8.5 | 8.5 | 8.4 | 7.8 |
| Disk writes a second | 160 | 160 | 160 | 1,300 |
| TCP connections | 37 | 23 | 19 (24) | 73 |

Clients send endorsements to an organization's first peers. The relay sends one block stream of
3.6 MB/s to each child. Every peer verifies about 1,660 endorsement signatures a second, and every
orderer 1,970 signatures. An orderer syncs about 280 times a second, so its disk's latency matters
more than its bandwidth.

The JVM takes a quarter of the machine's memory as its heap, and can fill it between collections. Live
data stayed under 400 MB on a busy peer and near 150 MB on an orderer. The rest of a peer's memory is
the page cache that holds the [state](../docs/reference/state-store.md).
