# Peers without markers let restored orderers sign a second chain

A tester (a model) restored the orderers and peers of three of four members, and deleted `data/markers` as the manual says.
The fourth peer, with every block and marker, was down. Height 9 had been confirmed; the next transaction committed at height 2,
with three `raft` orderers and with a single `bft` one.

**Cause.** A new network has no markers, so `DiskCheck.isUnrefuted` counted a holder without one, in every network. The orderers
then waited only 5 s for the last peer. `restored-orderers.pml` had no holder that loses its markers.

**Fix.** Such a peer counts only while neither the orderer nor any peer has shown a block. Otherwise the orderer waits for all peers,
as `marker_peers`. The model now loses markers, and fails under `LOST_MARKERS_COUNT`. I first meant to wait only for the silent holders,
but with several peers per member the peer with the blocks is a holder for too few orderers.

**Cost.** If too few orderers are established, too few holders have a marker, and any peer is down, the orderer needs that peer or a vouch.
That includes the first start after an upgrade that gives it new holders.

**What stays.** If every reachable node is empty, they start a new network. Orderers of members without peers were [fixed later](orderers-without-peers-fork.md).

**Test.** `RestartScenarioTest.holdersWithoutMarkersDoNotReplaceASilentPeer`.
