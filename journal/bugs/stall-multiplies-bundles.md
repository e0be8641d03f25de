# A stall multiplied the bundles in flight

**Found by.** A tester, which is a model.

**Symptom.** After all orderers had paused for 6 s, they limited each other's lanes as flooding for up to 20 s.

**Cause.** A client sent each bundle to the next orderer after 500 ms of silence, twice, and again at each timeout. All copies were ordered after
the pause, as the waste of correct lanes. After a stall of over 5 s, the bundles that were still queued were sent again too.

**Fix.** While no block arrives and no orderer answers, only four bundles a second try another orderer. The others follow once one has
answered promptly. The time of a stall does not count as time in the queue, and afterwards only a later bundle of the same lane shows a loss.
While the peers validate the backlog, their refusals are retried, as in a transition.

Four `bft` orderers were paused for 6 s at 4,000 tx/s, once for each row. No lane was limited at this size, even with 0.4.0.

| Version | Duplicates ordered | Refused in the pause; in the next 5 s |
|---|---|---|
| 0.4.0 | 45,674 | 27%; 69% |
| Only the rationing | 27,786 | 21%; 31% |
| All of the above, on seven shared cores instead of four | 13,176 | 0; 0 |

A third of the last figure came from connections that the orderers closed when they resumed, probably since their pings had timed out. Half came from
orderers that resumed a little after the first, which now get 500 ms.

**Cost.** If a paused orderer also stalls the network, its bundles move one round trip later.

**Test.** `OrdererFaultTest.doesNotMultiplyBacklogWhileAllOrderersArePaused` and `doesNotResubmitTheBacklogOfALongStallWhileItDrains`,
`SlowNetworkTest.refusesNothingWhilePeersValidateTheBacklogOfAStall`, and `leavesTwoPausedOrderersWhileNoBlockArrives` for the other side.
