# A founder's peer showed no headers after a change of TLS roots

**Found by** a tester, which is a model, by reading. A test on real processes then showed it.

**Symptom.** An orderer is restored with a certificate of a retired root. A running peer with later blocks counted as silent, so a vouch would give up those blocks.

**Cause.** A peer that is as the genesis defines it [announced nothing](restored-orderers-refuse-later-member.md), since "every orderer can ask it". That also needs each to accept the other's certificate.

**Fix.** A peer omits an orderer only if both definitions, and both owners' roots and revoked keys, are those of the genesis.
Each failed handshake had also verified all updates again, to find the earlier roots. `TrustHistory` does that once for each configuration.

**Cost.** More peers make one small call a second to such an orderer.

**Tests.** `LaterMemberRestoreTest.ordererOfARetiredRootWaitsForTheBlocksOfAFoundersPeer`; `TransportTest.trustChangesAreReplayedOnceForEachConfiguration`.
