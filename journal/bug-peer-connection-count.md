# A peer near an orderer can hold 40 connections after failures

**Found by** a model that ran `DeliverySimulationTest` on further seeds. It is open.

**Symptom.** With seed 20, after 5% of 1,000 peers fail, one peer has 40 connections, and the test allows 39. It had 20 or fewer before.

**Cause.** That peer is the first of a chain, and several of its descendants stalled at once. It has 12 connections of its own, 5 with its children
and its standby, 8 with grandchildren, 6 with their children and 9 with peers whose fallback it is. Each closes 40 s after its last use.

**Why it stays.** The tree bounds the count, but above 40: a peer can have 30 descendants within four levels, and the fallbacks are what keeps the
delay of a block under 700 ms. Closing the four idle block connections would pass this seed without making 40 a bound, and would add a handshake to
each repeated failover. That was not tried. No answer depends on the count, and a node allows thousands.

**Test.** `DeliverySimulationTest.peerConnectionCountIsBoundedWithSeed20`, an expected failure.
