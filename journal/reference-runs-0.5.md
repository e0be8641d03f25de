# Runs of rules version 5 on separate machines

## Before the work on speed

**Question.** Where does the time go at 12,000 tx/s and at capacity with this release's bug fixes, and how many messages, system calls, fsyncs and signatures does each kind of node need?
Does the new load control still refuse operations when a site is lost, after a power loss, or on a bare quorum with a slow orderer? One machine cannot say: 63 nodes need 126 cores,
loopback hides the network's CPU time, and the round trips decide the latency. The number of signers and the length of the delivery chains set these costs, so the reference setup is the smallest cluster that answers it.

**Second question.** What fills the one core of a peer among 240 members? That depends on 240 endorsers and their connections, which do not fit on one machine.

### The reference setup at a957b02b

One run each. The [table of times](where-the-time-goes.md#release-050-before-and-after-the-work-on-speed) has the first. The cluster took 120 core-hours.

| Fault at 12,000 tx/s | Result |
|---|---|
| A site with two orderers is lost for a minute | None refused, and a worst second of 1.3 s. Nine of its 14 peers took a snapshot, and four were not ready 70 s after their start. |
| Power loss on all nodes, and two orderers stay away | **317,000 refused and 20,000 unresolved**, until 45 s after the start. Five orderers limited a correct lane. |
| One of a bare quorum sends 80 ms late, and pauses for 5 s | None refused |
| 1,008 clients at 8,000 tx/s, and all orderers pause for 6 s | 3,291 refused, and the earlier p99 after 7 s. Its audit had not ended when I gave the machines back. |

The other runs passed the audit. **A mistake:** the load began while nodes were still warming up, which refused thousands of operations in each ramp. Later runs wait until every node is ready.

### 240 members at 7e8d0423

One unaudited run, for 70 core-hours. It refused 56% of 12,000 tx/s, and refusals began at 2,000. A transaction took 809 bytes.
The median peer kept up. About 25 peers on slow machines lost half of their core to the host and the network's tunnel, and fell behind for good. Every operation that needed one of them waited for its timeout.
Those peers got up to 1,400 messages a second, and some relayed 13 MB/s while they lagged. So the fixed costs of the slowest machines decide the result, and not the mean cost of a transaction.
[Many members](many-members.md) and [slow peers](slow-peers-and-links.md) have what followed. **This run was not repeated**, and neither 60 members of four peers nor 960 peers have run.

## After it

**Question.** What did the changes gain against 0.4.0 on the same machines, and do the faults still refuse operations? The setup is the same, for the same reasons.

### Against 0.4.0

The runs are in their order, on the same machines, each from the same saved disks and after the warm-up. The workload has 70 s at 12,000 tx/s, of which the last 40 count, then a ramp, 20 s each at 60,000, 80,000 and 100,000, and 15 s at 130,000.
Only the last run was audited, and passed. Two sets of peers keep a history, the second and the fourth of each member.

| Commit | p50; p99 at peak, ms | Orderer's machine, % | History, µs: second; fourth peers | 60,000: refused, %; admitted p99, ms | Thousand tx/s at the three higher rates | Their admitted p99, s | Their refusals' p99, s |
|---|---|---|---|---|---|---|---|
| 45308202 | 270; 379 | 132 | 77; 73 | 2.6; 1,484 | 70.6; 76.3; 74.9 | 1.4; 1.5; 1.7 | 1.3; 1.3; 1.4 |
| 358a3f5d | 278; 400 | 98 | 50; 48 | 0.0; 972 | 66.9; 72.2; 75.2 | 1.7; 1.9; 1.8 | 1.4; 1.0; 1.3 |
| 45308202 | 270; 412 | 118 | 92; 68 | 5.3; 1,690 | 61.2; 66.3; 66.7 | 1.9; 1.7; 1.8 | 2.5; 1.6; 1.4 |
| **160d1743** | 258; 377 | 88 | 52; 48 | 0.7; 1,226 | 70.3; 74.3; 75.3 | 1.5; 1.7; 1.9 | 1.4; 2.5; 1.6 |
| 45308202 | 296; 429 | 132 | 76; 70 | 6.1; 1,297 | 65.9; 67.9; 67.5 | 1.7; 1.7; 1.8 | 1.7; 1.5; 1.2 |
| **160d1743** | 252; 399 | 90 | 54; 53 | 1.8; 1,258 | 66.9; 69.5; 66.4 | 1.5; 1.6; 1.8 | 1.6; 1.4; 1.4 |
| 45308202 | 291; 508 | 122 | 84; 71 | 11.7; 1,576 | 58.7; 65.5; 63.2 | 1.6; 1.9; 1.8 | 1.3; 1.6; 1.5 |
| **160d1743** | 260; 373 | 96 | 52; 46 | 0.2; 932 | 67.9; 69.1; 67.4 | 1.3; 1.5; 1.6 | 1.1; 1.2; 1.3 |

The manual takes the last six. **The first run of 0.4.0, before the others, had the highest goodput in overload at two of the three rates, and as low a p99 at peak as the new code.** The machines drifted by more than those gains.
The gains in the orderers, the history and the refusals at 60,000 are outside that drift. No rate was held for three minutes.

At peak, `wuhollow report grain holdings` on a busy 2-core generator took 3 to 11 s with the new code, including the JVM's start, and 4 to over 30 s with 0.4.0. It still timed out during overload.
The time until it answers again was not measured.

### Faults

The manual has [the run of 160d1743](../docs/reference/performance.md#outages-and-pauses), which passed the audit. One orderer's machine was starved by its host in parts of these runs, but none was slowed on purpose during the site's loss.
An unaudited run of 358a3f5d refused nothing for the site's loss (worst second 1.5 s) or the slow orderer, and [260,000 after the power loss](backlog-after-an-outage.md#on-the-reference-setup).
`raft` was not run. This cluster took 290 core-hours.

## At the limits, for bugs

**Question.** Do 240 one-core peers now keep up at peak, as 240 members and as 60 members of four, and do restarted peers return in time? The run above failed through the fixed costs of 240 endorsers and their connections on the slowest machines,
which one machine cannot show. 256 machines are the smallest cluster with 240 peers, the orderers and the load.

**Second question.** After a power loss at peak, what do the nodes wait for before the first commit, under both plugins? When do current reports answer again after overload? Both depend on 40 million keys, 2-core machines and the round trips of the reference setup.

### 240 one-core peers at c411805a

One run each, in this order on the same 256 machines, with a million keys. The load rose for 90 s, and then stayed at 12,000 tx/s. The cluster took 185 core-hours.

| Network | Commit | Refused at peak | Admitted p99 | Peers over 120 blocks behind, before any kill | Audit |
|---|---|---|---|---|---|
| 240 members | c411805a | **40%**, and 56% on other machines before | 4.6 s | 4 | Passed |
| 60 members of four peers | c411805a | **4.0%** | 1.5 s | 1 | Passed |
| The same | 45308202 | 4.6% | 2.8 s | 13 | Not run |

An earlier run of 45308202 with 60 members had refused 0.04%, so I suspected a regression. The third row refutes it: these machines are slower.
The median machine was over 80% busy, of which the kernel and the network's tunnel took 30 points, and its host took another 7%.

With 240 members, six peers refused nearly everything that was refused by a peer. Their processes got 52 to 59% of a core, and four of them belong to large members. Three also relayed 12 to 16 MB/s.
A transaction took 899 bytes. In the first 20 s, the clients' first handshakes with all 240 peers delayed operations by up to 17 s.

With 60 members, twelve peers were killed for 5 s. **Ten were not ready 55 s after their start**, when the load ended. Each needed about 10 to 14 s to open its ledger, and the slowest replayed 20 to 29 blocks a second, against 25 live, while compiling took a quarter of the core.

### The reference setup at b34a51dd

This commit has the [read lease](../docs/reference/peer.md#read-lease), and `bft` votes that wait for other members' markers. One run each, on one set of machines.
The manual has [the outages](../docs/reference/performance.md#outages-and-pauses) and [the reports](../docs/reference/performance.md#reports-at-peak).

All three runs passed the audit. The audited peer of the `raft` run kept a history, and lost power once. The cluster took 160 core-hours.

- **The cost of the markers.** The p99 of the median second at peak was 351 to 374 ms, against 373 to 399 for whole runs of 160d1743 on other machines. So no cost shows, but nothing was alternated. A vote's marker took 11 ms.
- **The read lease** refused nothing that the reports list, also in overload and after the power loss.
- **After the power loss,** the orderers listened after about 5 s, had confirmed their disks after 8, and were current after 11. No lane was limited. Until second 25, the peers' machines were 85 to 95% busy.
  So the waits are now the smaller part: the target needs peers whose code is compiled 10 s after their start. In the run of 160d1743, the orderers had confirmed their disks after 11 s, two absent leaders took 2 s, and the first view another 2.
- **Histories.** A history needs about half a core at peak, and its store's compaction up to as much again. The slowest machines left theirs a quarter of a core. I had read the median lag of 13 blocks as success, and missed that.
- **A mistake:** the times of reports at peak came from commands, whose JVM takes 4 to 7 s to start on a busy generator. The gateways that would have measured them started only in the overload.

## Faults during overload

**Question.** Does the network stay right, and recover, when peers and the leader fail during overload? Does a history of 40 million keys continue after its peer's snapshot, and how long does a current report take at peak?
Do a thousand clients still have an operation refused after a pause of the orderers? The state's size, the 2-core machines and the round trips decide these, so the reference setup is the smallest cluster that answers them.

### The reference setup at a7f48130

One run under `bft`, which passed the audit, for 80 core-hours and a failed start. After 100 s at peak came a ramp, 20 s each at 60,000, 75,000, 90,000 and 120,000 tx/s, and 200 s at peak. There were no point reads.
These machines were faster than the earlier ones, and nothing was alternated, so **the rates show no gain**.

| Fault | Result |
|---|---|
| Two peers with a history are killed before the ramp, and one is emptied. They start again at 120,000 tx/s. | Ready after 62 s by a replay (the emptied one), and after 90 s by a snapshot. That one's history continued once the backfill had ended, 137 s later. |
| A bank's first peer pauses for 8 s at 60,000 tx/s | None refused; worst second 0.9 s |
| The leader is killed for 10 s at 75,000 tx/s | 1,293 refused; worst second 1.6 s |
| 120,000 tx/s | About 110,000 commit. The refusals' p99 was **3.2 s**, since clients defer refusals for 15 s after a peer's return. None was unresolved, and the p99 was under 0.7 s from the first second after it. |

90,000 tx/s had no refusal, and a p99 under 1 s, for its 20 s. The audited peer was the one with the snapshot. I stopped it when its history was inside the backfilled range, so the audit did not cover the history past the snapshot's height.

**Reports**, through gateways of six members that ran from the start: [the manual](../docs/reference/performance.md#reports-at-peak) has the figures. The histories' rates are estimated from their heights and the offered load.
The question of a thousand clients was not run: their code had not changed enough to justify a second import.
