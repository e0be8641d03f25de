# A stall drove small clients from their collectors

**Found by.** A tester, which is a model.

**Symptom.** The orderer was paused for 7 s under 250 small clients. A fifth of the operations of the next 10 s were refused, with a p99 of 4.6 s.

**Cause.** After 5 s without a verdict, each client blamed its collector. All signed cancellations, connected to every member and took the direct
path at once. The collector itself returned every transaction after 15 s.

**Fix.** The collector reports the stall, and its clients wait. Two checks keep a failed collector from hiding behind that: clients compare its
height with another peer's, and one transaction a second is cancelled directly, which yields a block unless the network is stalled.
Clients and collectors of 0.4.0 behave as before.

**Cost.** In a stall, each client asks one peer for its height once a second.

**Test.** `CollectorTest.clientsStayWithTheirCollectorThroughAStall`, and `collectorThatReachesNoOrdererIsLeftInAnIdleNetwork` for the other side.
