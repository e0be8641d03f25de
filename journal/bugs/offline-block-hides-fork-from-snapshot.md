# A block that was offline in the own organization hid a fork from the snapshot check

**Found by** a tester, which is a model, by reading. A test whose peers share a process reproduced it; it was not run on real processes.

**Symptom.** A peer saw a final head of another chain, installed a snapshot that contradicts it, and did not halt.

**Cause.** `SnapshotChain` asked only siblings. If they had archived the block, or not backfilled it yet, the head was dropped without a comparison.

**Fix.** It then asks the other members, and takes a hash on which more than a third of all members, and at least two, agree
(`TrustRule.includesTrustedPeer`). One member thus cannot cause a halt. It cannot block the peer either: all these calls share one
deadline of 30 s, and without agreement the installation continues.

The first version asked only two peers of each member. A tester showed on real processes that it missed a fork if only the
third had the block online. It now asks all peers (`SnapshotChainTest.anyPeerOfAnotherMemberCanSupplyTheHash`).

**Cost.** In that case, a survey of up to 4 s, and up to 32 s of calls, with the ledger closed.

**Left open then,** and closed by [keeping all hashes online](../block-hashes.md). The head is dropped if too few members supply its block's hash before the deadline. Members that are on the head's
chain, and not on the snapshot's, confirm the head, which hides the fork as well. Waiting would let one member stop a peer with an old head.
Keeping the head until the backfill reaches it was considered, but not built: the peer would be ready before that comparison, and a
restart forgets the head.

**Tests.** Seen failing: `SnapshotForkTest.headOfABlockThatOnlyOtherMembersHaveOnlineHaltsThePeer` and
`SnapshotChainTest.twoOtherMembersSupplyTheHashOfAnOfflineBlockDespiteALiar`. Two more cases of the latter guard against one member's lie
and silence. `SnapshotForkTest.contradictingHeadOfABlockThatIsOfflineEverywhereHaltsThePeer` was expected to fail.
