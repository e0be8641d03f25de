# The backlog of a power loss displaced new operations

**Found by.** A model, in a run on the reference setup.

**Symptom.** New operations waited 10 to 28 s or were refused until 45 s after the start of the nodes.

**Cause.** The backlog and all retries reached the cold peers without a limit.

**Fix.** Retries pass admission, and the backlog is paced by the nodes' reports of their queues. [The design](../backlog-after-an-outage.md) has the figures.

**Cost.** After a long outage on cold nodes, more of the oldest operations time out.

**Test.** `CpuBoundOverloadTest.servesNewOperationsFirstAfterAPowerLoss`; `ReferenceSetupTest.servesTheBacklogOfAnOutageAlthoughThePeersAlwaysReportAQueue`.
