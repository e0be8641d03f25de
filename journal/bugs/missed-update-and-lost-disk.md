# A missed update and one lost disk halted ordering

A tester (a model) stopped a member's peer and then its orderer, changed the configuration, and erased another orderer's disk.
Nothing committed with all nodes running.

**Cause.** Two orderers had no state of the epoch, and the intact one could not prove that, because its suspension was on record.
The simulator hid this by vouching whenever over f orderers had no state.

**Fix.** [Suspensions leave markers](stale-suspension-records.md), at the cost named there. The simulator no longer counts an orderer
whose markers can confirm it. One whose holders were replaced while it was down was [fixed later](missed-peer-replacement.md).

**Test.** `RestartScenarioTest.missedUpdateDuringASuspensionAndALostDiskNeedNoOperator`.
