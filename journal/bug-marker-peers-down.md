# A live quorum stopped while marker peers were down

A tester (a model) stopped one of four members with its `raft` orderer, and one peer of another.

**Cause.** Three foreign holders tolerate only one failure, and the other orderers were too few.

**Fix, in part.** Such a network now uses two peers of each other member: three of six acknowledge, and four answer at a start.
That doubles its foreign marker writes.

**What stays.** Let X vote with a bare quorum while it reaches only holders W. A later start of X from an old disk, beside the orderers
that were down, must hear one of W, or it cannot be told from an intact one. So every holder that a vote may skip is one that a start
may not skip. Voting with any single peer would make each restart wait for all peers, and voting with none allows a fork. The halt remains,
as `marker_writes` in the status, until a holder returns or the operator vouches.

Under `raft` with one peer per member, this halt is new. Release 0.2.0 let a bare quorum vote there, and so could not restart one.
With seven members and three orderers, one orderer and three peers now stop ordering if those peers hold another orderer's markers.

**Tests.** `MarkerQuorumsTest.smallRaftNetworkVotesWithoutOneMemberAndOneOtherPeer`; expected to fail:
`RestartScenarioTest.bareQuorumOrdersWithoutThePeersOfTwoMembers` and `MarkerQuorumsTest.bareRaftQuorumVotesWithOnlyItsSinglePeers`.
