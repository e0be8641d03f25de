# An orderer that heard no other orderer stayed `ready`

A tester (a model) read that an orderer which is removed while it is cut off never learns that. A developer (a model) then saw a cut-off
`raft` orderer stay `ready`.

**Cause.** Only a report of a greater height ended readiness, and silence is no report.

**Fix.** After 15 s without a status from any other orderer, it reports `isolated` and is not `ready`. Votes and admission do not change.

**Cost.** The last running orderer of several is no longer `ready`.

**Test.** `IsolationScenarioTest`.
