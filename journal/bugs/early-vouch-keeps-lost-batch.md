# A vouch at an added orderer did not count for a lost batch

**Found by** a tester, which is a model, by reading. It was shown only in simulation.

**Symptom.** Every orderer had accepted `vouch --continue-from-peers`, and all still waited for a [lost batch](lost-batch.md).

**Cause.** An orderer that had not yet fetched the update which added it kept the vouch for its rejoin, but did not pass it to `LostBatchAgreement`.

**Fix.** It passes it on, like any other orderer. There is no cost.

**Test.** `AddedOrdererVouchScenarioTest`.
