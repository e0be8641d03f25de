# A bare `bft` quorum waited while all peers of one of its orderers were down

**Found by** a model that checked the requirement on restarts: five of seven intact orderers must resume after a power loss without the peers of any one member.

**Cause.** Only an orderer's own peers were sure to hold the marker of its last vote. The other members got one every 2 s.

| Option | Verdict |
|---|---|
| Trust the directory's stamp if all other peers answer | Costs nothing, but a snapshot from the last 2 s would count against f. Rejected: a new way to fork. |
| Reserve future votes at the other members | The orderer would know that it may have forgotten a lock, but not which. A bare quorum needs its report. |
| Delay only the header's signature | Saves half a round trip, but correct orderers could then decide two values. Not built. |
| Every vote waits for one peer each of 2f other members | With f members down, one more stopped peer would halt the network. |
| The same, and each member counts with either of two peers | Chosen, from rules version 5. |

A start then needs no own peer if all but f - 1 of those members answer, each with both peers. The earlier read quorum stays as an alternative, since it tolerates f absent members.
The writer picks the fastest holders that form a quorum, and omits those that it can spare. The others get only the refresh every 2 s.

This also ends the wait after [a missed change of the own peers](holder-missed-own-peer-change.md) under `bft`.

**Cost.**

- A decision has 2f more marker writes. It waits for a round trip to the nearest other site unless 2f other members have a peer in the orderer's site.
- With f orderers down, ordering stops if fewer than 2f of an orderer's foreign members have a running marker peer. Among 3f + 1 members it stopped then already, but now each orderer needs the vouch, and not only those without peers.
- An orderer that holds another's markers is confirmed in more cases, also if both are snapshots. That is within the [stated case](../directory-stamp.md#snapshots).
- Networks with fewer than 2f + 2 members have no foreign peers, and still wait.

**Tests.** `MarkerHolderScenarioTest` (`quorumResumesWithoutTwoOrderersAndThePeersOfAnyMember`, which was expected to fail, and the two after it), `MarkerQuorumsTest`, `MarkerWriteQuorumTest`.
One run on real processes resumed with five of seven orderers, and without the only peer of one of them.
`restart-markers.pml` holds with `MEMBER_WRITES` in 586,033 states, and fails under `NO_MEMBER_WAIT` or with one reader fewer.
