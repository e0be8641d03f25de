# A cut-off peer served an identity that had been revoked

**Found by** testers (models), as the limit of [two](denied-stream-reads-lagging-peer.md) earlier [fixes](cut-off-peer-stays-ready.md).

**Symptom.** A peer that had missed a revocation answered that identity for 20 s, and without a limit if another member was cut off with it.

**Cause.** Any answer of another organization counted as evidence of being current. It shows only that the peer is not alone.

**Fix.** A [read lease](../../docs/reference/peer.md#read-lease) of 5 s, which `ReadLease` checks against the clock at each request, so that a paused peer has none when it resumes.
A member learns of its revocation only from its own peers. So the heads of all siblings are evidence that needs no orderer, and those of enough orderers are evidence that needs no sibling.

| Attempt | Result |
|---|---|
| The time of the last block | Needs new blocks and correct clocks. Not built. |
| A majority of the siblings, or of the members | One own peer and the orderers can commit a revocation without them. Not built. |
| A refused connection as proof that a sibling is stopped | A firewall or proxy refuses too. Not built. |
| Each peer with a silent sibling asks orderers | With 5% of 1,000 simulated peers down, an orderer had up to 332 connections, against a bound of 320. Now the reporter asks, and `read_lease_ms` passes its lease on. |
| The siblings' heads also steer the choice of the source | A withholding parent delayed blocks by 640 ms instead of under 400. They now only raise the known height. |
| A peer without siblings always has the lease | So had a removed peer, which finds no sibling in the configuration. It now gets none. |
| All peers poll at the same phase | At a site's loss their handshakes delayed blocks by 160 ms, against a bound of 100. The phase now depends on the peer's ID. |

**What no protocol can do.** A peer that reaches neither one sibling nor enough orderers receives the same messages in two runs: those nodes are down, or they commit a revocation behind a partition.
It must refuse in the second, so it refuses in the first. A member whose peers are all cut off together sees an outage of the orderers, in which reads must go on. It answers at its last height, but none of its clients has seen a later one.

**A choice.** An orderer's head can lack a block that it has voted for, and that is final elsewhere. Requiring that it covers all accepted values, as readiness does, would end the reads after nearly every loss of two
sites under load, since values are then in flight. The lease takes the head, and can miss the blocks of that moment.

**Cost.** No reads while an own peer and more than 4 of 7 orderers (3 under `raft`) are unreachable. A peer that lags about 4 s behind a sibling refuses its member's work, where it did so at 10 s.
Each peer asks each sibling once a second. `HeadResponse` has a further field, without which a peer of 0.4.0 only passes no lease on.

**Tests.** `SynchronizerTest.readLease*` and `peerTakesOverTheReadLeaseOfASibling`, `DeliverySimulationTest.*ReadLeases*`, `SessionServiceTest` and `PeerNodeTest.peerWithoutItsSibling*`. `LaggingPeerTest.revokedIdentityReadsNothingAtACutOffPeer`
has a fake peer, which now refuses as a real one does.

**On real processes,** one run each: with a peer cut off together with another member's, the revoked identity's query succeeded under 0.4.0, and is now refused. Reads went on without the sibling, and without orderers.
