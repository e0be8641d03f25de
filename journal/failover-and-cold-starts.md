# Failover, and the restart after a power loss

## Problem

On the reference setup a killed leader gave a second with a p99 of 1.3 to 2.4 s, and a slow one 2 to 3.2 s. After a power loss from which two
orderers did not return, p99 was under 1 s only after 26 to 46 s.

## Power loss

The logs of a 28 s recovery at 14fc5bac showed two waits at the orderers. 55 peers listened within 10 s and the last one after 14 s, so every orderer
sat out the 5 s of the check at the peers. Then a view timed out while only three orderers voted. I first suspected the reconnect backoff, which is worth at most 1 s.

`FailoverTest`'s power loss, with each change's old classes put back in turn. Simulated seconds until five orderers are current, for seeds 1 to 6:

| Changes | Seconds | View changes; 3 are unavoidable |
|---|---|---|
| None | 17.0; 16.0; 16.0; 16.8; 16.1; 15.5 | 4 to 7 |
| Only no timeouts without a quorum, and longer ones while cold | 17.0; 15.2; 16.0; 16.8; 16.0; 15.1 | 3 |
| Only 1 s for late peers | 15.9; 11.7; 13.0; 14.8; 12.0; 11.0 | 5 to 7 |
| Only the earlier fetch from the peers | As with none, since the 5 s hide it | 4 to 7 |
| The first two | 15.9; 11.7; 13.0; 14.7; 12.0; 11.0 | 3 |
| All | 13.8; 11.7; 12.0; 13.2; 12.0; 11.0 | 3 |

The shorter wait narrows a promise. A fork needs restored orderers, holders that were restored with their markers against the manual, half of
every member's peers restored too, and a surviving peer that answers 1 to 5 s after them. A plain 1 s for every case was rejected: members with one peer, and
every vouch, keep 5 s.

With processes (`run-orderer-faults`, 02dd42cd against 01b62e60, which lacks the shorter wait), orderers were current 5.2 to 7.5 s after their start in all six runs. Refusals ended after 17 and 23 s
against 21 and 19 s under `bft`, and not within 26 s under `raft`. So no gain shows there, and the rest of the recovery belongs to cold peers and the clients' backlog.

## A failed leader

In simulation the surviving lanes lose 0.7 to 0.9 s to a leader without power, and 0.24 s to one that stops on SIGTERM. The 1.3 s came from the SDK, whose bundles at
that orderer waited for the commit timeout, which the stall itself lengthens. It now resubmits on evidence. Its simulated tests bound each rule by itself, where the timeout took over 1 s:

| Evidence | Latency under |
|---|---|
| The stream ends 200 ms after the submission | 300 ms |
| Another bundle finds the orderer silent | 700 ms |
| A bundle that was sent 400 ms later commits | 550 ms |
| The same, for a new bundle that was diverted to another orderer | 600 ms |

My first two rules for diverting blamed the orderer for a stuck own peer, which `PeerFaultTest` caught. It now needs 250 ms of arriving blocks.

Worst second in ms with `run-orderer-faults --pin` at 12,000 tx/s, on one 32-core machine without network delays, 02dd42cd against e29cd1f1. **One run each**, and the host
withheld 10 to 20% of the CPU time. The last column's run had refusals before any fault, and 908 in the pause.

| Fault | `bft` before | After | `raft` before | After |
|---|---|---|---|---|
| Paused | 1,181 | 726 | 1,434 | 1,261 |
| Slow | 1,891 | 1,096 | 1,095 | 647 |
| Killed with one successor, under `raft` two | 835 | 612 | 1,412 | 1,402 |
| An orderer is removed | 762 | 378 | 1,437 | 778 |

In the six runs of the power loss, whose nodes were colder, the slow leader's case was no better with the changes, and SIGTERM cost at most 434 ms.
The `raft` probe should have saved 300 ms, and saved nothing. By reading, overdue batches make followers suspect the leader just before the first turn, which discarded the probe's
result. That is fixed and in its test, but not measured with processes.

A shorter silence timeout was rejected. It would save about 200 ms, and warming orderers on the reference setup already stall for over 600 ms.

## Capacity and latency

By reading, the only fixed limit below 200,000 tx/s was the history rate of 40 MiB/s, which two subscribers outside the cache share. Lagging streams now get the ledger's own
rate as well; that has no test and no measurement. The member quota of 16 MiB/s is reached near 300,000 tx/s. `run-benchmark` no longer compiled, so 200,000 tx/s were not run.

No window was shortened. An orderer's process takes 49% of a core at 12,000 and at 88,000 tx/s alike, so its cost is per message, and cold orderers have none to spare.
[The measured gain](ordering-path.md) is 7 ms for 17% more envelopes.

`COMMIT` votes still do not sign the header, and no model was written. A header has no view, so signatures of locks from different views could add up to a quorum for an entry
that is never decided. Binding them to a view changes the finality rule in every peer, proof and audit, for an estimated 18 ms.
