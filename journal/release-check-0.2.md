# The promise check before release 0.2.0

A model that wrote none of the release reviewed its ordering changes, and checked client histories under faults.
**No history broke a promise.** The review found one safety gap, which is fixed, and reproduced a fork that the
design accepts. All runs shared one machine of 32 cores at load averages of 25 to 160, so the times are no benchmark.

## Review of ordering

| Subject | Result |
|---|---|
| Return without a leader change | **Fixed in `24e60ac7`.** A rejoining process sends wishes without markers, so an older copy of its disk could vouch for itself and deny a wish. With liars, another replica could then resume in an ended view. Each spin model holds, but neither covers the other's rule. `ScriptedRejoinTest` shows the false denial without the fix; no fork was produced. |
| An orderer restored together with its peers | **Forks a `raft` network**, as [rejoin.md](../docs/rejoin.md#vote-markers) says. Of 3 orderers, one was restored with both its peers, one was down and one behind. The two built another chain, where the rule of 0.1.0 would wait. The peers refused it and stayed at their height, but logged that only at INFO, and the audit passed, since it compares peers. |
| Two restored orderers whose markers were suspended | They can confirm each other under `raft`, also documented. `restart-markers.pml` fails with `LIARS=1`, which stands for a restored recorder, for 3 orderers with 2 peers and 7 with 1. |
| One peer per organization | The model holds for 3 `raft` orderers, and for 4 `bft` orderers without a liar. With a liar it fails: the old disk counts against f. |
| f orderers down, and another loses its peers | Reproduced under both plugins: no block, and markers `blocked`, until the peers return. The brief promises only safety, but this stall happens with a live quorum, which 0.1.0 survived. |
| Votes only for held batches | By reading, no decided batch is lost if each replaced orderer is `ready` before the next loses its disk. Being established is not enough, because a later view decides a prepared value without its batches. The manual now says so. |
| Block time | By reading, no fault. Validation does not assume that time rises. |

At `24e60ac7`, all cases of `oldOrEmptyDiskNeverYieldsAnotherBlock` and `quorumResumesUnattendedAfterAllNodesAreKilled`
pass, and so does `MonitoringTest`. The alert rule tests pass under promtool 2.42 at `a89eaa81`.

## Chaos runs

```sh
WUHOLLOW_JAVA_OPTIONS=-Xmx768m bin/wuhollow chaos --ordering PLUGIN --orderers N --peers-per-org P --seed S --rounds R
```

The load is 100 writes and 100 reads a second, through the SDK and two gateways. `b14987d9` was main after the code freeze.

| Commit | Plugin, N, P | Seed | Rounds | Operations | Reads | Repeated references | Slowest recovery | Result |
|---|---|---|---|---|---|---|---|---|
| `24e60ac7` | `bft`, 4, 2 | 80101 | 13 | 35,637 | 27,059 | 3,963 | 27 s | passed |
| `24e60ac7` | `raft`, 3, 3 | 80102 | 8, with `--faults old-disk,empty-disk,restart-all,power-loss` | 9,231 references | | 1,331 | 6 s | passed |
| `eee98527` | `bft`, 7, 2 | 80111 | 5 of 13 | 15,985 | 13,428 | 1,456 | 26 s | **failed**; its audit passed |
| `eee98527` | `bft`, 7, 2 | 80111 again | 13 | 20,559 | 17,801 | 1,646 | 10 s | passed |
| `eee98527` | `raft`, 7, 1 | 80112 | 13 | 28,682 | 19,249 | 2,566 | 14 s | passed |
| `b14987d9` | `bft`, 4, 4 | 80121 | 13 | 48,968 | 37,100 | 5,374 | 46 s | passed |
| `b14987d9` | `raft`, 7, 2 | 80122 | 13 | 50,057 | 35,662 | 4,558 | 42 s | passed |

In the failed run, a paused gateway exited without output. The seed was repeated to diagnose that. The likely cause is
the launch: the shell that had put the run in the background exited at about the time of the pause. In an experiment on
that machine, such an exit killed a stopped `sleep` with SIGHUP and spared its running sibling. That is no proof, because
the run does not print the gateway's exit code.

A later experiment confirmed it. A script started `chaos --faults pause --rounds 1` in the background of a shell, and
ended that shell once a gateway was stopped. Both runs failed in the same way. Nodes had their own sessions, but gateways
shared the launcher's process group, which the shell's exit orphaned. With `setsid` for gateways, both runs passed.

## Scripted restarts

Chaos brings every orderer back after `restart-all`. So a script ran these steps on 7 orderers and 14 peers, under
`bench --history` with the same load through the SDK, and then ran `audit --history`.

1. Kill all nodes, and start all but f orderers. Commits resume unattended.
2. Kill both peers of one more orderer. Ordering stops, and resumes when they return.
3. Copy an orderer's disk, commit with an exact quorum, kill it, and start a quorum that includes the copy and the f
   that are behind. The copy stays `rejoining`, and nothing is decided until the others start.
4. Empty each orderer's disk in turn, waiting for `ready`.

| Commit | Plugin | Seed | Operations | Result |
|---|---|---|---|---|
| `24e60ac7` | `bft` | 80104 | 15,568 | passed |
| `b14987d9` | `raft` | 80123 | 29,104 | passed |
| `b14987d9` | `bft` | 80124 | 17,403 | The script's limit of 240 s ended step 4 after two disks. The audit passed. |

## Promises

| Promise of the brief or [the manual](../docs/promises.md) | Check |
|---|---|
| Equal blocks and flags at all peers | The audit compares all peers |
| Committed means valid in a block, and survives crashes | Every acknowledged commit is at its reported position |
| Policy and read versions hold; never applied partly or twice; grain and cash are conserved | The audit's re-validation |
| One outcome per reference; rejected, cancelled and failed calls apply nothing; a final status stays | `audit --history` |
| Reads show a committed prefix, and heights never fall, also from old or empty disks | `audit --history`, and direct probes of each peer |
| No divergence without a quorum; unattended recovery; full and damaged disks | Each round, and the script |

A separate script checked every history without the ledger: one outcome per reference, one operation per position,
equal answers at equal heights, and no falling height of a read. It found nothing.

## Not exercised

- Lying orderers or peers, including the brief's 2 of 7. Only `SimulationTest` and `OrderingLivenessTest` ran, and passed.
- Peak load, overload, 40 million keys, 14 organizations, separate machines, and a peer that returns after a day.
- Configuration changes, with markers across epochs; rules version 1 and the upgrade; backups, archives and SIGTERM under load.
- A step back of block time on real processes.
- Repeats and cancellations of a reference directly through the SDK. The histories have them only through gateways;
  chaos checks the SDK's repeated deposits by their sum.
- Events, reports, proofs, imports, installed contracts, revocation and malformed input.
- What [chaos cannot inject](../docs/chaos.md#limits), such as the loss of Ratis's unsynced writes.
