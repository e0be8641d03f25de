# An orderer that was cut off during two updates did not vote again

A tester (a model) paused an orderer during two configuration updates, and resumed it while another was down. Ordering stopped,
although no node had restarted.

**Cause.** It fetched both updates before starting a plugin, so no plugin could call the second one fresh, and it ran the rejoin rule.
Its markers used to end that wait. `MarkerReader` now keeps the answers from the start of the process, and in an orderer's first process
those hold no marker.

**Fix.** Once an epoch is known to have begun after the start of the process, so has every later one, and `isContinuation` stays true.
The fix has no cost.

**Test.** `RestartScenarioTest.quorumResumesWithAnOrdererThatWasCutOffDuringTwoUpdates`.
