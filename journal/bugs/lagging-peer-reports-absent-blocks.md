# Three small faults of a lagging or failing peer

**Found by** testers (models), by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A lagging peer reported `absent_blocks`, although the orderers had them. | With a delegate it asks no orderer, and the peers that it asks lagged too. | It asks them once no node has shown its known head for 10 s. | `SynchronizerTest.headThatTheOrderersStillShowIsNotAbsentAtAPeerWithADelegate` |
| `doctor` checked an [outdated configuration](doctor-checks-outdated-configuration.md) if the own peers were cut off. | Any own peer's answer ended the search. | It also takes a foreign peer's update with its signed header, which `ListConfigurationUpdates` now has. | `DoctorCommandTest.takesAnOrderedUpdateThatACutOffOwnPeerLacks` |
| A history whose indexer could not be loaded kept the state's replaced files on the disk. | Only a failure within a step released its snapshot. | Every failure does. | `HistoryRecoveryTest.historyWithoutItsIndexerRetainsNoEarlierState` |
