# The alarms covered only recent blocks, and stopped nothing

**Found by.** A model that read the project's own records.

**Symptom.** The fork alarm covered 4,096 blocks since the start. A peer whose commit hash all others
contradicted kept answering.

**Cause.** Both checks used only hashes in memory, and a peer asked too few others to know which side was
wrong.

**Fix.** Older heads are compared with the block log, on a separate thread. After a mismatch the peer asks all
other organizations, and halts if over a third, and at least two, contradict it.

**Cost.** One block read for each head of a node that lags by over 4,096 blocks, or is below the peer's start.

**Test.** `SynchronizerTest.forkBelowTheHeightOfTheStartHaltsThePeer` and
`otherCommitHashHaltsThePeerOnlyIfOverAThirdOfTheMembersReportIt`.
