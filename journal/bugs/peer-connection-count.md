# A peer near an orderer can hold 40 connections after failures

**Found by** a model that ran `DeliverySimulationTest` on further seeds.

**Symptom.** With seed 20, after 5% of 1,000 peers fail, one peer has 40 connections, and the test allows 39. It had 20 or fewer before.

**Cause.** That peer is the first of a chain, and several of its descendants stalled at once. It has 12 connections of its own, 5 with its children
and its standby, 8 with grandchildren, 6 with their children and 9 with peers whose fallback it is. Each closes 40 s after its last use.

**Fix.** A stalled peer no longer asks its fourth ancestor. One stall near an orderer reaches the whole subtree, so that ancestor was asked by up to 30
descendants, and now by 14. The standby's parent stays as a fallback. Seeds 1 to 25 all pass, with 29 to 33 connections and a longest delay of 440 ms.

**Rejected.** Closing the four idle block connections would pass this seed without lowering the peak, and would add a handshake to each repeated failover.

**Cost.** A peer whose four neighbors and whose standby's parent all cannot serve it now waits for a distant node. Without any fallback, that
[took about 4 s](../endorsement-latency.md#failover-over-many-seeds). That entry's hardest draws were not run again, and nothing ran on real processes.

**Test.** `DeliverySimulationTest.peerConnectionCountIsBoundedWithSeed20`, which was an expected failure.
