# Busy lanes were taken for censors

**Found by.** A developer, which is a model, in the orderers' metrics of a run on the reference setup.

**Symptom.** After a power loss, over half of the ordered transactions were copies, and all lanes were limited.

**Cause.** The lanes' queues differed by seconds, so bundles timed out or seemed overtaken. A resubmitted bundle gives no sample of the commit time, so the timeout stayed short.

**Fix.** While the network reports queues, a bundle stays with an orderer that commits earlier ones. [The design](../backlog-after-an-outage.md) has the figures.

**Cost.** In such a network, a censor is bypassed about 3 s later.

**Test.** `OrdererFaultTest.doesNotResubmitWhileTheLanesOfABusyNetworkHaveDifferentQueues`, `bypassesACensorInABusyNetwork` and `bypassesACensorThatReportsAQueue`.
