# The promise check before release 0.2.0

A model that wrote none of the release reviewed its ordering changes, and checked client histories under faults.
**No history broke a promise.** The review found one safety gap, which is fixed, and reproduced a fork that the
design accepts. All runs shared one machine of 32 cores at load averages of 25 to 160, so the times are no benchmark.

A [second check](#second-check-on-the-frozen-code) covers the later changes, which also closed that fork.

## Review of ordering

| Subject | Result |
|---|---|
| Return without a leader change | **Fixed in `24e60ac7`.** A rejoining process sends wishes without markers, so an older copy of its disk could vouch for itself and deny a wish. With liars, another replica could then resume in an ended view. Each spin model holds, but neither covers the other's rule. `ScriptedRejoinTest` shows the false denial without the fix; no fork was produced. |
| An orderer restored together with its peers | **Forks a `raft` network**, as [rejoin.md](../docs/reference/rejoin.md#vote-markers) says. Of 3 orderers, one was restored with both its peers, one was down and one behind. The two built another chain, where the rule of 0.1.0 would wait. The peers refused it and stayed at their height, but logged that only at INFO, and the audit passed, since it compares peers. |
| Two restored orderers whose markers were suspended | They can confirm each other under `raft`, also documented. `restart-markers.pml` fails with `LIARS=1`, which stands for a restored recorder, for 3 orderers with 2 peers and 7 with 1. |
| One peer per organization | The model holds for 3 `raft` orderers, and for 4 `bft` orderers without a liar. With a liar it fails: the old disk counts against f. |
| f orderers down, and another loses its peers | Reproduced under both plugins: no block, and markers `blocked`, until the peers return. The requirements promise only safety, but this stall happens with a live quorum, which 0.1.0 survived. |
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

| Promise of the requirements or [the manual](../docs/reference/promises.md) | Check |
|---|---|
| Equal blocks and flags at all peers | The audit compares all peers |
| Committed means valid in a block, and survives crashes | Every acknowledged commit is at its reported position |
| Policy and read versions hold; never applied partly or twice; grain and cash are conserved | The audit's re-validation |
| One outcome per reference; rejected, cancelled and failed calls apply nothing; a final status stays | `audit --history` |
| Reads show a committed prefix, and heights never fall, also from old or empty disks | `audit --history`, and direct probes of each peer |
| No divergence without a quorum; unattended recovery; full and damaged disks | Each round, and the script |

A separate script checked every history without the ledger: one outcome per reference, one operation per position,
equal answers at equal heights, and no falling height of a read. It found nothing.

## Not exercised in the first check

- Lying orderers or peers, including the required 2 of 7. Only `SimulationTest` and `OrderingLivenessTest` ran, and passed.
- Peak load, overload, 40 million keys, 14 organizations, separate machines, and a peer that returns after a day.
- Configuration changes, with markers across epochs; rules version 1 and the upgrade; backups, archives and SIGTERM under load.
- A step back of block time on real processes.
- Repeats and cancellations of a reference directly through the SDK. The histories have them only through gateways;
  chaos checks the SDK's repeated deposits by their sum.
- Events, reports, proofs, imports, installed contracts, revocation and malformed input.
- What [chaos cannot inject](../docs/reference/chaos.md#limits), such as the loss of Ratis's unsynced writes.

## Second check, on the frozen code

Another model, which wrote none of the code either, reviewed the changes from `53990d72` to `f31406e0`, and the reference,
delegation and duplicate index code as a whole. It did not read the warm-up, the load generator or the delivery changes.

### Findings

| Finding | Evidence | Fix |
|---|---|---|
| **A wrong flag.** A probe read the version cache's completeness only after its bucket. If the fill put the key and ended in between, an existing key was absent on that peer. | A test with two threads failed in its fifth round. The store's model test had passed. | `b76137ed` |
| **No unattended restart without one site.** In the default consortium, three of an orderer's eight `bft` marker holders lay in one other site, and a start needs six. | `MarkerQuorumsTest` failed for three of four sites. | `cf1e9241` |
| The gateway did not treat a proposal of a later rules version as an invalid request. | Mutation 2,989 of a new fuzz test | `0806031f` |
| The fixtures of 0.2.0 lacked foreign markers, the initial state's index and the stored invariants, and had an earlier index manifest. | A comparison with new ones | Regenerated |

Reading found no fault in these:

| Subject | What was checked |
|---|---|
| Markers, and the `raft` return without an election | The guards of `restart-markers.pml` and `resume-term.pml` match the code, and `ordering/models/check quick` passes. Neither models an epoch change, that appends wait only for the committed log's marker, or the nonce in votes. |
| Leader timeouts, acknowledgements sent to a `raft` leader, the byte quota | They change no vote. A certificate still needs a quorum of durable copies. |
| Version cache | Flush, deletion, eviction, old snapshots, snapshot installation and long keys. The hash family is strongly universal, so a look-up errs about once in 2^65. |
| Validation in reused memory | Every field is reset, and values are copied before a slice is reused. The order of the checks equals the audit's. |
| Early results, load shedding, resubmission | No salt leaves before the own root is verified, and no refusal is reported for an operation that can still commit. |
| Reader credentials and delegations | Each cache is bound to the identity's version, so a revocation applies from its block. |
| Snapshot installed while it arrives, copied reference runs, stored invariants, the audit's runs | Tables become a store only under the signed hashes. A gap in the runs refuses endorsements. |
| Governance in the gateway | Only a governance token signs. A member's keys change only with its approval, or that of the successor it named. |

### Changed tests

| Test | Verdict |
|---|---|
| `OrdererNodeTest`, the bound of 16 streams | Replaced by a stricter bound of one stream per node. That left the bound per organization without a test; one with nine nodes of an organization was added afterwards. |
| `AuditCheckpointTest` | It allows 2 to 4 files instead of 2, and no longer compares file names. **Looser on leftover files**, but it now bounds their bytes. |
| `resume-term.pml` | The mutation `NO_NONCE` is gone, since the bounds cannot expose it. The model now assumes the nonce. |
| `DeliverySimulationTest` | Slower peers under a refitted cost model, with the same assertions and more seeds. The workloads are not comparable. |
| `SubmissionTest`, the duplicate | Deleted with its hook. `SdkTest` still sends a duplicate. |
| `OverloadTest`, goodput | Counts commits by their end time instead of their start time, and requires 90% of the capacity instead of 80%. As strict. |
| `RestartTest`, `LedgerQuotaTest`, `ReferenceRecoveryTest` | Stricter. |
| `SimulatedCluster.orderBlocks` | Declares more transactions in the same bytes, to avoid the pacing. As strict. |

### Fuzzing

These decoders had no seeded fuzz test:

| Content | Test |
|---|---|
| Reference runs: the file, its pages behind checksums, and a peer's responses | `ReferenceRunFuzzTest` |
| Saved tables of the duplicate index | `DuplicateIndexFuzzTest` |
| Session signatures, delegations, reader credentials and identity records, at an endorser | `AuthenticatorFuzzTest` |
| Vote markers; suspension records | `MarkerFileFuzzTest`; `SuspensionRecordFuzzTest` |
| The initial state's index | `StateFileIndexFuzzTest` |
| Audit checkpoints, summaries and orderers' headers | `AuditInputFuzzTest` |
| Proposals and approvals at the gateway | `ProposalDocumentsFuzzTest` |

The mutation tests of all 35 classes then ran with `-Dfuzz.scale=20`, at `efc2cbbd`. Only the gateway's failed.
The duplicate index's tables and the audit's checkpoints are not fuzzed behind their checksums. Neither are the chunks of an
incremental snapshot. The audit's temporary files and the load generator's HTTP client are not fuzzed at all.

### Upgrade and documented commands

All ran at `f31406e0`.

| Check | Result |
|---|---|
| The changelog's steps, under both plugins. Release `1733ee2` built a network of five members, with loans, a presented credit, an offer, a shipment and a contract JAR. All its nodes were killed during an import of 20,000 tickets. | Passed. The repeated import issued each ticket once, an old reference stayed used, the agreements continued, a backup of 0.1.0 was restored, and the audit passed. |
| `cluster up` on a cluster of `1733ee2`, under both plugins. Then that commit's examples of the gateway, grain, CSV, reports, events, proofs, snapshots, the audit and the SDK, and its whole operator's guide. | Passed |
| The README's commands except `bin/test`, in a fresh clone and from the archive | Passed. The Maven cache was not empty. |
| The 20 scripts that reproduce the faults of 0.1.0, and three variants that use the peer's own organization | None shows its fault. |

Nodes started without warm-up and without systemd. The examples for benchmarks, chaos, simulation and TypeScript, and the
Java event loop, were not run.

### Recorded requests

A separate program recorded two gateways' requests and responses: transactions with references, concurrent repeats,
cancellations, look-ups, reads and events. Another compared them with a peer's blocks, through a decoder of its own.
On 15 local nodes, with a pause of the quorum, the removal of an orderer and a kill of all nodes, 1,500 operations broke
none of 16 properties. The checker caught each of five planted violations.

It first reported three rejections without a record. The checker was wrong: `DELTA_OUT_OF_BOUNDS` also takes a
reference, as [validity.md](../docs/reference/validity.md) says.

The same programs then recorded three banks' gateways during [runs 15, 16 and 21](reference-runs.md#second-series), on the reference setup
at 12,000 tx/s. They found no violation in 40,614 operations under `bft`, 23,986 under `raft`, and 4,641 under `bft` at 324ee359. Runs 15 and 16 had killed, paused and slow
nodes, three power losses with two orderers absent, the partition of a site, old disks of an orderer and a peer, an empty orderer and the removal of an orderer. Run 15
also had two lying orderers and the faulty member. Run 21 had only the power losses, after which a reference from block 1 was still recognized.
