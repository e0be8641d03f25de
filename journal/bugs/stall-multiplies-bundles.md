# A stall multiplied the bundles in flight

**Found by.** A tester, which is a model.

**Symptom.** After all orderers had paused for 6 s, they limited each other's lanes as flooding for up to 20 s.

**Cause.** A client sent each bundle to the next orderer after 500 ms of silence, twice, and again at each timeout. All copies were ordered after
the pause, as the waste of correct lanes. After a stall of over 5 s, the bundles that were still queued were sent again too.

**Fix.** While no block arrives and no orderer answers, only four bundles a second try another orderer. The others follow once one has
answered promptly. The time of a stall does not count as time in the queue.

**Cost.** If a paused orderer also stalls the network, its bundles move one round trip later.

**Test.** `OrdererFaultTest.doesNotMultiplyBacklogWhileAllOrderersArePaused` and `doesNotResubmitTheBacklogOfALongStallWhileItDrains`, and
`leavesTwoPausedOrderersWhileNoBlockArrives` for the other side.
