# An orderer forgot a peer's header when it fetched an update

**Found by** a tester, which is a model, by reading. A simulation then showed it.

**Symptom.** Restored orderers have a vouch, and a later member's peer shows them [its headers](restored-orderers-refuse-later-member.md). They fetch an update from other peers.
If that peer did not show its headers again within 5 s, they became ready below its blocks.

**Cause.** At an update, an orderer drops a head that only the ended epoch's keys have verified, since those [could have forged it](orderer-fetches-forged-history.md).
By the model, it did not even wait if only the update's own header had been verifiable.

**Fix.** It keeps the headers, and verifies them again with the keys of each new epoch. Only a vouch drops them.

**The wait that it adds.** If the peer stops after it has shown a header, the orderer waits with `peer_blocks` until another vouch, as it does without an update.

**Tests.** `AddedPeerRestoreScenarioTest.headerFromANonMemberOutlastsAFetchedUpdate`; `later-headers.pml`.
