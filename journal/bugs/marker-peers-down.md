# A live quorum stopped while marker peers were down

A tester (a model) stopped one of four members with its `raft` orderer, and one peer of another.

**Cause.** Three foreign holders tolerate only one failure, and the other orderers were too few.

**Fix, in part.** Such a network now uses two peers of each other member: three of six acknowledge, and four answer at a start.
That doubles its foreign marker writes.

**What stays.** Let X vote with a bare quorum while it reaches only holders W. A later start of X from an old disk, beside the orderers
that were down, must hear one of W, or it cannot be told from an intact one. So every holder that a vote may skip is one that a start
may not skip. Voting with any single peer would make each restart wait for all peers, and voting with none allows a fork. The halt remains,
as `marker_writes` in the status, until a holder returns or the operator vouches.

Under `raft` with one peer per member, that halt was new: release 0.2.0 let a bare quorum vote there, and so could not restart one. One orderer and three
peers stopped seven members. Three orderers now use up to six foreign peers and vote without any three. Six members have only five, so a start there needs four of five
instead of three of four, and a vote can need a wide-area round trip.

## Why the remaining halts cannot be fixed

Let members 1 and 2 and the nodes of X's own organization be all that run while X votes. Compare two runs in which member 2 then is down, and member 3 returns:

- A. All were stopped before that vote, and X restarts with its intact disk.
- B. The vote decided a block, and X returns from a copy of that same disk. Its own peers were down, or are restored with it.

Every running node has the same state in both, if member 1 lies under `bft`; `raft` needs no member 1. So a rule either holds back the vote, or waits in A, or forks in B.
`marker-limits.pml` finds this pair for the strongest possible rule, which writes to and reads from every running node.

| Network | Kept | Therefore waits |
|---|---|---|
| Four `bft` members | A restart while one member is down | A vote without that member and the own peers |
| `raft`, four or more members | The same | A vote with only two members' nodes; with up to five members, three stopped peers can be that case |
| Three `raft` members | A vote while one member is down | A restart while one is down |

The argument shows that some wait must remain, and it assumes that a start cannot tell whether its own peers missed a vote. A reviewer (a model) found
one case that it therefore leaves open: in the third row, only the orderer restarts, and its own peers run throughout. They could prove that they were
not restored, if a vote that bypasses them needed both other members. That was [built and undone](three-member-restart.md), and `ThreeMemberRestartTest` has the wait.
It would not help after a power loss.

**Tests.** `MarkerQuorumsTest` (`smallRaftNetwork*`, `bareRaftQuorum*`). The waits and their remedies:
`MarkerHolderScenarioTest.bareQuorumWithoutThePeersOfTwoMembersWaitsForTheRemedy`, `ThreeMemberRestartTest` and
`OrdererFaultTest.restartBesideOneOfThreeRaftMembersWaitsForAPeerOfTheAbsentOne`.
